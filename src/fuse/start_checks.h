#pragma once

#include "fuse/mount.h"

// What a starting process must not have in common with a mount that is already on its mountpoint.
namespace sparsefs::fuse {

// Fails if a descriptor of this process is on that mount. A write to it, or its close at the exit, would wait for this
// process itself once that serves the mount.
Status check_no_descriptor_on_mount(const std::filesystem::path& mountpoint);

// For a process that takes nothing over, once it has locked its data directory. Fails if another serves the mountpoint,
// because a second mount on top of it would be another host to the running jobs.
Status check_no_running_mount(const MountOptions& options);

}  // namespace sparsefs::fuse
