#pragma once

#include <set>

#include "metadata/inode.h"

namespace sparsefs::metadata {

struct SubtreeFiles {
  std::set<InodeId> ids;            // Of every entry that is no directory.
  std::set<InodeId> directory_ids;  // Includes the top one.
  bool is_complete = true;
};

// Lists the files at any depth below a directory, from its entries alone, and stops after about `max_entry_count` of
// them. The result is not of one instant.
Result<SubtreeFiles> list_subtree_files(etcd::KeyValueStore& etcd, InodeId directory_id, size_t max_entry_count,
                                        const CallContext& context);

}  // namespace sparsefs::metadata
