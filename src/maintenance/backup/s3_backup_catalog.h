#pragma once

#include "maintenance/backup/backup_catalog.h"

namespace sparsefs::maintenance {

// Keeps one object per backup, so that concurrent publishers cannot hide each other's backups.
Result<std::unique_ptr<BackupCatalog>> open_s3_backup_catalog(const store::S3Options& options,
                                                              etcd::KeyValueStore& etcd, const CallContext& context);

}  // namespace sparsefs::maintenance
