#pragma once

#include "etcd/key_value_store.h"
#include "store/s3/s3_bucket.h"

// A prefix that the cluster has left keeps a valid metadata log. Once etcd is lost, only this object tells a recovery
// that the log is outdated.
namespace sparsefs::store {

// A notice concerns only the log of its restore generation. An etcd cluster that was recovered from a copy of the
// prefix has another one, and may be a test beside the cluster that still uses the original.
std::string format_move_notice_key(const std::string& generation_id);

// It has no effect once the log in the same prefix has reached `sequence`, as after a cancelled move or a move back.
struct MoveNotice {
  std::string destination;
  etcd::Sequence sequence = 0;
};

// Only logs a failure, since the prefix may be read-only or gone.
void write_move_notice(S3Bucket& bucket, etcd::KeyValueStore& etcd, const MoveNotice& notice,
                       const CallContext& context);
Result<std::optional<MoveNotice>> read_move_notice(S3Bucket& bucket, const std::string& generation_id,
                                                   const CallContext& context);

}  // namespace sparsefs::store
