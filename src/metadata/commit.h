#pragma once

#include "metadata/pin_registry.h"

namespace sparsefs::metadata {

// Implements Session::commit for pins of `registry`.
Result<CommitResult> apply_commit(etcd::KeyValueStore& etcd, PinRegistry& registry, const HostInfo& host,
                                  const CommitRequest& request, const CallContext& context);

}  // namespace sparsefs::metadata
