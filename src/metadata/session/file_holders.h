#pragma once

#include <map>
#include <set>

#include "metadata/inode.h"

namespace sparsefs::metadata {

struct FileHolder {
  bool is_open = false;              // The host pins a revision of the file.
  std::set<std::string> lock_kinds;  // As in its lock keys.
};

// Returns the hosts that pin or lock inode `id`, or wait for its lock, by name.
Result<std::map<std::string, FileHolder>> list_file_holders(etcd::KeyValueStore& etcd, InodeId id,
                                                            const CallContext& context);

}  // namespace sparsefs::metadata
