#pragma once

#include "maintenance/maintenance_options.h"

namespace sparsefs::maintenance {

// Runs one repair pass, and records its metrics.
Status run_repair_pass(store::StoreMaintenance& store, const store::RepairOptions& options,
                       const MaintenanceContexts& contexts);

}  // namespace sparsefs::maintenance
