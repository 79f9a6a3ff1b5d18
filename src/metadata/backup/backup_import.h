#pragma once

#include "metadata/backup/image_roots.h"

// A restore discards no backup. If it has not read the chunk store's list of backups, it writes keys::kBackupImport.
// Until that list has been imported into etcd, nothing is removed from it, and collection deletes no chunk from before
// the restore.
namespace sparsefs::metadata {

etcd::Put make_pending_import_put(etcd::Sequence restored_sequence);
Result<PendingImport> decode_pending_import(const etcd::KeyValue& key);

// If the newest finished automatic backup is newer than `restored_sequence`, returns it as a manual one: maintenance
// would replace it by a copy of the older, restored state. `backups` is sorted by sequence.
std::optional<ImageRoot> convert_newer_automatic_backup(std::span<const ImageRoot> backups,
                                                        etcd::Sequence restored_sequence);

// Adds `stored_backups`, the chunk store's list, to etcd and ends `pending`. Returns false if another process or a
// resent request has ended it.
Result<bool> import_backups(etcd::KeyValueStore& etcd, const PendingImport& pending,
                            std::span<const ImageRoot> stored_backups, const CallContext& context);

}  // namespace sparsefs::metadata
