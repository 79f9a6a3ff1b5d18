#pragma once

#include "vfs/locks/guard_lock_table.h"

namespace sparsefs::vfs {

// Keeps one rename, unlink or rmdir from applying after a lock of its caller has passed to another holder.
class NameFence {
 public:
  NameFence(metadata::ClusterLocks& cluster_locks, GuardLockTable& guards,
            std::span<const metadata::GuardLock> held_locks, const CallContext& context)
      : cluster_locks_(cluster_locks), guards_(guards), held_locks_(held_locks), context_(context) {}

  // Implements metadata::CallerLocks::make_fence. Fails with kStale.
  Result<std::vector<etcd::Compare>> make_conditions(std::span<const Inode> inodes);

 private:
  metadata::ClusterLocks& cluster_locks_;
  GuardLockTable& guards_;
  const std::span<const metadata::GuardLock> held_locks_;
  const CallContext& context_;
  size_t attempt_count_ = 0;
};

}  // namespace sparsefs::vfs
