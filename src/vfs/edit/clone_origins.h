#pragma once

#include "vfs/edit/edit_call.h"

// The steps by which `sparsefs clone` makes a file that can be merged. They need no edit.
namespace sparsefs::vfs {

// Whether the open file `source` has exactly the bytes of a retained revision, so that share_origin() can copy it.
Result<bool> can_share_origin(const EditCall& call, KernelInodeKind kind, const Inode& source);

// Does nothing below format version 5, whose mounts would show the attribute.
Status set_origin(const EditCall& call, InodeId clone_id, const metadata::Origin& origin);

// Commits the revision that its origin names to a new file of the caller. That origin must be of the open file
// `source`. Unlike copy_file_range it shares the extent tree too, so a merge visits only the nodes that the clone has
// changed.
Status share_origin(const EditCall& call, KernelInodeKind kind, const Inode& source, InodeId clone_id);

}  // namespace sparsefs::vfs
