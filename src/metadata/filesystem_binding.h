#pragma once

#include "etcd/key_value_store.h"

namespace sparsefs::metadata {

// Fails with kConflict if etcd holds no filesystem although store nodes report that it once did.
Status check_filesystem_not_lost(etcd::KeyValueStore& etcd, const CallContext& context);

}  // namespace sparsefs::metadata
