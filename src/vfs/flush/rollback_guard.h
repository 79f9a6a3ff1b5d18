#pragma once

#include "vfs/environment.h"
#include "vfs/inode/handle.h"

namespace sparsefs::vfs {

// Precedes an fsync. Gives kIo, once, if a rollback has undone this host's commit to `inode` and the changes of
// `handle`'s file do not replace all its bytes. Makes a request only if the head is older than the last restore.
Status check_rollback_mark(const Environment& environment, const Inode& inode, FileHandle& handle,
                           const Caller& caller);

}  // namespace sparsefs::vfs
