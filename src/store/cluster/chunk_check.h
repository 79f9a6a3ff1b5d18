#pragma once

// Asks store nodes which fragments they hold, and whether those are intact.

#include "store/cluster/request_group.h"
#include "store/policy/repair_plan.h"

namespace sparsefs::store {

struct LocatedFragments {
  std::vector<FragmentHolder> holders;  // The fragments of every scheme, sorted by sort_holders().
  std::string errors;                   // "; " and the error, for each node that did not answer.
};

// Asks each of `nodes` which fragments of `chunk` it holds.
LocatedFragments locate_fragments(NodeClient& client, const std::shared_ptr<const PlacementMap>& map,
                                  const format::ChunkRef& chunk, std::span<const NodeIndex> nodes,
                                  const CallContext& context);

// Has each of `nodes` read back its fragments of `chunk`. Succeeds if every fragment of a scheme with at least
// `parity_count` parity fragments is intact on a node of its own, and the chunk does not depend on one rack. Otherwise
// returns a description of what is wrong.
std::expected<void, std::string> check_redundancy(NodeClient& client, const std::shared_ptr<const PlacementMap>& map,
                                                  const format::ChunkRef& chunk, size_t parity_count,
                                                  std::span<const NodeIndex> nodes, const CallContext& context);

}  // namespace sparsefs::store
