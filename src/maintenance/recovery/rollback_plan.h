#pragma once

#include <set>

#include "base/context_factory.h"
#include "metadata/backup/backup.h"
#include "metadata/backup/image_roots.h"
#include "store/chunk_store.h"

namespace sparsefs::maintenance {

// Returns the finished backups among the durable `keys`, oldest first.
Result<std::vector<metadata::ImageRoot>> decode_backup_roots(std::span<const etcd::Put> keys);

struct RollbackPlan {
  std::vector<etcd::Put> keys;                   // The durable keys after the rollback.
  std::vector<etcd::Sequence> newer_backup_ids;  // The last is that of the present state, if that has a filesystem.
  std::set<metadata::InodeId> damaged_files;     // See salvage_keys().
};

// Combines the filesystem of `backup` with what a rollback keeps of the `present` durable keys: the store's membership,
// the backups and the lock revocations. It stores the present filesystem as one more backup, and salvages `backup`
// unless `present` lists it. `sequence_offset` is that of the new restore generation. The log must be sealed.
// New chunks get `upload_id`, which is below that offset and above the range of every earlier sweep.
Result<RollbackPlan> plan_rollback(store::ChunkStore& store, std::vector<etcd::Put> present,
                                   metadata::BackupContents backup, etcd::Sequence sequence_offset,
                                   format::UploadId upload_id, const ContextFactory& contexts);

}  // namespace sparsefs::maintenance
