#pragma once

#include <span>

#include "etcd/key_value_store.h"

namespace sparsefs::metadata {

inline constexpr uint64_t kMinGuardLockFormatVersion = 4;
inline constexpr size_t kMaxGuardLockCount = 8;  // Of one commit.

// One grant of an exclusive lock, under which its holder has opened another file for writing. No call says which files
// a lock guards, but it guards those that two of its holders write.
struct GuardLock {
  uint64_t name_hash = 0;  // Of the lock file's directory and name, because holders may remove and recreate it.
  etcd::Sequence grant_sequence = 0;
  uint64_t inode_id = 0;
  bool has_ended = false;  // This host has released the grant, or knows that it is lost. Not stored.
  etcd::Sequence read_sequence =
      0;  // The commit of the guarded file that the update is derived from, or 0. Not stored.

  bool operator==(const GuardLock& other) const {
    return grant_sequence == other.grant_sequence && inode_id == other.inode_id;
  }
};

// `lock` as a guard of the locked file itself. It has no name, so it conflicts only with other grants on that inode.
inline GuardLock make_own_file_lock(GuardLock lock) {
  lock.name_hash = lock.inode_id;
  return lock;
}
inline bool is_own_file_lock(const GuardLock& lock) { return lock.name_hash == lock.inode_id; }

// Whether `locks` has the grant of `lock` as a guard of other files than the locked one.
bool has_lock_on_other_file(std::span<const GuardLock> locks, const GuardLock& lock);

// Whether `locks` has a later grant of one of `other_locks`. Grants on two files of one name can be held together, so
// such a grant counts only once the earlier one has ended.
bool has_later_grant(std::span<const GuardLock> locks, std::span<const GuardLock> other_locks);

struct Head;

// Whether a commit under `locks` would drop another holder's update if it replaced `head`: that of a later holder, or
// that of an earlier one which the holder has not read, or which arrived after the grant and is not the base.
bool replaces_guarded_update(std::span<const GuardLock> locks, const Head& head, bool is_head_the_base);

}  // namespace sparsefs::metadata
