#pragma once

#include <map>

#include "metadata/namespace/namespace.h"

namespace sparsefs::vfs {

// Tells which directories are at or below one directory, and reads none twice.
class SubtreeFilter {
 public:
  SubtreeFilter(metadata::Namespace& directory_tree, metadata::InodeId top_id)
      : directory_tree_(directory_tree), results_{{top_id, true}, {metadata::kRootInodeId, false}, {0, false}} {}

  // False for a removed directory.
  Result<bool> contains_directory(metadata::InodeId id, const CallContext& context);

 private:
  metadata::Namespace& directory_tree_;
  std::map<metadata::InodeId, bool> results_;
};

}  // namespace sparsefs::vfs
