#pragma once

#include "etcd/key_value_store.h"

namespace sparsefs::metadata {

// A request slot that this many etcd updates have passed is taken to be of a dead process. If it is not, its owner
// makes a new one.
inline constexpr etcd::Sequence kMaxRequestSlotAge = 1000000;

// Deletes old request slots, and reader keys whose pin is gone. Each request has the whole timeout of `context`.
Status prune_abandoned_keys(etcd::KeyValueStore& etcd, const CallContext& context);

}  // namespace sparsefs::metadata
