#pragma once

#include <memory>
#include <vector>

#include "base/procfs.h"

namespace sparsefs::fuse {

// Reports each SIGKILL that the kernel drops, as it does when the target is exiting already. Such a signal leaves no
// trace in /proc and causes no INTERRUPT, so this reads the signal_generate tracepoint. For one thread.
class DroppedKillMonitor {
 public:
  // Needs CAP_SYS_ADMIN and the initial PID namespace, whose IDs the tracepoint records.
  static Result<DroppedKillMonitor> open();

  // Returns the targets of the signals that were dropped since the last call. Each CPU buffers a few hundred, and loses
  // further ones. Empty for a default-constructed monitor.
  std::vector<procfs::TaskId> take_target_ids();

 private:
  struct RingUnmapper {
    void operator()(void* address) const;
  };

  size_t target_id_offset_ = 0;                             // In a record of the tracepoint.
  std::vector<std::unique_ptr<void, RingUnmapper>> rings_;  // One for each CPU. A mapping keeps its event open.
};

}  // namespace sparsefs::fuse
