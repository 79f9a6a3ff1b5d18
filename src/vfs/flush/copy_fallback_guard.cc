#include "vfs/flush/copy_fallback_guard.h"

namespace sparsefs::vfs {
namespace {

// The copy of a directory fails if that of one file does.
constexpr size_t kMaxRefusalCount = 1024;

}  // namespace

void CopyFallbackGuard::record_refusal(ThreadId thread_id, InodeId inode_id) {
  MutexLock lock(mutex_);
  refusals_.emplace_back(thread_id, inode_id);
  if (refusals_.size() > kMaxRefusalCount) refusals_.pop_front();
}

void CopyFallbackGuard::clear_refusals(ThreadId thread_id) {
  MutexLock lock(mutex_);
  std::erase_if(refusals_, [&](const auto& refusal) { return refusal.first == thread_id; });
}

Status CopyFallbackGuard::check_open(ThreadId thread_id, InodeId inode_id) {
  MutexLock lock(mutex_);
  if (std::erase(refusals_, std::pair(thread_id, inode_id)) == 0) return {};
  return make_error(ErrorCode::kIo,
                    "inode {} is empty without its writes, and a rename or link has just failed for that", inode_id);
}

}  // namespace sparsefs::vfs
