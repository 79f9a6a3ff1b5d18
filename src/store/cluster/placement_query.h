#pragma once

#include "net/http_client.h"
#include "store/cluster/membership.h"

namespace sparsefs::store {

// Returns the newest placement map that a serving node of `map` uses, or `map` if none answers with a newer one.
PlacementMap query_newest_placement_map(net::HttpClient& http, etcd::KeyValueStore& etcd, PlacementMap map,
                                        const CallContext& context);

// Fails with kConflict if a store node uses a newer placement map than `etcd` has, which is then not the node's etcd.
Status check_placement_map_is_current(net::HttpClient& http, etcd::KeyValueStore& etcd, const CallContext& context);

}  // namespace sparsefs::store
