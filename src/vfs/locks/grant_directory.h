#pragma once

#include <atomic>
#include <filesystem>
#include <set>
#include <vector>

#include "base/mutex.h"
#include "metadata/locks/guard_lock.h"
#include "vfs/locks/lock_owner_id.h"
#include "vfs/process/process_inspector.h"
#include "vfs/reserve_file.h"

namespace sparsefs::vfs {

// The local directory in which the exclusive locks of GuardLockTable outlive their process, with one file for each
// grant. It is never synced: a crash of the machine also ends every holder. A record that cannot be written goes to a
// ReserveFile. A failure of both is logged. Thread-safe, if the calls for one grant do not overlap.
class GrantDirectory {
 public:
  struct Record {
    metadata::GuardLock lock;
    ProcessTime time;
    std::set<ThreadId> thread_ids;
    std::set<ProcessId> process_ids;
    uint64_t device = 0;                  // The st_dev of the holders' descriptors.
    LockOwnerId owner_id = kNoLockOwner;  // Unless several owners have shared the grant.
    std::string token_key;
  };

  // With an empty `path`, nothing is stored.
  explicit GrantDirectory(std::filesystem::path path)
      : path_(std::move(path)), reserve_(path_.empty() ? "" : path_.string() + ".reserve") {}

  // Skips a file that is incomplete. Changes nothing, because another process owns the directory during a handover.
  std::vector<Record> read_records() EXCLUDES(mutex_);
  // `record` must be no shorter than the grant's previous one.
  void write_record(const Record& record) EXCLUDES(mutex_);
  void remove_record(const metadata::GuardLock& lock) EXCLUDES(mutex_);

 private:
  std::filesystem::path make_file_path(const metadata::GuardLock& lock) const;
  ReserveFile& get_reserve() REQUIRES(mutex_);

  const std::filesystem::path path_;
  std::atomic<bool> has_failed_ = false;  // In the last write.
  Mutex mutex_;
  ReserveFile reserve_ GUARDED_BY(mutex_);  // By `grant_sequence`.
  bool is_reserve_current_ GUARDED_BY(mutex_) = false;
};

}  // namespace sparsefs::vfs
