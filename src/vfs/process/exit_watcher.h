#pragma once

#include <map>

#include "base/file.h"
#include "base/mutex.h"
#include "vfs/process/process_inspector.h"

namespace sparsefs::vfs {

// Tells how a process has ended, without a request from it. /proc shows that until the process is reaped, and from
// Linux 6.15 on, a pidfd that was opened earlier shows it afterwards. Thread-safe.
class ExitWatcher {
 public:
  // Past this count, the oldest watch ends.
  static constexpr size_t kMaxProcessCount = 1024;

  void watch_exit(ProcessId process_id) EXCLUDES(mutex_);
  // False if unknown.
  bool was_killed(ProcessId process_id) EXCLUDES(mutex_);

 private:
  struct Watch {
    File pidfd;
    uint64_t number = 0;
  };

  Mutex mutex_;
  std::map<ProcessId, Watch> watches_ GUARDED_BY(mutex_);
  uint64_t last_watch_number_ GUARDED_BY(mutex_) = 0;
};

}  // namespace sparsefs::vfs
