#pragma once

#include "etcd/key_value_store.h"

namespace sparsefs::metadata {

// Fails with kConflict if etcd holds no filesystem although store nodes report that it once did.
Status check_filesystem_not_lost(etcd::KeyValueStore& etcd, const CallContext& context);

inline constexpr std::string_view kReplacedFilesystemRemedy =
    "If etcd has lost its data, start its members with their disks, or empty them and run `sparsefs metadata restore "
    "--from-store`. To discard a store node's data instead, start it with an empty data directory";

// Also fails if etcd holds a filesystem, and a store node reports that it has the data of an earlier one.
Status check_filesystem_not_replaced(etcd::KeyValueStore& etcd, const CallContext& context);

// A mount calls this before Namespace::open, so that it never creates a filesystem. It includes the checks above.
Status wait_for_filesystem(etcd::KeyValueStore& etcd, const CallContext& context);

// Returns once `node_count` store nodes, and at least one, have joined. A node with the data of a lost filesystem never
// joins, and makes this fail with kConflict.
Status wait_for_store_nodes(etcd::KeyValueStore& etcd, uint64_t node_count, const CallContext& context);

// The check for a running mount. Fails with kConflict only if the store nodes that report another filesystem are at
// least as many as those that have joined this one, so that one old disk does not stop a working cluster.
Status check_filesystem_servable(etcd::KeyValueStore& etcd, const CallContext& context);

// Repeats check_filesystem_servable() until `stop_token` is stopped, and calls `on_change` when it begins or ceases to
// fail with kConflict.
void monitor_filesystem_binding(etcd::KeyValueStore& etcd, const std::function<void(Status)>& on_change,
                                const std::stop_token& stop_token);

}  // namespace sparsefs::metadata
