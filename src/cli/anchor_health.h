#pragma once

#include "cli/connection.h"
#include "cli/metadata_health.h"

namespace sparsefs::cli {

// The part of `sparsefs status` that checks the redundancy of the anchor on store nodes, if there is one. Call it after
// the check of the store, whose finding on racks it can correct.
void check_anchor(const config::Config& config, const Connection& connection, const std::stop_token& stop_token,
                  HealthReport& report);

}  // namespace sparsefs::cli
