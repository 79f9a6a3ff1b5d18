#include "vfs/process/holder_search.h"

namespace sparsefs::vfs {

Result<bool> has_writable_holder(ProcessInspector& processes, const std::set<ProcessId>& process_ids,
                                 metadata::InodeId inode_id, bool may_be_mapped) {
  bool is_known = true;
  for (const ProcessId process_id : process_ids) {
    const std::optional<size_t> descriptor_count = processes.count_writable_descriptors(process_id, inode_id);
    if (descriptor_count.value_or(0) > 0) return true;
    const std::optional<bool> has_mapping =
        may_be_mapped ? processes.has_writable_mapping(process_id, inode_id) : std::optional(false);
    if (has_mapping.value_or(false)) return true;
    is_known &= descriptor_count.has_value() && has_mapping.has_value();
  }
  if (is_known) return false;
  return make_error(ErrorCode::kIo, "/proc does not show whether the writers of inode {} have closed it", inode_id);
}

bool has_active_mapping_inheritor(ProcessInspector& processes, metadata::InodeId inode_id, uint64_t open_tick_count) {
  return std::ranges::any_of(processes.list_mapping_processes(inode_id, open_tick_count).ids,
                             [&](ProcessId process_id) { return processes.has_used_mapping(process_id, inode_id); });
}

bool has_no_other_mapper(ProcessInspector& processes, metadata::InodeId inode_id, uint64_t open_tick_count,
                         ProcessId mapper_id) {
  MappingProcesses mappers = processes.list_mapping_processes(inode_id, open_tick_count);
  mappers.ids.erase(mapper_id);
  return mappers.is_complete && mappers.ids.empty();
}

}  // namespace sparsefs::vfs
