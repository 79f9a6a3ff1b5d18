#pragma once

#include "etcd/key_value_store.h"
#include "net/http_client.h"
#include "store/policy/rebuild_reserve.h"

namespace sparsefs::store {

// Sends heartbeats to all store nodes until a stop is requested. Each carries the down list and the node's rebuild
// reserve for `scheme`, which follow from the earlier replies. It reads the placement map from `etcd` in the
// background, and so continues while etcd is unavailable. Several processes may run it at once.
void run_node_monitor(const std::stop_token& stop_token, net::HttpClient& http, etcd::KeyValueStore& etcd,
                      ErasureScheme scheme);

// Tells the monitor of this process which dead nodes and failed disks the last repair pass has rebuilt, so that it
// reserves no space for them. Thread-safe.
void set_rebuilt_nodes(std::vector<NodeIndex> nodes);

}  // namespace sparsefs::store
