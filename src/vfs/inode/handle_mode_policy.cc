#include "vfs/inode/handle_mode_policy.h"

namespace sparsefs::vfs {

HandleModePolicy::HandleModePolicy(const Environment& environment, InodeTable& inodes)
    : options_(environment.options),
      clock_(environment.services.clock),
      kernel_cache_(environment.services.kernel_cache),
      processes_(environment.services.processes),
      inodes_(inodes),
      is_disabled_(options_.direct_read_min_size == 0) {}

HandleMode HandleModePolicy::choose_mode(KernelInode& node, int open_flags, const Caller& opener) {
  // Only a page-cache handle gets an FSYNC after each O_DSYNC write. O_SYNC includes the O_DSYNC bit.
  if ((open_flags & O_DSYNC) != 0) return HandleMode::kPageCache;
  // Only direct handles write in parallel.
  if ((open_flags & O_ACCMODE) != O_RDONLY) return HandleMode::kDirect;
  // A read from a direct handle pins its buffer, and an mmap() of one drops every page of the file, pinned or not.
  const bool bypasses_cache =
      (open_flags & O_DIRECT) != 0 ? kernel_cache_.supports_direct_mappings() : should_read_directly(node, opener);
  return bypasses_cache ? HandleMode::kDirect : HandleMode::kPageCache;
}

void HandleModePolicy::record_file_size(const FileHandle& handle, uint64_t size) {
  const int flags = handle.get_open_flags();
  if (handle.get_mode() != HandleMode::kDirect || (flags & O_ACCMODE) == O_RDONLY || (flags & O_APPEND) != 0) return;
  const Editor editor{inodes_.get_inode(*handle.get_node()).id, handle.get_file()->get_state().mtime};
  MutexLock lock(mutex_);
  if (size >= options_.direct_read_min_size) {
    editors_.try_emplace(&handle, editor);
  } else {
    editors_.erase(&handle);
  }
}

void HandleModePolicy::remove_handle(const FileHandle& handle) {
  const auto mtime = handle.get_file()->get_state().mtime;
  MutexLock lock(mutex_);
  const auto editor = editors_.extract(&handle);
  if (!editor || editor.mapped().initial_mtime == mtime) return;
  edit_times_[editor.mapped().inode_id] = clock_.now();
  if (edit_times_.size() <= options_.max_edited_file_count) return;
  edit_times_.erase(std::ranges::min_element(edit_times_, {}, [](const auto& entry) { return entry.second; }));
}

bool HandleModePolicy::should_read_directly(KernelInode& node, const Caller& opener) {
  if (is_disabled_ || !kernel_cache_.supports_parallel_writes() || node.is_virtual()) return false;
  if (inodes_.get_file(node)->get_state().size < options_.direct_read_min_size) return false;
  if (!options_.direct_read_all_files && !is_edited_in_place(inodes_.get_inode(node).id)) return false;
  // A writable mapping serializes the writes anyway, and this reader's mmap() would drop its pinned pages.
  const auto may_be_mapped = [](const FileHandle& handle) { return handle.is_mappable() && handle.has_read_pages(); };
  if (node.get_handles().has_handle(may_be_mapped)) return false;
  // A shared mapping of a direct handle can deadlock with a running write of its own process.
  return !may_be_writing(node, opener.thread_id) && processes_.can_protect_read_buffers(opener.thread_id);
}

bool HandleModePolicy::is_edited_in_place(InodeId inode_id) {
  MutexLock lock(mutex_);
  const auto found = edit_times_.find(inode_id);
  return (found != edit_times_.end() && clock_.now() < found->second + options_.edit_record_timeout) ||
         std::ranges::any_of(editors_, [&](const auto& entry) { return entry.second.inode_id == inode_id; });
}

bool HandleModePolicy::may_be_writing(KernelInode& node, ThreadId thread_id) {
  const auto is_used_writer = [](const FileHandle& handle) {
    return is_open_for_writing(handle.get_open_flags()) && handle.has_accessed();
  };
  if (!node.get_handles().has_handle(is_used_writer)) return false;
  const ProcessId process_id = processes_.get_process_status(thread_id).id;
  return processes_.count_writable_descriptors(process_id, inodes_.get_inode(node).id).value_or(1) > 0;
}

}  // namespace sparsefs::vfs
