#pragma once

#include "etcd/key_value_store.h"

namespace sparsefs::metadata {

// Returns the distinct peer addresses of the hosts with a recent heartbeat: oldest registration first, and at
// most `limit`, which is positive. The result depends on wall clocks, so it is only a hint. It has no host of format
// version 2 or below.
Result<std::vector<std::string>> list_live_peers(etcd::KeyValueStore& etcd, size_t limit, const CallContext& context);

}  // namespace sparsefs::metadata
