#pragma once

#include <functional>

#include "maintenance/backup/backup_catalog.h"
#include "maintenance/maintenance_options.h"

namespace sparsefs::maintenance {

class MetadataLog;

// Runs collection, fencing, repair, compaction and backups until a stop is requested. A failed pass is logged and
// repeated. It keeps no state of its own, so any number of processes may run it, and may be paused or killed at any
// point.
Status run_maintenance(const MaintenanceOptions& options, store::StoreBackend& store, BackupCatalog& catalog,
                       etcd::KeyValueStore& etcd, MetadataLog& log, const std::function<void()>& on_ready,
                       const std::stop_token& stop_token);

}  // namespace sparsefs::maintenance
