#pragma once

#include "etcd/key_value_store.h"

namespace sparsefs::metadata {

// Fails with kConflict if etcd holds no filesystem although store nodes report that it once did.
Status check_filesystem_not_lost(etcd::KeyValueStore& etcd, const CallContext& context);

// Gives the etcd cluster a restore generation if it has none. From then on, no running client accepts an empty or a
// foreign etcd cluster in its place. Call it before a filesystem is created or opened. It includes the check above.
Status bind_filesystem(etcd::KeyValueStore& etcd, const CallContext& context);

}  // namespace sparsefs::metadata
