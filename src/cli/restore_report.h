#pragma once

#include "config/config.h"
#include "maintenance/recovery/metadata_restore.h"

namespace sparsefs::cli {

// Prints what a restore has done, and what is left to the operator. `etcd` holds the restored metadata.
Status print_restore_report(const maintenance::RestoreOutcome& outcome, const config::Config& config,
                            etcd::KeyValueStore& etcd, const CallContext& context);

}  // namespace sparsefs::cli
