#include "model/handle_model.h"

#include <algorithm>

namespace sparsefs::model {

bool HandleModel::has_pending_truncation(CommitProgress progress) const {
  return std::ranges::any_of(uses, [&](const auto& entry) {
    return entry.second.last_change > std::max(entry.second.last_write, progress.confirmed_count);
  });
}

void HandleModel::record_end_of_process(ProcessId process_id) {
  if (is_participant(process_id)) uses[process_id] = {.has_failed_change = get_use(process_id).has_failed_change};
  if (opener_id == process_id) opener_id = 0;
}

Certainty HandleSetModel::is_active_writer(ProcessId process_id, CommitProgress progress) const {
  Certainty result;
  for (const HandleModel& handle : handles_) {
    if (!handle.is_usable() || !handle.is_writable) continue;
    const HandleModel::Use use = handle.get_use(process_id);
    const bool may_have_changes = progress.is_pending(use.last_change).is_possible || use.has_failed_change ||
                                  (handle.mappings.contains(process_id) && has_pending_store(progress));
    // The mount cannot tell whether a process that has closed a descriptor still holds a duplicate.
    const bool is_certain = use.last_write > progress.applied_count && !use.has_closed;
    result = result | Certainty{may_have_changes || !host_.has_visible_processes, is_certain};
  }
  const bool is_running = host_.processes.at(process_id).state == ProcessState::kRunning;
  const bool may_appear_held =
      has_usable_handle([&](const HandleModel& handle) { return handle.get_use(process_id).may_appear_held; });
  return result & Certainty{!host_.has_visible_processes || may_appear_held, is_running};
}

Certainty HandleSetModel::has_active_writer(CommitProgress progress) const {
  Certainty result;
  for (const auto& [id, process] : host_.processes) result = result | is_active_writer(id, progress);
  return result;
}

bool HandleSetModel::has_writer_with_descriptor(CommitProgress progress) const {
  return has_usable_handle([&](const HandleModel& handle) {
    return std::ranges::any_of(handle.descriptors, [&](ProcessId id) {
      const HandleModel::Use use = handle.get_use(id);
      return host_.processes.at(id).state == ProcessState::kRunning && use.last_write > progress.applied_count &&
             (host_.has_visible_processes || !use.has_closed);
    });
  });
}

Certainty HandleSetModel::is_writer(ProcessId process_id, CommitProgress progress) const {
  const auto is_certain = [&](const HandleModel& handle) {
    const HandleModel::Use use = handle.get_use(process_id);
    if (!host_.has_visible_processes) return use.last_write > progress.applied_count;
    // The mount may forget a process that has closed a descriptor, but not while its changes are uncommitted.
    return use.last_change > progress.applied_count || (use.last_change > 0 && !use.has_closed);
  };
  const auto is_possible = [&](const HandleModel& handle) {
    return handle.uses.contains(process_id) || !host_.has_visible_processes ||
           (handle.mapping_history.contains(process_id) && has_pending_store(progress));
  };
  return {has_usable_handle(is_possible), has_usable_handle(is_certain)};
}

Certainty HandleSetModel::is_opener(ProcessId process_id, const HandleModel& handle) const {
  if (!host_.has_visible_processes) return kUnknown;
  const auto is_opened = [&](const HandleModel& other) { return other.is_writable && other.opener_id == process_id; };
  return {has_usable_handle(is_opened), is_opened(handle)};
}

Certainty HandleSetModel::owns_changes(ProcessId process_id, const HandleModel& handle, CommitProgress progress) const {
  const bool has_failed_change =
      std::ranges::any_of(handle.uses, [](const auto& entry) { return entry.second.has_failed_change; });
  // Writeback does not say whose mapping the stores came from.
  const Certainty has_changes = progress.is_pending(handle.last_change) |
                                (kUnknown & (has_failed_change || (handle.is_mappable && has_pending_store(progress))));
  return is_writer(process_id, progress) | (is_opener(process_id, handle) & has_changes);
}

bool HandleSetModel::is_locked() const { return std::ranges::any_of(handles_, &HandleModel::has_file_lock); }

bool HandleSetModel::has_pending_store(CommitProgress progress) const {
  return std::ranges::any_of(
      handles_, [&](const HandleModel& handle) { return progress.is_pending(handle.last_store).is_possible; });
}

bool HandleSetModel::has_writable_descriptor() const {
  if (std::ranges::any_of(host_.revoked_handles,
                          [](const HandleModel* handle) { return !handle->descriptors.empty(); }))
    return true;
  return std::ranges::any_of(
      handles_, [](const HandleModel& handle) { return handle.is_writable && !handle.descriptors.empty(); });
}

}  // namespace sparsefs::model
