#pragma once

#include <map>

#include "metadata/history/unsynced_writes.h"
#include "metadata/namespace/namespace.h"
#include "metadata/namespace/subtree_files.h"

namespace sparsefs::vfs {

// Tells which files are below one directory. It reads nothing until it is asked, and nothing twice.
class SubtreeFilter {
 public:
  SubtreeFilter(metadata::Namespace& directory_tree, metadata::InodeId top_id)
      : directory_tree_(directory_tree),
        top_id_(top_id),
        results_{{top_id, true}, {metadata::kRootInodeId, false}, {0, false}} {}

  // `directory_id` is one that the file has been in. It counts only if the subtree is too large to list.
  Result<bool> contains_file(metadata::InodeId id, metadata::InodeId directory_id, const CallContext& context);
  Result<std::vector<metadata::UnsyncedWrite>> list_unsynced_writes(const CallContext& context);

 private:
  Result<const metadata::SubtreeFiles*> list_files(const CallContext& context);
  // False for a removed directory.
  Result<bool> contains_directory(metadata::InodeId id, const CallContext& context);

  metadata::Namespace& directory_tree_;
  const metadata::InodeId top_id_;
  std::optional<metadata::SubtreeFiles> files_;
  std::map<metadata::InodeId, bool> results_;
};

}  // namespace sparsefs::vfs
