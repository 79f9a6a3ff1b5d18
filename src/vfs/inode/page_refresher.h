#pragma once

#include "vfs/environment.h"
#include "vfs/inode/inode_table.h"

namespace sparsefs::vfs {

// Returns the pages that differ between `previous`, a revision of the inode `previous_id`, and that of the open
// `inode`, and all beyond the smaller size. Returns nothing if that takes longer than reading `cached_bytes` again
// would, or fails.
std::optional<std::vector<ByteRange>> find_changed_pages(const Environment& environment, const Inode& inode,
                                                         InodeId previous_id, metadata::Head previous,
                                                         uint64_t cached_bytes, const CallContext& context);

// For an open that has moved `node` to another revision: drops the pages that may differ (journal/changed-pages.md).
void drop_outdated_pages(const Environment& environment, InodeTable& inodes, KernelInode& node,
                         const CallContext& context);

}  // namespace sparsefs::vfs
