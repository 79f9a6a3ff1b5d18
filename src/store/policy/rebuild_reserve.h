#pragma once

#include <map>

#include "store/cluster/fragment.h"
#include "store/policy/placement.h"

// Hosts may not use the space that the rebuild of lost nodes would need (journal/rebuild-reserve.md).
namespace sparsefs::store {

struct NodeSpace {
  uint64_t capacity_bytes = 0;
  uint64_t free_bytes = 0;  // With the reserve.
};

// Returns how many of the active nodes the reserve can replace: m, or fewer if k+m nodes would not remain.
// `drained_lost_count` lost nodes are draining, and count as active because the reserve was kept for them.
size_t count_replaceable_nodes(const PlacementMap& map, ErasureScheme scheme, size_t drained_lost_count = 0);

// Whether the spread over racks survives the loss of a node in `rack` only if the others there take its data.
bool must_rebuild_in_rack(const PlacementMap& map, const std::string& rack, ErasureScheme scheme);

// Whether the nodes in `spaces` could hold the whole reserve and leave the hosts an eighth of their capacity.
bool has_space_for_reserve(const PlacementMap& map, const std::map<NodeIndex, NodeSpace>& spaces, ErasureScheme scheme);

// Returns the reserved bytes of each active node in `spaces`. Together they equal the capacity of the largest nodes
// that may still be lost; an active node that is not in `spaces` counts as lost already, and adds only
// its part of `pending_bytes`, the data that is not rebuilt yet. Each node reserves the same
// share of its free space, so all of them refuse the hosts at the same time, however uneven they are filled.
std::map<NodeIndex, uint64_t> compute_rebuild_reserves(const PlacementMap& map,
                                                       const std::map<NodeIndex, NodeSpace>& spaces,
                                                       ErasureScheme scheme, uint64_t pending_bytes = 0);

}  // namespace sparsefs::store
