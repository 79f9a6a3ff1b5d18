#pragma once

#include "etcd/key_value_store.h"
#include "store/s3/s3_options.h"
#include "store/store_maintenance.h"

namespace sparsefs::store {

// Returns a store that keeps each chunk as one object. Checks the credentials, the bucket and its binding to `etcd`.
// With `adopts_prefix`, the cluster moves to this prefix if it is an up-to-date copy (s3_location.h).
Result<std::unique_ptr<StoreBackend>> open_s3_store(const S3Options& options, etcd::KeyValueStore& etcd,
                                                    const CallContext& context, bool adopts_prefix);

// Does not check the binding, which `etcd` may have lost. The store refuses to sweep.
Result<std::unique_ptr<ChunkStore>> open_unbound_s3_store(const S3Options& options, etcd::KeyValueStore& etcd,
                                                          const CallContext& context);

}  // namespace sparsefs::store
