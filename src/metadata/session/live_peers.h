#pragma once

#include "etcd/key_value_store.h"

namespace sparsefs::metadata {

// Returns a unique start for the session IDs of a process. These sort by `start_time`, so etcd can list the oldest
// hosts without loading all of them.
std::string generate_process_id(Timestamp start_time = get_wall_time());

// Returns the distinct peer addresses of hosts with a recent heartbeat: oldest first, and at most `limit`, which is
// positive. It may leave out hosts that started together with many dead ones. The result depends on wall clocks, so it
// is only a hint. It has no host of format version 4 or below.
Result<std::vector<std::string>> list_live_peers(etcd::KeyValueStore& etcd, size_t limit, const CallContext& context);

}  // namespace sparsefs::metadata
