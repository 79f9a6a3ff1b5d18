#pragma once

#include "metadata/edit/tree_state.h"

// A snapshot names its directory and the ancestors of that by inode ID, and an edit gives them new ones. These keys
// lead from such an ID to the directories that edits have put, or are about to put, in its place.
namespace sparsefs::metadata {

// Must precede the exchange of `target` for `result`. Also deletes the keys that no snapshot needs any more.
Status record_directory_successors(etcd::KeyValueStore& etcd, const TreeState& target, const TreeState& result,
                                   const CallContext& context);

// The candidates for directory `id` as of `sequence`, or as of now if that is 0. At most one is outside every edit.
Result<std::vector<InodeId>> list_directory_successors(etcd::KeyValueStore& etcd, InodeId id, etcd::Sequence sequence,
                                                       const CallContext& context);

}  // namespace sparsefs::metadata
