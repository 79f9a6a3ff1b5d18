#pragma once

#include "vfs/environment.h"
#include "vfs/inode/inode_table.h"

namespace sparsefs::vfs {

// Whether an open by the barrier helper would break a lease of F_SETLEASE, and so send SIGIO to its holder.
bool has_lease(const Environment& environment, InodeTable& inodes, KernelInode& node);
// Returns once every completed store to a shared mapping of `range` has reached the mount, also one that the kernel's
// writeback before an FSYNC, a FLUSH or a direct read has missed (journal/bugs/mapping-store-is-missed.md). The caller
// must hold no lock of this module. `holds_inode_lock` refers to the kernel's lock of the current cache generation.
Status write_back_missed_stores(const Environment& environment, InodeTable& inodes, KernelInode& node, ByteRange range,
                                bool holds_inode_lock, const std::stop_token& stop_token);
// Returns the result of `read_file`, which reads `range` of a file of `size` bytes, with every completed store. The
// writeback above affects the whole file, so this needs it only if a cached page differs from that result.
Result<Buffer> read_with_missed_stores(const Environment& environment, InodeTable& inodes, KernelInode& node,
                                       ByteRange range, uint64_t size, const std::function<Result<Buffer>()>& read_file,
                                       const std::stop_token& stop_token);

}  // namespace sparsefs::vfs
