#pragma once

#include <filesystem>

#include "etcd/etcd_client.h"

namespace sparsefs::metadata {

struct BackupSummary {
  etcd::Sequence sequence = 0;  // The backup is the metadata as of this sequence.
  uint64_t key_count = 0;
};

// Writes the names, attributes, heads, histories and store membership to `path`, atomically. Hosts and pins are left
// out.
Result<BackupSummary> write_backup(etcd::KeyValueStore& etcd, const std::filesystem::path& path,
                                   const CallContext& context);

// Replaces all metadata by the backup at `path`, which fences every host, and starts a new epoch. Clients wait until it
// is complete; after a failure, run it again. Fails with kExists if the cluster holds a filesystem, unless `overwrite`.
Result<BackupSummary> restore_backup(net::HttpClient& http, etcd::EtcdOptions options,
                                     const std::filesystem::path& path, bool overwrite, const CallContext& context);

}  // namespace sparsefs::metadata
