#pragma once

#include "config/config.h"

// Only these functions create a filesystem. A mount or a node cannot tell a new cluster from one that has lost its
// disks.
namespace sparsefs::cli {

// Waits up to meta.connect_timeout until `store_node_count` nodes have joined, unless the store is a bucket. Returns
// false, having changed nothing, if etcd holds a filesystem. Fails with kConflict if the store has the data of a lost
// one. Several processes may call it at once.
Result<bool> create_filesystem(const config::Config& config, uint64_t store_node_count,
                               const std::stop_token& stop_token);

// Does so if `directory` has the file local_cluster::kFormatRequestName, and then removes that.
Status create_requested_filesystem(const config::Config& config, const std::filesystem::path& directory,
                                   const std::stop_token& stop_token);

}  // namespace sparsefs::cli
