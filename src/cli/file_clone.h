#pragma once

#include <stop_token>

#include "base/file.h"

namespace sparsefs::cli {

// Makes the empty file `target` a synced clone of `source`, which was opened at `source_path`. If this host changes
// `source` meanwhile, the clone is of its head.
Status clone_contents(const File& source, const std::filesystem::path& source_path, const File& target,
                      const std::stop_token& stop_token);

}  // namespace sparsefs::cli
