#pragma once

#include <sys/types.h>

#include <filesystem>
#include <set>

namespace sparsefs::fuse {

// The paths within the filesystem `device` that any visible process has mounted, and that have not been removed.
std::set<std::filesystem::path> list_mount_roots(dev_t device);

// Whether a process that /proc shows has a mount below a mount of `device`, which must be the same in every call. It
// reads a file of each process, and reuses the result for a second. Thread-safe.
bool has_nested_mount(dev_t device);

}  // namespace sparsefs::fuse
