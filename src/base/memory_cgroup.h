#pragma once

#include <span>

#include "base/procfs.h"

// The memory controller of cgroup v1 or v2.

namespace sparsefs {

// Returns the path of the innermost cgroup, from a task's own upwards, whose limit is below `memory_size`.
// `control_groups` is the text of its /proc/ID/cgroup. Only cgroups that one of `mounts` shows are considered.
std::optional<std::filesystem::path> find_limited_cgroup(std::string_view control_groups,
                                                         std::span<const procfs::Mount> mounts, uint64_t memory_size);
// Whether that task is in `cgroup`, or below it.
bool is_in_memory_cgroup(std::string_view control_groups, const std::filesystem::path& cgroup);

// Whether this process has a memory limit that does not also apply to the task, or may not. Waits for the kernel's
// cgroup mutex, whose holder can wait for any page fault.
bool has_separate_memory_limit(procfs::TaskId id);

}  // namespace sparsefs
