#pragma once

#include <optional>

#include "vfs/process/process_inspector.h"

namespace sparsefs::vfs {

// The status of the process behind one FLUSH, so that its commit and the release of its locks agree on it. It is read
// at the first use, which the close of an unlocked read-only handle never makes. Not thread-safe.
class CloserStatus {
 public:
  CloserStatus(ProcessInspector& processes, ThreadId thread_id) : processes_(processes), thread_id_(thread_id) {}

  ProcessStatus get_process_status() {
    if (!status_) status_ = processes_.get_process_status(thread_id_);
    return *status_;
  }

 private:
  ProcessInspector& processes_;
  const ThreadId thread_id_;
  std::optional<ProcessStatus> status_;
};

}  // namespace sparsefs::vfs
