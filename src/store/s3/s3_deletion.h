#pragma once

#include "base/context_factory.h"
#include "etcd/key_value_store.h"
#include "store/s3/s3_bucket.h"

// S3 cannot make a deletion conditional on etcd. So a sweep records each request in etcd before it checks the restore
// generation, and a restore reads the records after it has changed the generation: either the request is not sent, or
// the restore waits for it (journal/bugs/s3-sweep-continues-after-restore.md).
namespace sparsefs::store {

// Returns the outcome of one attempt of S3Bucket::delete_objects() for the mark at `sequence`. Fails, and sends
// nothing, after a metadata restore (kConflict) or if an etcd request exceeds `etcd_timeout`.
Result<Status> delete_unless_restored(S3Bucket& bucket, etcd::KeyValueStore& etcd, etcd::Sequence sequence,
                                      std::vector<std::string>& keys, Duration etcd_timeout,
                                      const CallContext& context);

// Replaces the ID of a backup that the bucket has listed since the loss of etcd, so that no lost deletion affects it.
inline constexpr etcd::Sequence kListedBackupId = 0;

// For an etcd that replaces a lost one: stands for the records that were lost with it. `backup_id` is the
// backup that is being restored, or kListedBackupId.
Status record_unknown_deletions(etcd::KeyValueStore& etcd, etcd::Sequence backup_id, const CallContext& context);

// Returns the unexpired records of record_unknown_deletions().
Result<std::vector<etcd::KeyValue>> list_unknown_deletions(etcd::KeyValueStore& etcd, const CallContext& context);

// Stores `backup_id` in each of `records`, and keeps their expiry times.
Status update_unknown_deletions(etcd::KeyValueStore& etcd, const std::vector<etcd::KeyValue>& records,
                                etcd::Sequence backup_id, const CallContext& context);

// Replaces `backup_id` by kListedBackupId in each record that has it.
Status mark_backup_as_listed(etcd::KeyValueStore& etcd, etcd::Sequence backup_id, const CallContext& context);

// Receives the `backup_id` of record_unknown_deletions(), or nullopt for the record of a sweep.
using DeletionFilter = std::function<Result<bool>(std::optional<etcd::Sequence> backup_id)>;

// Call it after a metadata restore. Returns once each selected deletion has succeeded, or its signature has expired,
// which takes at most 20 minutes.
Status wait_for_pending_deletions(etcd::KeyValueStore& etcd, const DeletionFilter& is_selected,
                                  const ContextFactory& contexts);

}  // namespace sparsefs::store
