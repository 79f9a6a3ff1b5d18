#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/state_codec.h"
#include "metadata/locks/cluster_locks.h"

namespace sparsefs::vfs {

using metadata::LockMode;

// The two families never conflict with each other within a host, as on Linux.
enum class LockFamily {
  kFlock,
  kRecord,  // fcntl and lockf, also F_OFD_SETLK.
};

inline constexpr uint64_t kMaxLockOffset = INT64_MAX;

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
  bool overlaps(const FileLock& other) const { return first <= other.last && other.first <= last; }
};

// The locks of one host on one file, exact to the byte. No I/O and no mutex.
class LocalLocks {
 public:
  // Returns a lock of another owner that excludes `request`.
  std::optional<FileLock> find_conflict(const FileLock& request) const;
  // Whether applying `request` would end an exclusive lock on some byte.
  bool releases_exclusive_lock(const FileLock& request) const;
  // Replaces what the owner of `request` holds in its range. There must be no conflict.
  void apply_request(const FileLock& request);
  // Gives the selected locks to `owner`, with no handle.
  void transfer_locks(const std::function<bool(const FileLock&)>& is_selected, uint64_t owner);

  const std::vector<FileLock>& list_locks() const { return locks_; }
  std::optional<LockMode> get_strongest_mode() const;

 private:
  friend StateCodec<LocalLocks>;

  std::vector<FileLock> locks_;  // Those of one owner do not overlap.
};

}  // namespace sparsefs::vfs
