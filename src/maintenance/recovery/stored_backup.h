#pragma once

#include "maintenance/recovery/metadata_restore.h"

// The steps that restores with and without the metadata log share.
namespace sparsefs::maintenance {

// Reads backup `id` of `backups`, or the newest one, from the chunk store.
Result<metadata::BackupContents> read_stored_backup(store::ChunkStore& store,
                                                    const std::vector<metadata::ImageRoot>& backups,
                                                    std::optional<etcd::Sequence> id, const ContextFactory& contexts);

// For a restore into an etcd cluster to which no store node reports, as in a test of `backup`. Replaces its placement
// map by that of the running nodes, because chunks may have moved since.
Status adopt_placement_map(net::HttpClient& http, etcd::KeyValueStore& etcd, metadata::BackupContents& backup,
                           const CallContext& context);

// Call it after a restore, whose keys may name the prefix from before a move. After a failure, the first writable mount
// or `claim-bucket` records the present one.
void adopt_s3_prefix(const RestoreEnvironment& environment);

}  // namespace sparsefs::maintenance
