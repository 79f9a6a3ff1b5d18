#pragma once

#include "base/result.h"
#include "workload/options.h"

// Each function prints its figures to stdout.
namespace sparsefs::workload {

// One host (single_host.cc). Creates the file unless it exists, runs options.workload on it, and verifies it.
Status run_write_workload(const Options& options);
Status run_read_workload(const Options& options);

// Many hosts that share only the filesystem (fleet.cc). Each host has one cold file, and all share the hot files. A
// host needs a mount of its own, because handles on one mount share their writes.
Status create_fleet_files(const Options& options);
Status run_fleet_cycles(const Options& options);
// Verifies the next host's cold file and this host's share of the hot files.
Status verify_fleet_files(const Options& options);
// Polls the next host's cold file, and prints the time at which each revision became visible.
Status watch_fleet_file(const Options& options);

}  // namespace sparsefs::workload
