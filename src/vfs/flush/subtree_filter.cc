#include "vfs/flush/subtree_filter.h"

namespace sparsefs::vfs {

Result<bool> SubtreeFilter::contains_directory(metadata::InodeId id, const CallContext& context) {
  std::vector<metadata::InodeId> visited_ids;
  while (!results_.contains(id)) {
    visited_ids.push_back(id);
    const Result<metadata::Inode> directory = directory_tree_.get_inode(id, context);
    id = has_error_code(directory, ErrorCode::kNotFound) ? 0 : TRY(directory).parent;
  }
  for (const metadata::InodeId visited_id : visited_ids) results_[visited_id] = results_[id];
  return results_[id];
}

}  // namespace sparsefs::vfs
