#pragma once

#include <map>
#include <set>

#include "etcd/key_value_store.h"
#include "metadata/inode.h"

namespace sparsefs::metadata {

// Returns one path from the root, such as "/a/b", for each of `ids` that has a name. Reads every directory entry,
// and each request has the whole timeout of `context`.
Result<std::map<InodeId, std::string>> find_inode_paths(etcd::KeyValueStore& etcd, const std::set<InodeId>& ids,
                                                        const CallContext& context);

}  // namespace sparsefs::metadata
