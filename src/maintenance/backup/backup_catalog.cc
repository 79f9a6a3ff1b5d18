#include "maintenance/backup/backup_catalog.h"

#include "maintenance/backup/node_backup_catalog.h"
#include "maintenance/backup/s3_backup_catalog.h"

namespace sparsefs::maintenance {

Result<std::unique_ptr<BackupCatalog>> open_backup_catalog(const store::StoreOptions& options, net::HttpClient& http,
                                                           etcd::KeyValueStore& etcd, const CallContext& context) {
  if (options.s3) return open_s3_backup_catalog(*options.s3, etcd, context);
  return create_node_backup_catalog(
      http, etcd, {static_cast<uint8_t>(options.data_fragments), static_cast<uint8_t>(options.parity_fragments)});
}

}  // namespace sparsefs::maintenance
