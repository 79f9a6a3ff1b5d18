#pragma once

#include "etcd/key_value_store.h"
#include "store/s3/s3_bucket.h"
#include "store/store_maintenance.h"

namespace sparsefs::store {

// Lists the chunk objects in parallel and deletes the selected ones in batches. Objects with other keys stay.
Result<SweepResult> sweep_bucket(S3Bucket& bucket, etcd::KeyValueStore& etcd, const SweepRequest& request,
                                 const CallContext& context);

}  // namespace sparsefs::store
