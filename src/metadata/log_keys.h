#pragma once

#include "etcd/key_value_store.h"

// The etcd keys of the metadata log, apart from its records (etcd/log_record.h). None of them is durable.
namespace sparsefs::metadata {
namespace keys {

// In decimal, a sequence up to which the log has every record.
inline constexpr const char* kLogConfirmedSequence = "sparsefs-log-confirmed";
// A message. Present while this etcd lacks updates that the log has confirmed.
inline constexpr const char* kLogRefusal = "sparsefs-log-refusal";
// The result of the last comparison of etcd with the log.
inline constexpr const char* kLogComparison = "sparsefs-log-comparison";
// Empty. The chunk store is ready for the anchor.
inline constexpr const char* kAnchorPrepared = "sparsefs-log-prepared";

}  // namespace keys

// Returns once the log has every update that etcd had applied before the call, and gives a sequence up to which it
// has. Before format version 5 it makes no request, and gives 0.
Result<etcd::Sequence> confirm_updates(etcd::KeyValueStore& etcd, const CallContext& context);

// Call it after the chunk store has shown a log. Refuses an etcd that is below format version 5, which has therefore
// started from a disk from before the log, and would confirm commits without it.
Status refuse_etcd_without_log(etcd::KeyValueStore& etcd, const CallContext& context);

// Fails with kConflict if a log writer has found that etcd lacks confirmed updates.
Status check_no_log_refusal(etcd::KeyValueStore& etcd, const CallContext& context);

}  // namespace sparsefs::metadata
