#pragma once

#include "vfs/environment.h"
#include "vfs/inode/inode_table.h"

namespace sparsefs::vfs {

// A process can hold a directory for longer than the tree that an edit has replaced is retained. Call this after a read
// of the entries of `node`, before reporting that one is absent. Fails with kStale if collection may have removed it.
Status check_directory_not_collected(metadata::Namespace& directory_tree, Clock& clock, InodeTable& inodes,
                                     KernelInodePointer node, const CallContext& context);

}  // namespace sparsefs::vfs
