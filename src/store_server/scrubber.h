#pragma once

#include <stop_token>

#include "store_server/fragment_disk.h"

namespace sparsefs::store_server {

// Reads every fragment about once per `interval`, until a stop is requested. The disk marks the damaged ones, and the
// next repair pass replaces them. A file in `directory` keeps the position, so that a restart continues from there.
void run_scrubber(FragmentDisk& disk, const std::filesystem::path& directory, Duration interval,
                  const std::stop_token& stop_token);

}  // namespace sparsefs::store_server
