#pragma once

#include "etcd/key_value_store.h"
#include "store/s3/s3_bucket.h"

// A bucket prefix and an etcd cluster are bound to each other by a marker that both hold. Without it, a collector with
// an empty or foreign etcd would delete every chunk, and a mount with a mistyped prefix would commit unreadable data.
namespace sparsefs::store {

// Returns the marker in etcd, or nullopt if the cluster is not bound to a prefix.
Result<std::optional<std::string>> read_s3_binding(etcd::KeyValueStore& etcd, const CallContext& context);

// Binds an unused prefix to an unbound cluster, or checks their binding, and returns the marker. Concurrent and
// interrupted calls are safe. `location` names the prefix. A mismatch is kConflict.
Result<std::string> bind_s3_prefix(S3Bucket& bucket, const std::string& location, etcd::KeyValueStore& etcd,
                                   const CallContext& context);

// Fails with kConflict unless both etcd and the prefix still hold `marker`, and the prefix is not owned by another
// etcd cluster: a backup copies the marker, and the collector of the copy knows no later commit. It also fails for an
// outdated copy of the owner's disk, and increments the counter of s3_owner_counter.h. From format version 5
// it checks only the marker, because the metadata log decides which etcd cluster may delete.
Status check_s3_binding(S3Bucket& bucket, etcd::KeyValueStore& etcd, const std::string& marker,
                        const CallContext& context);

// Reports the failure of an increment, which check_s3_binding() tolerates. Call it only after that check has succeeded.
Status increment_s3_owner_counter(S3Bucket& bucket, etcd::KeyValueStore& etcd, const CallContext& context);

// Returns the marker in the prefix. Fails with kNotFound if it has none.
Result<std::string> read_prefix_marker(S3Bucket& bucket, const std::string& location, const CallContext& context);

// Makes this etcd cluster the owner of the prefix that it is bound to. Only an operator knows that the previous owner
// is gone.
Status claim_s3_prefix(S3Bucket& bucket, const std::string& location, etcd::KeyValueStore& etcd,
                       const CallContext& context);

}  // namespace sparsefs::store
