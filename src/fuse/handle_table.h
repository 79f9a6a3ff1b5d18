#pragma once

#include "fuse/recovery_table.h"
#include "vfs/handover/state_transfer.h"

namespace sparsefs::fuse {

// Owns the handles, because the kernel releases none of those that are open at an unmount. A handler must not touch a
// handle once it has replied: the kernel may release it at once. Thread-safe; a process has one.
//
// The ID of a handle is its address, below the ConnectionState::process_number of the process that opened it. So a
// request finds its handle without a lock, and no process mistakes the ID of an earlier one for an address.
class HandleTable {
 public:
  static constexpr uint64_t kMaxProcessNumber = UINT16_MAX;

  explicit HandleTable(RecoveryTable& recovery_table) : recovery_table_(recovery_table) {}

  // Must precede the first request.
  void inherit_handles(uint64_t process_number, const vfs::OpenHandles& handles) EXCLUDES(mutex_);
  vfs::OpenHandles list_handles() EXCLUDES(mutex_);

  // Returns the ID.
  uint64_t add_handle(const std::shared_ptr<vfs::Handle>& handle) EXCLUDES(mutex_);
  void remove_handle(uint64_t id) EXCLUDES(mutex_);
  // `id` must not have been removed. Returns null for a handle that a crash has lost.
  static vfs::Handle* find_handle(uint64_t id);

 private:
  void insert_handle(uint64_t id, const std::shared_ptr<vfs::Handle>& handle) EXCLUDES(mutex_);

  RecoveryTable& recovery_table_;
  Mutex mutex_;
  std::unordered_map<uint64_t, std::shared_ptr<vfs::Handle>> handles_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::fuse
