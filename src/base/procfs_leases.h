#pragma once

#include "base/procfs.h"

// The leases of F_SETLEASE, which the kernel grants without a request to a FUSE filesystem.

namespace sparsefs::procfs {

// `text` is that of /proc/locks, or of /proc/ID/fdinfo/DESCRIPTOR. Accepts any bytes.
bool contains_lease(std::string_view text, FileIdentity file);
// For a `file` that is open only once, probably by the task `holder_id`. Unless that has it among its highest
// descriptors, this waits for an RCU grace period, which takes tens of milliseconds. False if unknown.
bool has_lease(FileIdentity file, TaskId holder_id);

}  // namespace sparsefs::procfs
