#pragma once

#include "workload/measure.h"
#include "workload/options.h"

// Each function reads options.get_path() through one handle, checks every byte that it reads against the file's step
// table, and returns a record of the figures. If options.expected_digest is set, it first waits for that revision.
// Reading begins at options.start_time.
namespace sparsefs::workload {

// Reads the whole file as options.thread_count sequential streams, by pread or from a private mapping.
Result<Json> read_whole_file(const Options& options, bool uses_mmap);
// Reads options.delta_count aligned 4 KiB blocks at uniformly random offsets.
Result<Json> read_random_blocks(const Options& options);

}  // namespace sparsefs::workload
