#pragma once

#include "etcd/key_value_store.h"

namespace sparsefs::metadata {

// From format version 5, rewrites the records that an earlier version has stored without a checksum. Once that is
// complete, a call makes one read. Each request has the whole timeout of `context`.
Status add_missing_checksums(etcd::KeyValueStore& etcd, const CallContext& context);

}  // namespace sparsefs::metadata
