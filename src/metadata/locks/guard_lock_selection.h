#pragma once

#include <ranges>
#include <vector>

#include "metadata/locks/guard_lock.h"

namespace sparsefs::metadata {

// Those of a caller's `held_locks` that are stored with its change to `inode_id`: the first locks on other files.
inline std::vector<GuardLock> select_guard_locks(std::span<const GuardLock> held_locks, uint64_t inode_id) {
  const auto is_on_other_file = [&](const GuardLock& lock) {
    return !is_own_file_lock(lock) && lock.inode_id != inode_id;
  };
  return held_locks | std::views::filter(is_on_other_file) | std::views::take(kMaxGuardLockCount) |
         std::ranges::to<std::vector>();
}

}  // namespace sparsefs::metadata
