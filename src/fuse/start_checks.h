#pragma once

#include "fuse/mount.h"

// What a starting process requires of its mountpoint.
namespace sparsefs::fuse {

// Fails if a descriptor of this process is on that mount. A write to it, or its close at the exit, would wait for this
// process itself once that serves the mount.
Status check_no_descriptor_on_mount(const std::filesystem::path& mountpoint);

// For a process that takes nothing over, once it has locked its data directory. Fails if another serves the mountpoint,
// because a second mount on top of it would be another host to the running jobs.
Status check_no_running_mount(const MountOptions& options);

// Fails if `directory`, which is or will be covered by the mount at `mountpoint`, has an entry. A job that started
// before the mount has saved there, or still will through its working directory or a bind mount.
Status check_mountpoint_is_empty(const File& directory, const std::filesystem::path& mountpoint);

// Sets the immutable flag of `mountpoint`, so that no job can save to the directory that the mount covers. Does nothing
// if that is already covered. Fails if it is not empty, because nobody could then move its entries.
Status make_mountpoint_immutable(const std::filesystem::path& mountpoint);

}  // namespace sparsefs::fuse
