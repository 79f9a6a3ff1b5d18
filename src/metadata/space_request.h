#pragma once

#include "etcd/key_value_store.h"

// A host whose put found the store full asks maintenance to collect now, and to release what the automatic backup
// retains. All hosts share one key, keys::kSpaceRequest: empty while it waits, and deleted when the collection ends.
namespace sparsefs::metadata {

// Returns true once a collection has ended that began after this call. Returns false if no maintenance process accepts
// the request within `acceptance_timeout`, or if `context` expires.
Result<bool> request_space(etcd::KeyValueStore& etcd, Duration acceptance_timeout, const CallContext& context);

// Returns the sequence to pass to finish_space_request(), if a host is waiting.
Result<std::optional<etcd::Sequence>> accept_space_request(etcd::KeyValueStore& etcd, const CallContext& context);
Status finish_space_request(etcd::KeyValueStore& etcd, etcd::Sequence acceptance, const CallContext& context);

}  // namespace sparsefs::metadata
