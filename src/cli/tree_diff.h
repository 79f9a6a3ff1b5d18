#pragma once

#include <filesystem>
#include <stop_token>
#include <vector>

#include "base/result.h"

namespace sparsefs::cli {

struct TreeChange {
  std::filesystem::path path;  // Relative to the trees.
  std::string_view kind;       // "added", "removed", "modified" or "attributes".
};

// Lists what changed from one directory tree on sparsefs to another. A directory that only one has is one change.
// With `may_be_removed`, a missing `to` is no error, and lists "." and the entries of `from` as removed.
Result<std::vector<TreeChange>> compare_trees(const std::filesystem::path& from, const std::filesystem::path& to,
                                              bool may_be_removed, const std::stop_token& stop_token);

}  // namespace sparsefs::cli
