#pragma once

// The client's half of the requests that go to every node. The nodes do the work.

#include "store/cluster/request_group.h"

namespace sparsefs::store {

// Bounds the replies to one listing on all nodes.
inline constexpr uint64_t kFragmentsPerListing = 100'000;

// Returns one report per serving node, in the order of list_serving_nodes().
std::vector<NodeReport> query_node_statuses(NodeClient& client, const std::shared_ptr<const PlacementMap>& map,
                                            const CallContext& context);

void add_repair_result(RepairResult& total, const RepairResult& part);

}  // namespace sparsefs::store
