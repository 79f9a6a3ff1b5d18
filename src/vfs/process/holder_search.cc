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

}  // namespace sparsefs::vfs
