#include "store/backup_catalog.h"

#include "store/cluster/node_backup_catalog.h"
#include "store/s3/s3_backup_catalog.h"

namespace sparsefs::store {

Result<std::unique_ptr<BackupCatalog>> open_backup_catalog(const StoreOptions& options, net::HttpClient& http,
                                                           etcd::KeyValueStore& etcd, const CallContext& context) {
  if (options.s3) return open_s3_backup_catalog(*options.s3, etcd, context);
  return create_node_backup_catalog(
      http, etcd, {static_cast<uint8_t>(options.data_fragments), static_cast<uint8_t>(options.parity_fragments)});
}

}  // namespace sparsefs::store
