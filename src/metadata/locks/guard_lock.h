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

  bool operator==(const GuardLock&) const = default;
};

// Whether `locks` has a later grant of one of `other_locks`.
bool has_later_grant(std::span<const GuardLock> locks, std::span<const GuardLock> other_locks);

struct Head;

// Whether a commit under `locks` would drop another holder's update if it replaced `head`: that of a later holder, or
// that of an earlier one which arrived after the grant, unless the commit builds on it.
bool replaces_guarded_update(std::span<const GuardLock> locks, const Head& head, bool is_head_the_base);

}  // namespace sparsefs::metadata
