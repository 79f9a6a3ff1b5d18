#include "vfs/file_committer.h"

#include <spdlog/spdlog.h>

#include "vfs/io_error.h"

namespace sparsefs::vfs {

FileCommitter::FileCommitter(const Environment& environment, InodeTable& inodes)
    : options_(environment.options),
      contexts_(environment.contexts),
      kernel_cache_(environment.services.kernel_cache),
      barrier_(environment.services.barrier),
      inodes_(inodes),
      lost_close_count_(get_counter("lost_closes", "Closed files whose writes did not become the head")),
      close_pool_("last-close", options_.close_thread_count) {}

Status FileCommitter::add_handle(const FileHandlePointer& handle) {
  const bool is_writable = is_open_for_writing(handle->get_open_flags());
  MutexLock lock(mutex_);
  if (is_writable && is_shutting_down_) {
    inodes_.remove_reference(*handle->get_node());
    return make_error(ErrorCode::kReadOnly, "the mount is shutting down");
  }
  FileRecord& record = files_[handle->get_node()->get_id()];
  record.handles.push_back(handle);
  if (is_writable) record.writable_handles.insert(handle.get());
  handle->mark_active();
  return {};
}

void FileCommitter::release_handle(FileHandle& handle) {
  const KernelInodePointer node = handle.get_node();
  const auto file = handle.get_file();
  handle.mark_inactive();
  MutexLock lock(mutex_);
  FileRecord& record = files_.at(node->get_id());
  const bool was_last_writer = record.writable_handles.erase(&handle) > 0 && record.writable_handles.empty();
  const bool has_failed_flush = record.has_failed_flush || record.has_failed_writeback;
  std::erase_if(record.handles, [&](const FileHandlePointer& other) { return other.get() == &handle; });
  if (record.handles.empty()) files_.erase(node->get_id());
  const bool has_changes = was_last_writer && file->get_state().is_dirty;
  if (!has_changes || has_failed_flush) {
    if (has_changes) lost_close_count_.Increment();
    inodes_.remove_reference(*node);
    return;
  }
  close_pool_.submit([this, node, file, cut = file->take_cut()]() mutable {
    if (const Status status = file->flush(std::move(cut)); !status) {
      lost_close_count_.Increment();
      spdlog::error("stores to inode {} after its last flush are lost: {}", inodes_.get_inode(*node).id,
                    status.error().message);
    }
    inodes_.remove_reference(*node);
  });
}

std::vector<FileHandlePointer> FileCommitter::list_opened_handles(KernelInode& node, ThreadId thread_id) {
  std::vector<FileHandlePointer> handles;
  MutexLock lock(mutex_);
  const auto found = files_.find(node.get_id());
  if (found == files_.end()) return handles;
  for (const FileHandlePointer& handle : found->second.handles) {
    if (handle->get_opener().thread_id != thread_id) continue;
    handles.insert(found->second.writable_handles.contains(handle.get()) ? handles.begin() : handles.end(), handle);
  }
  return handles;
}

void FileCommitter::mark_writable(FileHandle& handle) {
  MutexLock lock(mutex_);
  const auto found = files_.find(handle.get_node()->get_id());
  if (found != files_.end() && std::ranges::contains(found->second.handles, &handle, &FileHandlePointer::get)) {
    found->second.writable_handles.insert(&handle);
  }
}

Status FileCommitter::begin_change(FileHandle& handle, const Caller&) {
  handle.mark_active();
  return handle.check_usable();
}

Status FileCommitter::begin_writeback(FileHandle& handle) { return handle.check_usable(); }

void FileCommitter::record_failed_writeback(FileHandle& handle) {
  handle.get_node()->mark_kernel_size_unknown();
  MutexLock lock(mutex_);
  files_.at(handle.get_node()->get_id()).has_failed_writeback = true;
}

Status FileCommitter::sync_file(FileHandle& handle, const Caller&) {
  return flush_cut(handle, handle.get_file()->take_cut());
}

Status FileCommitter::flush_file(FileHandle& handle, const Caller& caller) {
  KernelInode& node = *handle.get_node();
  if (node.get_page_cache().may_have_cached_pages()) kernel_cache_.invalidate_pages(node.get_id(), kWholeFile);
  return flush_whole_writes(handle, caller);
}

Status FileCommitter::flush_whole_writes(FileHandle& handle, const Caller& caller) {
  auto cut = handle.get_file()->try_take_cut(caller.thread_id);
  return flush_cut(handle, cut ? std::move(*cut) : take_cut_at_barrier(*handle.get_node(), *handle.get_file(), false));
}

Status FileCommitter::close_descriptor(FileHandle& handle, const Caller& caller) {
  bool is_writable = false;
  {
    MutexLock lock(mutex_);
    is_writable = files_.at(handle.get_node()->get_id()).writable_handles.contains(&handle);
  }
  Status status = is_writable ? flush_whole_writes(handle, caller) : Status{};
  handle.mark_inactive();
  return status;
}

size_t FileCommitter::commit_at_shutdown(bool is_connected) {
  {
    MutexLock lock(mutex_);
    is_shutting_down_ = true;
  }
  std::atomic<size_t> lost_file_count = 0;
  {
    ThreadPool pool("shutdown", options_.close_thread_count);
    for (const KernelInodePointer& node : inodes_.list_open_nodes()) {
      pool.submit([&, node] {
        if (!flush_at_shutdown(*node, is_connected)) ++lost_file_count;
      });
    }
  }
  return lost_file_count;
}

Status FileCommitter::flush_cut(FileHandle& handle, Result<overlay::Cut> cut) {
  {
    MutexLock lock(mutex_);
    if (files_.at(handle.get_node()->get_id()).has_failed_writeback)
      return make_error(ErrorCode::kIo, "a page writeback failed");
  }
  const Status status = cut ? handle.get_file()->flush(std::move(*cut)) : std::unexpected(cut.error());
  if (!status) {
    spdlog::warn("flush of {:?} failed: {}", inodes_.get_state(*handle.get_node()).last_name.name,
                 status.error().message);
  }
  MutexLock lock(mutex_);
  files_.at(handle.get_node()->get_id()).has_failed_flush = !status;
  return convert_io_result(status);
}

Result<overlay::Cut> FileCommitter::take_cut_at_barrier(KernelInode& node, overlay::OpenFile& file, bool is_last_cut) {
  // The barrier may queue behind an FSYNC, which has its own timeout, so it waits for as long as that does.
  const CallContext context{Deadline::max(), Priority::kCommit, contexts_.get_stop_token()};
  std::optional<overlay::Cut> cut;
  TRY(barrier_.run_between_writes(node.get_id(), [&] { cut.emplace(file.take_cut(is_last_cut)); }, context));
  return std::move(*cut);
}

Status FileCommitter::flush_at_shutdown(KernelInode& node, bool is_connected) {
  const std::shared_ptr<overlay::OpenFile> file = inodes_.get_file(node);
  if (!file) return {};
  bool has_writers = false;
  {
    MutexLock lock(mutex_);
    const auto found = files_.find(node.get_id());
    has_writers = found != files_.end() && !found->second.writable_handles.empty();
  }
  // Makes the kernel write back what applications have stored to mappings.
  if (is_connected && node.get_page_cache().may_have_cached_pages())
    kernel_cache_.invalidate_pages(node.get_id(), kWholeFile);
  if (!has_writers) return file->flush(file->take_cut(true));
  if (!is_connected) {
    // An abort may have cut a write() short, unless every handle had been closed; an unmount drops their RELEASE.
    auto cut = node.has_active_handles() ? file->try_take_cut(kUnknownThread) : file->take_cut();
    if (!cut) return make_error(ErrorCode::kIo, "the FUSE connection was aborted while the file was being written");
    return file->flush(std::move(*cut));
  }
  auto cut = take_cut_at_barrier(node, *file, true);
  // The barrier fails if the file was closed meanwhile.
  if (!cut && !file->get_state().is_dirty) return {};
  return file->flush(TRY(std::move(cut)));
}

}  // namespace sparsefs::vfs
