#pragma once

#include "base/procfs.h"

// The leases of F_SETLEASE, which the kernel grants without a request to a FUSE filesystem.

namespace sparsefs::procfs {

// `text` is that of /proc/locks, or of /proc/ID/fdinfo/DESCRIPTOR. Accepts any bytes.
bool contains_lease(std::string_view text, FileIdentity file);
// Whether one of the task's descriptors has a lease on `file`. False if unknown.
bool has_leased_descriptor(TaskId id, FileIdentity file);
// Also finds the lease of an open file that has no descriptor. It waits for an RCU grace period, which takes tens of
// milliseconds. False if unknown.
bool has_lease(FileIdentity file);

}  // namespace sparsefs::procfs
