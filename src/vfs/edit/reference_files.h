#pragma once

#include "vfs/environment.h"
#include "vfs/inode/kernel_inode.h"

namespace sparsefs::vfs {

// For a writable open. If `file` is in a working copy, lets its uploads reuse the chunks of the originals in its
// directory. Its own base lacks them if it is a temporary file, or has been truncated and committed. Does no I/O.
void add_reference_files(const Services& services, const Inode& file, const std::string& name);

}  // namespace sparsefs::vfs
