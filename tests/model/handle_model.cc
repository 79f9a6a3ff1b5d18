#include "model/handle_model.h"

#include <algorithm>

namespace sparsefs::model {

bool HandleSetModel::has_certain_living_writer(size_t applied_count) const {
  return has_usable_handle([&](const HandleModel& handle) {
    return std::ranges::any_of(handle.uses, [&](const auto& entry) {
      const auto& [id, use] = entry;
      if (!is_running(id) || !handle.descriptors.contains(id) || use.last_write == 0) return false;
      // The mount may forget a process that has closed a descriptor, but not while its writes are uncommitted.
      return !use.has_closed || (host_.has_visible_processes && use.last_write > applied_count);
    });
  });
}

bool HandleSetModel::has_possible_living_writer(size_t applied_count) const {
  if (!host_.has_visible_processes)
    return has_usable_handle([](const HandleModel& other) { return other.is_writable; });
  return std::ranges::any_of(host_.processes, [&](const auto& entry) {
    const ProcessId id = entry.first;
    const auto is_held = [&](const HandleModel& handle) {
      return handle.is_writable && (handle.descriptors.contains(id) || handle.mappings.contains(id));
    };
    return is_possible_writer(id, applied_count) &&
           (std::ranges::any_of(handles_, is_held) ||
            std::ranges::any_of(host_.revoked_handles, [&](const HandleModel* handle) { return is_held(*handle); }));
  });
}

bool HandleSetModel::is_possible_writer(ProcessId process_id, size_t applied_count) const {
  const auto has_mapped = [&](const HandleModel& handle) { return handle.mapping_history.contains(process_id); };
  if (std::ranges::any_of(host_.revoked_handles, [&](const HandleModel* handle) { return has_mapped(*handle); }))
    return true;
  return std::ranges::any_of(handles_, has_mapped) || has_usable_handle([&](const HandleModel& handle) {
           const HandleModel::Use use = handle.get_use(process_id);
           // The shell of `sh -c 'cmd > file'` has truncated the file, but cannot finish the save.
           return use.has_tried_write || (use.has_tried_truncation && handle.dead_writer_change <= applied_count);
         });
}

bool HandleSetModel::is_inheritor_of_holder(ProcessId process_id) const {
  const auto is_used = [&](const HandleModel& handle) {
    return handle.is_writable && handle.is_participant(process_id);
  };
  if (!host_.has_visible_processes || has_usable_handle(is_used)) return false;
  return has_usable_handle([&](const HandleModel& handle) {
    return handle.is_writable && std::ranges::any_of(handle.descriptors, [&](ProcessId id) {
             const HandleModel::Use use = handle.get_use(id);
             return is_running(id) && (id == handle.opener_id || (use.last_change > 0 && !use.has_closed));
           });
  });
}

bool HandleSetModel::has_writable_descriptor() const {
  if (std::ranges::any_of(host_.revoked_handles,
                          [](const HandleModel* handle) { return !handle->descriptors.empty(); }))
    return true;
  return std::ranges::any_of(
      handles_, [](const HandleModel& handle) { return handle.is_writable && !handle.descriptors.empty(); });
}

}  // namespace sparsefs::model
