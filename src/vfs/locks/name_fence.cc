#include "vfs/locks/name_fence.h"

namespace sparsefs::vfs {
namespace {

// etcd limits the conditions of a transaction. Further lost locks are only read before the update.
constexpr size_t kMaxComparedLostLockCount = 3;

// Whether the update only removes or moves a file that was last written under `lock`, as the cleanup of a temporary
// file does. That drops nothing of another holder.
bool removes_own_file(std::span<const Inode> inodes, const metadata::GuardLock& lock) {
  return inodes.size() == 1 && S_ISREG(inodes.front().mode) &&
         metadata::has_lock_on_other_file(inodes.front().head.guard_locks, lock);
}

}  // namespace

// A valid lock costs no request: the update is conditional on this host's registration. Only after a failed attempt
// does the host ask whether that was revoked.
Result<std::vector<etcd::Compare>> NameFence::make_conditions(std::span<const Inode> inodes) {
  const bool is_retry = attempt_count_++ > 0;
  std::vector<etcd::Compare> conditions;
  std::set<metadata::LockHolder*> live_holders;
  size_t lost_lock_count = 0;
  for (const GuardLockTable::Token& token : guards_.list_tokens(held_locks_)) {
    metadata::LockHolder* const holder = token.registration.get();
    if (live_holders.contains(holder) || removes_own_file(inodes, token.lock)) continue;
    if (holder != nullptr && !holder->is_revoked && is_retry) TRY(cluster_locks_.refresh_holder(*holder, context_));
    if (holder != nullptr && !holder->is_revoked) {
      live_holders.insert(holder);
      std::ranges::copy(metadata::require_live_holder(*holder), std::back_inserter(conditions));
      continue;
    }
    const auto token_conditions = TRY(cluster_locks_.check_token(token.lock.inode_id, token.key, context_));
    // close() returns before its release, which ends the grant and then deletes the token.
    if (!token_conditions && guards_.has_grant(token.lock)) {
      return make_error(ErrorCode::kStale, "the caller's lock on inode {} was lost, and has had another holder since",
                        token.lock.inode_id);
    }
    if (token_conditions && ++lost_lock_count <= kMaxComparedLostLockCount)
      std::ranges::copy(*token_conditions, std::back_inserter(conditions));
  }
  return conditions;
}

}  // namespace sparsefs::vfs
