#pragma once

#include "local_cluster/state.h"

namespace sparsefs::local_cluster {

// An absent count is the default for a new cluster, and the current count for an existing one.
struct ClusterShape {
  std::optional<uint64_t> meta_count;
  std::optional<uint64_t> store_count;
  std::optional<uint64_t> mount_count;
  std::optional<uint64_t> maintenance_count;
};

// Creates the CA, config file and state of a local cluster, or grows the existing one to `shape`. `overrides` go into
// the config file. Starts nothing, and changes nothing if an argument is invalid.
Status prepare_local_cluster(const std::filesystem::path& directory, const ClusterShape& shape,
                             const std::vector<std::string>& overrides);

// Appends a node with the lowest unused index and with ports of its own.
Result<ClusterProcess*> add_local_node(ClusterState& state, Role role);

// Checks `overrides` and makes them part of the node's own settings.
Status add_node_overrides(const std::filesystem::path& directory, ClusterProcess& node,
                          const std::vector<std::string>& overrides);

}  // namespace sparsefs::local_cluster
