#include "metadata/locks/guard_lock.h"

#include <algorithm>

#include "metadata/inode.h"

namespace sparsefs::metadata {

bool has_lock_on_other_file(std::span<const GuardLock> locks, const GuardLock& lock) {
  return std::ranges::any_of(locks, [&](const GuardLock& other) { return other == lock && !is_own_file_lock(other); });
}

bool has_later_grant(std::span<const GuardLock> locks, std::span<const GuardLock> other_locks) {
  return std::ranges::any_of(locks, [&](const GuardLock& lock) {
    return !std::ranges::contains(other_locks, lock) && std::ranges::any_of(other_locks, [&](const GuardLock& other) {
      return other.name_hash == lock.name_hash && other.grant_sequence < lock.grant_sequence &&
             (other.has_ended || other.inode_id == lock.inode_id);
    });
  });
}

bool replaces_guarded_update(std::span<const GuardLock> locks, const Head& head, bool is_head_the_base) {
  const auto precedes_head = [&](const GuardLock& lock) {
    const bool is_unread = lock.read_sequence != 0 && lock.read_sequence < head.sequence;
    return (is_unread || (!is_head_the_base && lock.grant_sequence < head.sequence)) &&
           std::ranges::contains(head.guard_locks, lock.name_hash, &GuardLock::name_hash) &&
           !std::ranges::contains(head.guard_locks, lock);
  };
  return has_later_grant(head.guard_locks, locks) || std::ranges::any_of(locks, precedes_head);
}

}  // namespace sparsefs::metadata
