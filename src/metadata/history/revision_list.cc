#include "metadata/history/revision_list.h"

#include <algorithm>

namespace sparsefs::metadata {
namespace {

std::vector<HistoryEntry>::iterator find_missing_head_position(std::vector<HistoryEntry>& history, InodeId id) {
  const auto first =
      std::ranges::find_if(history, [&](const HistoryEntry& entry) { return entry.was_head || entry.inode_id != id; });
  return first != history.end() && first->inode_id == id ? history.end() : first;
}

}  // namespace

Result<std::vector<HistoryEntry>> list_file_revisions(Namespace& directory_tree, InodeId id,
                                                      const CallContext& context) {
  std::vector<HistoryEntry> history = TRY(directory_tree.list_history(id, context));
  if (find_missing_head_position(history, id) == history.end()) return history;
  const Inode inode = TRY(directory_tree.get_inode(id, context));
  // A head stays in the history once it is committed, so if this read lacks one, `inode` had none either.
  history = TRY(directory_tree.list_history(id, context));
  if (const auto position = find_missing_head_position(history, id); position != history.end()) {
    history.insert(position, {.head = inode.head, .time = inode.mtime, .inode_id = id});
  }
  return history;
}

}  // namespace sparsefs::metadata
