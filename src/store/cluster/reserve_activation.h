#pragma once

#include "etcd/key_value_store.h"
#include "store/policy/rebuild_reserve.h"

// A store that was filled before it had a rebuild reserve would refuse every save with one. So its reserve is postponed
// until it first has space for it (journal/rebuild-reserve.md).
namespace sparsefs::store {

Result<bool> is_reserve_postponed(etcd::KeyValueStore& etcd, const CallContext& context);

// Decides from `spaces`, which must have every node that is up, and records the result. An active reserve stays so.
// Returns whether it is active.
Result<bool> activate_reserve_if_it_fits(etcd::KeyValueStore& etcd, const PlacementMap& map,
                                         const std::map<NodeIndex, NodeSpace>& spaces, ErasureScheme scheme,
                                         const CallContext& context);

}  // namespace sparsefs::store
