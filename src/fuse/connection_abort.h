#pragma once

#include "fuse/mount.h"

namespace sparsefs::fuse {

// Returns a descriptor of the file whose write aborts the FUSE connection of `device`, or -1. It stays bound to that
// connection, even if another mount takes its number or its mountpoint.
int open_abort_file(dev_t device);

// A daemon that is killed together with its helper while it invalidates pages cannot exit, and every call on its mount
// blocks. If the previous daemon of `options` is in that state, this aborts its connection. It must precede any access
// to the mountpoint.
Status abort_abandoned_connection(const MountOptions& options, const std::stop_token& stop_token);

}  // namespace sparsefs::fuse
