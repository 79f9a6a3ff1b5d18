#pragma once

#include <map>

#include "base/mutex.h"
#include "vfs/environment.h"

namespace sparsefs::vfs {

// What the mount remembers of a process across all files. Thread-safe.
class ProcessRegistry {
 public:
  explicit ProcessRegistry(const Environment& environment);

  void record_range_lock(ThreadId thread_id) EXCLUDES(mutex_);
  bool has_taken_range_lock(ProcessId process_id) EXCLUDES(mutex_);
  // Reads nothing from /proc, so it is also true for a later process with the same ID.
  bool may_have_taken_range_lock(ProcessId process_id) EXCLUDES(mutex_);
  // When a killed process stops waiting for its files to be committed or discarded, however many it has.
  Deadline get_exit_deadline(ProcessId process_id) EXCLUDES(mutex_);

 private:
  void remove_exited_lock_owners() EXCLUDES(mutex_);

  const Options& options_;
  ProcessInspector& processes_;
  Mutex mutex_;
  // The start time tells a process from a later one with the same ID.
  std::map<ProcessId, uint64_t> lock_owner_start_times_ GUARDED_BY(mutex_);
  size_t cleanup_threshold_ GUARDED_BY(mutex_);
  std::map<ProcessId, Deadline> exit_deadlines_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::vfs
