#pragma once

#include <sys/types.h>

namespace sparsefs::fuse {

// Whether a process that /proc shows has a mount below a mount of `device`, which must be the same in every call. It
// reads a file of each process, and reuses the result for a second. Thread-safe.
bool has_nested_mount(dev_t device);

}  // namespace sparsefs::fuse
