#pragma once

#include <filesystem>

#include "vfs/inode/inode_table.h"

namespace sparsefs::fuse {

// The mount keeps a node until the kernel forgets it, which that does only when the whole machine is short of memory.
// Until `stop_token` is stopped, this asks the kernel to forget the idle ones (journal/idle-inodes.md). `device` is the
// descriptor of the connection. It changes no state of the mount, so a handover need not pause it.
void run_inode_pruner(vfs::InodeTable& inodes, int device, const std::filesystem::path& mountpoint,
                      const std::stop_token& stop_token);

}  // namespace sparsefs::fuse
