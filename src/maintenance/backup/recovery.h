#pragma once

#include "base/context_factory.h"
#include "metadata/backup/backup.h"
#include "store/backup_catalog.h"

// Assembles the keys that metadata::restore_contents() writes.
namespace sparsefs::maintenance {

// Reads backup `id`, or the newest one, from the chunk store.
Result<metadata::BackupContents> read_stored_backup(const store::RecoverySource& source,
                                                    std::optional<etcd::Sequence> id, const ContextFactory& contexts);

// Adds the chunk store's list of backups and its membership to `backup`, unless that is of another store.
Status add_store_state(const store::RecoverySource& source, metadata::BackupContents& backup);

}  // namespace sparsefs::maintenance
