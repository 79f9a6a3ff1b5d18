#include "fuse/file_committer.h"

#include <spdlog/spdlog.h>

namespace sparsefs::fuse {
namespace {

constexpr size_t kCloseThreadCount = 32;

}  // namespace

FileCommitter::FileCommitter(InodeTable& nodes, metadata::Session& session, Duration io_timeout,
                             std::stop_token stop_token)
    : nodes_(nodes),
      session_(session),
      io_timeout_(io_timeout),
      stop_token_(std::move(stop_token)),
      lost_close_count_(get_counter("lost_closes", "Closed files whose writes did not become the head")),
      close_pool_("last-close", kCloseThreadCount) {}

overlay::CommitFunction FileCommitter::make_commit_function(const KernelInodePointer& node) {
  return [this, weak_node = std::weak_ptr(node)](metadata::CommitRequest& request, const CallContext& context) {
    const KernelInodePointer open_node = weak_node.lock();
    return open_node ? commit_node(open_node, request, context) : make_error(ErrorCode::kCancelled, "file closed");
  };
}

void FileCommitter::add_writer(InodeTable&, KernelInode& node) {
  ++node.open.writer_count;
  ++node.open.adoption_count;
  node.open.is_commit_abandoned = false;
}

void FileCommitter::remove_handle(const KernelInodePointer& node, bool is_writer) {
  MutexLock lock(nodes_.mutex);
  if (is_writer) --node->open.writer_count;
  if (--node->open.handle_count == 0) nodes_.node_closed.notify_all();
  advance_close(node);
}

void FileCommitter::advance_close(const KernelInodePointer& node) {
  OpenState& open = node->open;
  if (open.writer_count > 0 || open.is_committing_after_close) return;
  const bool is_dirty = node->file->get_state().is_dirty;
  if (is_dirty && !open.is_commit_abandoned) {
    open.is_committing_after_close = true;
    close_pool_.submit([this, node] { commit_after_close(node, {}); });
  } else if (open.handle_count == 0) {
    node->is_outdated |= is_dirty;  // The kernel has cached the size and pages of writes that are not the head.
    std::exchange(node->file, nullptr)->abandon();
    open = {};
    nodes_.remove_if_unused(*node);
  }
}

// Commits stores to a mapping that outlived its descriptor, or retries a failed close, until a writer takes over.
void FileCommitter::commit_after_close(const KernelInodePointer& node, net::Backoff backoff) {
  OpenState& open = node->open;
  std::shared_ptr<overlay::OpenFile> file;
  std::optional<overlay::Cut> cut;
  uint64_t adoption_count = 0;
  {
    MutexLock lock(nodes_.mutex);
    open.is_committing_after_close = open.writer_count == 0;
    if (!open.is_committing_after_close) return;
    file = node->file;
    cut.emplace(file->take_cut());
    adoption_count = open.adoption_count;
    open.is_late_retry = open.has_failed_flush;
  }
  const Status status = record_flush(*node, file->flush(std::move(*cut)));
  const bool may_succeed_later = !status && status.error().code != ErrorCode::kStale && !file->has_failed();
  if (may_succeed_later && backoff.wait({make_deadline(io_timeout_), Priority::kCommit, stop_token_})) {
    close_pool_.submit([=, this] { commit_after_close(node, backoff); });
    return;
  }
  MutexLock lock(nodes_.mutex);
  open.is_committing_after_close = false;
  if (open.adoption_count == adoption_count) {
    open.is_commit_abandoned = true;
    if (!status || open.has_lost_to_newer_commit) {
      lost_close_count_.Increment();
      spdlog::error(
          "writes to {:?} (inode {}) after its last successful flush {}", open.get_name().name, node->inode.id,
          status ? "are only in its history: another host committed first" : "are lost: " + status.error().message);
    }
  }
  advance_close(node);
}

Status FileCommitter::flush_file(KernelInode& node, overlay::OpenFile& file, Result<overlay::Cut> cut) {
  {
    MutexLock lock(nodes_.mutex);
    node.open.is_late_retry = false;
  }
  return record_flush(node, cut ? file.flush(std::move(*cut)) : std::unexpected(cut.error()));
}

Status FileCommitter::record_flush(KernelInode& node, Status status) {
  MutexLock lock(nodes_.mutex);
  node.open.has_failed_flush = !status;
  if (!status) spdlog::warn("flush of {:?} failed: {}", node.open.get_name().name, status.error().message);
  return status;
}

// Holds the name's mutex, because a local rename over the file would otherwise look like a remote one, and the commit
// would replace the file that was just moved into place.
Result<metadata::CommitResult> FileCommitter::commit_node(const KernelInodePointer& node,
                                                          metadata::CommitRequest& request,
                                                          const CallContext& context) {
  const auto get_name = [&] {
    MutexLock lock(nodes_.mutex);
    return node->open.get_name();
  };
  while (!context.is_expired()) {
    request.fallback_name = get_name();
    MutexLock name_lock(nodes_.get_name_mutex(request.fallback_name));
    {
      MutexLock lock(nodes_.mutex);
      if (node->open.get_name() != request.fallback_name) continue;
      request.only_if_base_is_head = node->open.is_late_retry;
      if (node->file) request.mtime = node->file->get_state().mtime;
    }
    auto result = session_.commit(request, context);

    MutexLock lock(nodes_.mutex);
    if (!node->file) return result;
    if (has_error_code(result, ErrorCode::kStale) && node->is_unlinked) node->file->mark_unlinked();
    if (!result) return result;
    if (result->inode_id != node->inode.id) nodes_.move_to_inode(node, result->inode_id);
    node->open.has_lost_to_newer_commit = !result->is_head;
    if (result->is_head) {
      node->inode.head = {request.revision, result->sequence};
      node->inode.mtime = request.mtime;
      node->inode.ctime = std::max(node->inode.ctime, request.mtime);
      ++nodes_.change_count;
    } else {
      node->file->mark_dirty();  // If a writer adopts the writes, its flush makes them the head.
    }
    return result;
  }
  return make_error(ErrorCode::kUnavailable, "no commit within io_timeout = {}", io_timeout_);
}

}  // namespace sparsefs::fuse
