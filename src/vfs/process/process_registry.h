#pragma once

#include <map>

#include "base/mutex.h"
#include "vfs/environment.h"

namespace sparsefs::vfs {

// What the mount remembers of a process across all files. Thread-safe.
class ProcessRegistry {
 public:
  explicit ProcessRegistry(const Environment& environment) : options_(environment.options) {}

  // When a killed process stops waiting for its files to be committed or discarded, however many it has.
  Deadline get_exit_deadline(ProcessId process_id) EXCLUDES(mutex_);

 private:
  const Options& options_;
  Mutex mutex_;
  std::map<ProcessId, Deadline> exit_deadlines_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::vfs
