#include "vfs/flush/copy_fallback_guard.h"

namespace sparsefs::vfs {
namespace {

// The copy of a directory fails if that of one file does.
constexpr size_t kMaxRefusalCount = 1024;

}  // namespace

void CopyFallbackGuard::record_refusal(ThreadId thread_id, const Inode& inode) {
  MutexLock lock(mutex_);
  refusals_.push_back({thread_id, inode.id, inode.head.sequence});
  if (refusals_.size() > kMaxRefusalCount) refusals_.pop_front();
}

void CopyFallbackGuard::record_target(ThreadId thread_id, const EntryName& target) {
  MutexLock lock(mutex_);
  for (Refusal& refusal : refusals_) {
    if (refusal.thread_id == thread_id) refusal.target = target;
  }
}

void CopyFallbackGuard::clear_refusals(ThreadId thread_id) {
  MutexLock lock(mutex_);
  std::erase_if(refusals_, [&](const Refusal& refusal) { return refusal.thread_id == thread_id; });
}

Status CopyFallbackGuard::check_source(ThreadId thread_id, KernelInode& node) {
  const Inode inode = inodes_.get_inode(node);
  return node.is_virtual() || inode.head.revision.size > 0 ? Status() : take_error(thread_id, inode.id);
}

Status CopyFallbackGuard::check_target(ThreadId thread_id, const EntryName& name) {
  for (const Refusal& refusal : list_refusals(thread_id)) {
    const std::optional<EntryName> source = find_open_source(refusal);
    if (source && (name == refusal.target || (name.name == source->name && name.parent != source->parent)))
      return take_error(thread_id, refusal.inode_id);
  }
  return {};
}

Status CopyFallbackGuard::check_symlink(ThreadId thread_id, const EntryName& name) {
  for (const Refusal& refusal : list_refusals(thread_id)) {
    if (name == refusal.target && find_open_source(refusal)) return take_error(thread_id, refusal.inode_id);
  }
  return {};
}

std::optional<EntryName> CopyFallbackGuard::find_open_source(const Refusal& refusal) {
  const KernelInodePointer source = inodes_.find_open_node(refusal.inode_id);
  const FileHandlePointer handle = source ? committer_.find_opened_handle(*source, refusal.thread_id) : nullptr;
  if (!handle || !handle->is_active() || is_open_for_writing(handle->get_open_flags())) return std::nullopt;
  const InodeState state = inodes_.get_state(*source);
  if (state.inode.head.sequence != refusal.head_sequence) return std::nullopt;  // The save was repeated.
  return state.last_name;
}

std::vector<CopyFallbackGuard::Refusal> CopyFallbackGuard::list_refusals(ThreadId thread_id) {
  std::vector<Refusal> refusals;
  MutexLock lock(mutex_);
  std::ranges::copy_if(refusals_, std::back_inserter(refusals),
                       [&](const Refusal& refusal) { return refusal.thread_id == thread_id; });
  return refusals;
}

Status CopyFallbackGuard::take_error(ThreadId thread_id, InodeId inode_id) {
  const auto is_match = [&](const Refusal& refusal) {
    return refusal.thread_id == thread_id && refusal.inode_id == inode_id;
  };
  MutexLock lock(mutex_);
  if (std::erase_if(refusals_, is_match) == 0) return {};
  return make_error(ErrorCode::kIo, "inode {} lacks acknowledged writes, and a rename or link has just failed for that",
                    inode_id);
}

}  // namespace sparsefs::vfs
