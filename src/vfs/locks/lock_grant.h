#pragma once

#include <map>
#include <set>

#include "metadata/locks/cluster_locks.h"

namespace sparsefs::vfs {

using metadata::LockRange;
using LockKeyPointer = std::unique_ptr<metadata::LockKey>;

// The keys that a host holds for one file. A key never changes, so a range that grows, shrinks or splits first gets its
// new keys, and then loses the old one. Not thread-safe.
struct LockGrant {
  std::map<LockRange, LockKeyPointer> keys;

  bool covers(const LockRange& range) const;
  bool is_revoked() const;
  // Whether a key is exclusive and covers only part of the file.
  bool has_write_range() const;
  // Returns "" if there is none.
  std::string find_exclusive_key() const;
  // Reduces the keys to those of `needed_ranges`, and returns the others for the caller to release. It never covers a
  // new byte, nor a byte in a stronger mode. While a range has no key, as after a failure of etcd, the keys that
  // overlap it stay.
  std::vector<LockKeyPointer> reduce_keys(const std::set<LockRange>& needed_ranges,
                                          metadata::ClusterLocks& cluster_locks, metadata::InodeId id,
                                          const CallContext& context);
};

}  // namespace sparsefs::vfs
