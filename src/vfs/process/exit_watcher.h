#pragma once

#include <map>
#include <memory>

#include "base/mutex.h"
#include "vfs/process/process_inspector.h"

namespace sparsefs::vfs {

// /proc shows how a process has ended until it is reaped, and from Linux 6.15 on, a pidfd that was opened earlier shows
// it afterwards. An ExitListener serves older kernels, and processes that the mount may not trace. Thread-safe.
class ExitWatcher {
 public:
  // All files of a process share one watch. Returns null for a kernel thread.
  std::shared_ptr<const ExitWatch> watch_exit(ProcessId process_id) EXCLUDES(mutex_);

 private:
  Mutex mutex_;
  std::map<ProcessId, std::weak_ptr<const ExitWatch>> watches_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::vfs
