#pragma once

#include "vfs/process/process_inspector.h"

namespace sparsefs::vfs {

// Whether one of the processes has a writable descriptor of the file or, with `may_be_mapped`, a shared writable
// mapping. Fails with kIo if /proc does not show that.
Result<bool> has_writable_holder(ProcessInspector& processes, const std::set<ProcessId>& process_ids,
                                 metadata::InodeId inode_id, bool may_be_mapped);
// Whether a process that has started since `open_tick_count` uses a shared writable mapping of the file. Its access to
// a cached page sends no request.
bool has_active_mapping_inheritor(ProcessInspector& processes, metadata::InodeId inode_id, uint64_t open_tick_count);
// Whether certainly no process but `mapper_id` that has started since `open_tick_count` has such a mapping.
bool has_no_other_mapper(ProcessInspector& processes, metadata::InodeId inode_id, uint64_t open_tick_count,
                         ProcessId mapper_id);

}  // namespace sparsefs::vfs
