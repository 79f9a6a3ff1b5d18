#pragma once

#include "base/context_factory.h"
#include "store/store_maintenance.h"

namespace sparsefs::maintenance {

// Runs one repair pass, and records its metrics.
Result<store::RepairResult> run_repair_pass(store::StoreMaintenance& store, const store::RepairOptions& options,
                                            const ContextFactory& contexts);

}  // namespace sparsefs::maintenance
