#pragma once

#include "metadata/backup/image_roots.h"
#include "store/store_factory.h"

namespace sparsefs::maintenance {

// What a restore needs to start from the chunk store alone.
struct RecoverySource {
  std::vector<metadata::ImageRoot> backups;  // Finished ones, oldest first.
  std::vector<etcd::Put> store_keys;         // Newer than the same keys in any backup.
  std::unique_ptr<store::ChunkStore> store;  // Can be read while etcd is empty.
  etcd::Sequence sequence = 0;               // The highest that the store is known to have recorded.
  bool is_complete = true;                   // Otherwise the store may have other backups, which an import must add.
};

// The chunk store's own copy of the list of backups, which outlives etcd. From format version 5 the metadata log
// replaces it. Thread-safe.
class BackupCatalog {
 public:
  virtual ~BackupCatalog() = default;

  // Fails if the copy belongs to another etcd cluster, so that publish_backups() would refuse to change it.
  virtual Status check_ownership(const CallContext& /*context*/) { return {}; }

  // Returns once the copy durably lists every finished backup of `backups`, which was read from etcd.
  virtual Status publish_backups(const metadata::ImageRootList& backups, const CallContext& context) = 0;

  // Returns the finished backups that the copy lists, oldest first. Requires a pending import; see
  // metadata/backup/backup_import.h. Fails with kUnavailable if too few store nodes report their lists.
  virtual Result<std::vector<metadata::ImageRoot>> read_backups(const CallContext& context) = 0;

  // Waits up to `node_timeout` for store nodes that have not reported yet. Fails with kNotFound if none has.
  virtual Result<RecoverySource> read_recovery_source(Duration node_timeout, const CallContext& context) = 0;
};

// Sends no request to etcd or to the store.
Result<std::unique_ptr<BackupCatalog>> open_backup_catalog(const store::StoreOptions& options, net::HttpClient& http,
                                                           etcd::KeyValueStore& etcd, const CallContext& context);

}  // namespace sparsefs::maintenance
