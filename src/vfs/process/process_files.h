#pragma once

#include "base/procfs.h"
#include "vfs/process/process_inspector.h"

// What /proc shows about the process that closes a file. ProcessInspector has the contracts.

namespace sparsefs::vfs {

Visibility read_visibility(ThreadId thread_id);
ProcessStatus read_process_status(ThreadId thread_id);
bool is_process_dying(ProcessId process_id);
// `id` is a thread or a process. Leaves out descriptors that have one of `excluded_flags`.
std::optional<size_t> count_writable_descriptors(procfs::TaskId id, procfs::FileIdentity file, int excluded_flags);
// These three wait for an exec and for the mmap lock.
std::optional<bool> has_mapping(procfs::TaskId id, procfs::FileIdentity file);
std::optional<bool> has_writable_mapping(procfs::TaskId id, procfs::FileIdentity file);
std::optional<bool> has_used_mapping(procfs::TaskId id, procfs::FileIdentity file);
std::vector<ProcessId> list_descendants(ProcessId process_id);

}  // namespace sparsefs::vfs
