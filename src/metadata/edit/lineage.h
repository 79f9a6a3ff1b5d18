#pragma once

#include <vector>

#include "metadata/inode.h"

// Each edit of a directory gives the files and directories in it new inodes. Those that stand for one another form a
// lineage, which has the ID of the first. A key leads from that ID to each of the later inodes, and goes with it.
namespace sparsefs::metadata {

InodeId get_lineage_id(const Inode& inode);
void set_lineage_id(Inode& inode, InodeId lineage_id);
void clear_lineage_id(Inode& inode);
// Returns nothing for the first inode of a lineage.
std::optional<std::string> format_lineage_key(const Inode& inode);

// Returns the inodes of the lineage of `inode`, and `inode` itself, unless they were removed or an edit has replaced
// them. There can be several, because an unpublished result counts too.
Result<std::vector<Inode>> list_present_inodes(etcd::KeyValueStore& etcd, const Inode& inode,
                                               const CallContext& context);

}  // namespace sparsefs::metadata
