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
  bool has_range_lock = false;
};

struct HandleModel;

struct HostModel {
  size_t index = 0;
  bool has_faults = false;             // Otherwise a call may fail only where the rules say so.
  bool has_visible_processes = false;  // They are in the PID namespace of the mount.
  std::map<ProcessId, ProcessModel> processes;
  // /proc does not tell their descriptors from those of a later handle of the same file.
  std::vector<const HandleModel*> revoked_handles;
};

// One open file description. The changes to an open file are numbered from 1, and 0 is no change.
struct HandleModel {
  // What one process has done with the handle.
  struct Use {
    bool has_tried_write = false;
    bool has_tried_truncation = false;
    bool has_closed = false;  // A descriptor, since its last change.
    size_t last_write = 0;
    size_t last_change = 0;  // A write or a truncation.
  };

  bool is_usable() const { return !is_revoked && !is_released; }
  bool is_referenced() const { return !descriptors.empty() || !mappings.empty(); }
  Use get_use(ProcessId process_id) const { return uses.contains(process_id) ? uses.at(process_id) : Use(); }
  bool is_participant(ProcessId process_id) const { return process_id == opener_id || uses.contains(process_id); }

  ProcessId opener_id = 0;
  bool is_writable = false;
  bool is_mappable = false;
  std::multiset<ProcessId> descriptors;
  std::set<ProcessId> mappings;
  std::set<ProcessId> mapping_history;  // Every process that has had a mapping.
  std::map<ProcessId, Use> uses;
  size_t last_change = 0;
  size_t last_store = 0;
  size_t dead_writer_change = 0;  // The last change through this handle by a process that was then killed.
  StepIndex last_event_step = 0;  // Of the last change, attempted change or failure that involved the handle.
  bool is_revoked = false;
  bool is_released = false;
};

// Which processes hold, and have written, one open file. Where the rules leave a case open, the "certain" and the
// "possible" answers differ.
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

  // `applied_count` is the number of changes that a commit has applied.
  bool has_certain_living_writer(size_t applied_count) const;
  bool has_possible_living_writer(size_t applied_count) const;
  bool is_possible_writer(ProcessId process_id, size_t applied_count) const;
  // True if `process_id` only inherited its descriptors, and a process that opened or wrote the file still holds it.
  bool is_inheritor_of_holder(ProcessId process_id) const;
  bool has_writable_descriptor() const;

 private:
  bool is_running(ProcessId process_id) const { return host_.processes.at(process_id).state == ProcessState::kRunning; }

  const HostModel& host_;
  std::list<HandleModel> handles_;
};

}  // namespace sparsefs::model
