#pragma once

#include "etcd/key_value_store.h"
#include "store/anchor/paxos_client.h"

namespace sparsefs::store {

// Returns the anchor on the store nodes. Sends nothing. `parity_count` sizes an anchor that it creates or checks.
std::unique_ptr<Anchor> open_node_anchor(net::HttpClient& http, PlacementMap map, PlacementSource source,
                                         size_t parity_count);

// Keeps the anchor's members in line with the cluster until a stop is requested. Several processes may run it at once.
void run_anchor_maintenance(const std::stop_token& stop_token, net::HttpClient& http, etcd::KeyValueStore& etcd,
                            size_t parity_count, Duration dead_node_timeout);

// Moves the anchor, if there is one, off the nodes that are not active. Fails with kNotEmpty if `name` stays a member.
// With `is_lost`, the caller declares that the node will not vote again.
Status move_anchor_off_node(net::HttpClient& http, etcd::KeyValueStore& etcd, const std::string& name, bool is_lost,
                            const CallContext& context);

}  // namespace sparsefs::store
