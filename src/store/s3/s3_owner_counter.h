#pragma once

#include "etcd/key_value_store.h"
#include "store/s3/s3_bucket.h"

// A copy of an etcd member's disk has the ID of the prefix's owner, and knows no later commit. So the owner increments
// a counter in etcd and then stores it in the bucket. An etcd whose counter is below the bucket's has been rolled back
// (journal/bugs/copied-etcd-disk-owns-bucket.md).
// Each value is an object, and the highest one counts, so that a delayed put cannot lower the counter.
namespace sparsefs::store {

// Fails with kConflict if etcd's counter is below the one that the bucket has for `etcd_id`.
Status check_owner_counter(S3Bucket& bucket, etcd::KeyValueStore& etcd, const std::string& etcd_id,
                           const CallContext& context);

// Makes check_owner_counter() fail for every earlier copy of etcd. Call it only after that check has succeeded.
Status increment_owner_counter(S3Bucket& bucket, etcd::KeyValueStore& etcd, const std::string& etcd_id,
                               const CallContext& context);

}  // namespace sparsefs::store
