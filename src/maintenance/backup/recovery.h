#pragma once

#include "base/context_factory.h"
#include "maintenance/backup/backup_catalog.h"
#include "metadata/backup/backup.h"

// Assembles the keys that metadata::restore_contents() writes.
namespace sparsefs::maintenance {

// Reads backup `id`, or the newest one, from the chunk store.
Result<metadata::BackupContents> read_stored_backup(const RecoverySource& source, std::optional<etcd::Sequence> id,
                                                    const ContextFactory& contexts);

// Adds the chunk store's list of backups and its membership to `backup`, unless that is of another store.
Status add_store_state(const RecoverySource& source, metadata::BackupContents& backup);

// For a restore into an etcd cluster to which no store node reports, as in a test of `backup`. Replaces its placement
// map by that of the running nodes, because chunks may have moved since.
Status adopt_placement_map(net::HttpClient& http, etcd::KeyValueStore& etcd, metadata::BackupContents& backup,
                           const CallContext& context);

}  // namespace sparsefs::maintenance
