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

// A mount calls this before Namespace::open. An empty etcd is either new or has lost its data, and only the chunk store
// can tell which. So this waits until etcd has a filesystem or a chunk store, and includes the checks above.
Status wait_until_mountable(etcd::KeyValueStore& etcd, const CallContext& context);

}  // namespace sparsefs::metadata
