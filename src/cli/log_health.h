#pragma once

#include "cli/connection.h"
#include "cli/metadata_health.h"

namespace sparsefs::cli {

// Fails with kNotFound if the cluster has no log yet.
Result<maintenance::LogState> read_log(const Connection& connection, const CallContext& context);

// The part of `sparsefs status` that describes the metadata log. It changes nothing.
Status check_metadata_log(const Connection& connection, const CallContext& context, HealthReport& report);

}  // namespace sparsefs::cli
