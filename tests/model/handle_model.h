#pragma once

#include <functional>
#include <list>
#include <map>
#include <set>

#include "model/head_model.h"

namespace sparsefs::model {

using ProcessId = uint32_t;

enum class ProcessState { kRunning, kExiting, kKilled };

struct ProcessModel {
  ProcessState state = ProcessState::kRunning;
  StepIndex start_step = 0;  // It started at the end of this step.
};

struct HandleModel;

struct HostModel {
  size_t index = 0;
  bool has_faults = false;             // Otherwise a call may fail only where the rules say so.
  bool has_visible_processes = false;  // They are in the PID namespace of the mount.
  bool writes_zeros = false;           // Otherwise every zero of a file is a hole.
  std::map<ProcessId, ProcessModel> processes;
  // /proc does not tell their descriptors from those of a later handle of the same file.
  std::vector<const HandleModel*> revoked_handles;
};

// How many changes to an open file are committed. They are numbered from 1, and 0 is no change.
struct CommitProgress {
  Certainty is_pending(size_t change) const { return {change > confirmed_count, change > applied_count}; }

  size_t confirmed_count = 0;  // As far as the host certainly knows.
  size_t applied_count = 0;
};

// One open file description.
struct HandleModel {
  // What one process has done with the handle.
  struct Use {
    bool has_failed_change = false;
    bool has_closed = false;       // A descriptor, since its last change.
    bool may_appear_held = false;  // Its close failed while it had a revoked descriptor, which looks like a duplicate.
    size_t last_write = 0;
    size_t last_change = 0;  // A write or a truncation.
  };

  bool is_usable() const { return !is_revoked && !is_released; }
  bool is_referenced() const { return !descriptors.empty() || !mappings.empty(); }
  Use get_use(ProcessId process_id) const { return uses.contains(process_id) ? uses.at(process_id) : Use(); }
  bool is_participant(ProcessId process_id) const { return process_id == opener_id || uses.contains(process_id); }
  bool is_committed_at_death() const { return is_appending || has_range_lock; }
  bool has_pending_truncation(CommitProgress progress) const;
  // One close has settled the changes of the process, so the mount may treat its other closes as an inheritor's.
  void record_end_of_process(ProcessId process_id);

  ProcessId opener_id = 0;
  bool is_writable = false;
  bool is_mappable = false;
  bool is_appending = false;
  bool has_range_lock = false;
  bool has_file_lock = false;
  std::multiset<ProcessId> descriptors;
  std::set<ProcessId> mappings;
  std::set<ProcessId> mapping_history;  // Every process that has had a mapping.
  std::map<ProcessId, Use> uses;
  size_t last_change = 0;
  size_t last_store = 0;
  bool has_killed_closer = false;
  Certainty has_killed_last_closer;  // And its close did not count as a death.
  Certainty has_discard_error;       // A close has failed for an earlier discard.
  bool is_revoked = false;
  bool is_released = false;
};

// Which processes hold, and have written, one open file.
class HandleSetModel {
 public:
  explicit HandleSetModel(const HostModel& host) : host_(host) {}

  HandleModel& add_handle(HandleModel handle) { return handles_.emplace_back(std::move(handle)); }
  std::list<HandleModel>& list_handles() { return handles_; }

  template <typename Predicate>
  bool has_usable_handle(Predicate predicate) const {
    for (const HandleModel& handle : handles_) {
      if (handle.is_usable() && std::invoke(predicate, handle)) return true;
    }
    return false;
  }

  // A running process with unsynced changes.
  Certainty is_active_writer(ProcessId process_id, CommitProgress progress) const;
  Certainty has_active_writer(CommitProgress progress) const;
  // A running process that has unsynced writes, and a descriptor whose close must commit them.
  bool has_writer_with_descriptor(CommitProgress progress) const;
  Certainty is_writer(ProcessId process_id, CommitProgress progress) const;
  Certainty is_opener(ProcessId process_id, const HandleModel& handle) const;
  // Whether the process wrote, or opened `handle` and that may have changes.
  Certainty owns_changes(ProcessId process_id, const HandleModel& handle, CommitProgress progress) const;
  bool is_locked() const;
  bool has_writable_descriptor() const;

 private:
  bool has_pending_store(CommitProgress progress) const;

  const HostModel& host_;
  std::list<HandleModel> handles_;
};

}  // namespace sparsefs::model
