#pragma once

#include "etcd/key_value_store.h"

namespace sparsefs::metadata {

// Deletes old request slots, and reader keys whose pin is gone. Each request has the whole timeout of `context`.
Status prune_abandoned_keys(etcd::KeyValueStore& etcd, const CallContext& context);

}  // namespace sparsefs::metadata
