#pragma once

#include "maintenance/backup/backup_catalog.h"
#include "store/cluster/fragment.h"

namespace sparsefs::maintenance {

// Publishing waits for as many nodes as it takes to survive the loss of `scheme.parity_fragments`.
std::unique_ptr<BackupCatalog> create_node_backup_catalog(net::HttpClient& http, etcd::KeyValueStore& etcd,
                                                          store::ErasureScheme scheme);

}  // namespace sparsefs::maintenance
