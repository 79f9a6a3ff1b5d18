#pragma once

#include <map>

#include "metadata/namespace/namespace.h"

namespace sparsefs::vfs {

// Commits the newest history entry of file `id`, with the `mtime` and `kind` of `request`. Fails with kStale unless
// that entry is a draft whose base is the head.
Status publish_newest_draft(metadata::Namespace& directory_tree, metadata::Session& session, metadata::InodeId id,
                            metadata::CommitRequest request, const CallContext& context);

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
