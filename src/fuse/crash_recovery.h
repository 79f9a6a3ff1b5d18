#pragma once

// Serves the FUSE connection of a daemon that has crashed. Directories keep their node IDs, so bind mounts and working
// directories go on. So do the files that a mount refers to, unless they were open. Every other file gets a new node,
// and so a new page cache; the old ones and all old handles give errors.

#include "fuse/kernel_session.h"

namespace sparsefs::fuse {

// Fails, and leaves the filesystem unchanged, unless a helper has kept a connection with the identity in `server`.
Result<std::unique_ptr<KernelSession>> resume_crashed_mount(Server& server, const std::filesystem::path& mountpoint);

// Must precede each reply that can make `description` part of a path.
void record_node(Server& server, const vfs::InodeDescription& description);

// Must follow a call that may have renamed or removed `node`, which may be null.
void record_name_change(Server& server, const vfs::KernelInodePointer& node);

// Must follow each FORGET.
void record_forget(Server& server, vfs::KernelInode& node);

// Returns the errno for a request that names a node or a handle that a crash has lost, and otherwise 0. The
// unlock of a whole file is left to its handler, which ends the lost lock.
int check_for_lost_state(const ConnectionState& connection, ByteSpan request);

}  // namespace sparsefs::fuse
