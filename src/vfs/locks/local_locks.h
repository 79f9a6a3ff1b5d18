#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "metadata/locks/lock_range.h"

namespace sparsefs::vfs {

using metadata::kMaxLockOffset;
using metadata::LockMode;
using metadata::LockRange;

// The two families never conflict with each other within a host, as on Linux.
enum class LockFamily {
  kFlock,
  kRecord,  // fcntl and lockf, also F_OFD_SETLK.
};

// How the locks of a file on one host appear to the others.
enum class LockScope {
  kByteRange,
  kWholeFile,
  // For LMDB's reader table, which is shared memory, so that each host initializes its own: locks of one byte stay
  // within the host, and any other covers the whole file.
  kReaderTable,
  // For a SQLite database in WAL mode: every lock excludes all other hosts. A connection holds a shared lock for as
  // long as it has the log open, and no lock validates a host's revision of the log.
  kSingleHost,
};

// A lock, or a request to change one.
struct FileLock {
  LockFamily family = LockFamily::kRecord;
  uint64_t owner = 0;            // The kernel's ID of a descriptor table or of an open file description.
  std::optional<LockMode> mode;  // Absent in a request to unlock.
  uint64_t first = 0;
  uint64_t last = kMaxLockOffset;  // Inclusive.
  uint32_t process_id = 0;
  const void* handle = nullptr;  // Identifies the handle that it was taken through.

  bool has_same_owner(const FileLock& other) const { return family == other.family && owner == other.owner; }
  // Of a lock, or of a request that has a mode.
  LockRange get_range() const { return {mode.value_or(LockMode::kShared), first, last}; }
  bool is_host_local(LockScope scope) const { return scope == LockScope::kReaderTable && first == last; }
  bool overlaps(const FileLock& other) const { return first <= other.last && other.first <= last; }
};

// The locks of one host on one file, exact to the byte. No I/O and no mutex.
struct LocalLocks {
  // Each request takes time in proportion to their number.
  static constexpr size_t kMaxLockCount = 4096;
  static constexpr size_t kMaxClusterRangeCount = 64;

  std::vector<FileLock> locks;  // Those of one owner do not overlap.

  // Returns a lock of another owner that excludes `request`.
  std::optional<FileLock> find_conflict(const FileLock& request) const;
  // Whether applying `request` would end an exclusive lock on some byte.
  bool releases_exclusive_lock(const FileLock& request) const;
  // Replaces what the owner of `request` holds in its range. There must be no conflict.
  void apply_request(const FileLock& request);
  // Gives the selected locks to `owner`, with no handle.
  void transfer_locks(const std::function<bool(const FileLock&)>& is_selected, uint64_t owner);

  const std::vector<FileLock>& list_locks() const { return locks; }
  bool has_lock_of_owner(const FileLock& request) const;
  bool has_exclusive_lock_through(const void* handle) const;
  // The ranges that the host must hold in the cluster. Beyond kMaxClusterRangeCount, each covers the whole file.
  std::set<LockRange> list_cluster_ranges(LockScope scope) const;
  // The one of those for `request`, which has been applied, has a mode and is not host-local.
  LockRange get_cluster_range(const FileLock& request, LockScope scope) const;
};

}  // namespace sparsefs::vfs
