#pragma once

#include <optional>

#include "vfs/process/process_inspector.h"

namespace sparsefs::vfs {

// The status of the process behind one FLUSH, so that its commit and the release of its locks agree on it. It is read
// at the first use, which the close of an unlocked read-only handle never makes. Not thread-safe.
class CloserStatus {
 public:
  // A closer that /proc does not show counts as killed with `must_be_visible`, and otherwise as running.
  CloserStatus(ProcessInspector& processes, ThreadId thread_id, bool must_be_visible = false)
      : processes_(processes), thread_id_(thread_id), must_be_visible_(must_be_visible) {}

  ProcessStatus get_process_status() {
    if (!status_) status_ = processes_.get_process_status(thread_id_);
    if (must_be_visible_ && status_->id == kUnknownProcess) status_->phase = ProcessPhase::kKilled;
    return *status_;
  }
  // If so, the closer may be running, and must not be told that its changes are committed.
  bool is_death_assumed() { return must_be_visible_ && get_process_status().id == kUnknownProcess; }

 private:
  ProcessInspector& processes_;
  const ThreadId thread_id_;
  const bool must_be_visible_;
  std::optional<ProcessStatus> status_;
};

}  // namespace sparsefs::vfs
