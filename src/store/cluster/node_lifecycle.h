#pragma once

// Membership changes by an operator. Each is idempotent; repair passes then move the data.

#include "etcd/etcd_client.h"
#include "store/cluster/fragment.h"

namespace sparsefs::store {

// Stops placing fragments on the node. Fails if fewer than `min_active_count` active nodes would remain.
Status drain_store_node(etcd::KeyValueStore& etcd, const std::string& name, size_t min_active_count,
                        const CallContext& context);

// Fails if the node is active, and its data would take the other nodes into the reserve of the hosts.
Status check_drain_space(net::HttpClient& http, etcd::KeyValueStore& etcd, const std::string& name,
                         ErasureScheme scheme, const CallContext& context);

// Both count the bytes of fragments.
struct RemovalEstimate {
  uint64_t capacity_bytes = 0;  // Of the other reachable nodes, without their rebuild reserve.
  uint64_t used_bytes = 0;      // After the rebuild. An unreachable node counts as an average one.
};

Result<RemovalEstimate> estimate_removal(net::HttpClient& http, etcd::KeyValueStore& etcd, const std::string& name,
                                         ErasureScheme scheme, const CallContext& context);

// Fails if the node is active and reports a chunk that needs every active node, so that its drain could not end.
Status check_drainable_codes(net::HttpClient& http, etcd::KeyValueStore& etcd, const std::string& name,
                             const CallContext& context);

// Returns a draining or removed node to service.
Status activate_store_node(etcd::KeyValueStore& etcd, const std::string& name, const CallContext& context);

// Makes clients forget the node. Unless `is_forced`, fails with kNotEmpty until it is draining and holds no fragment.
// It moves the anchor off the node.
Status remove_store_node(net::HttpClient& http, etcd::KeyValueStore& etcd, const std::string& name, bool is_forced,
                         const CallContext& context);

}  // namespace sparsefs::store
