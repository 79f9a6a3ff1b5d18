#include "vfs/names/replaced_directory.h"

#include <set>

#include "metadata/edit/edit_collection.h"
#include "metadata/edit/edit_names.h"
#include "metadata/edit/lineage.h"

namespace sparsefs::vfs {
namespace {

// Returns the directory as it was last seen, with a link count of 0 if it has been removed.
Result<Inode> read_directory(metadata::Namespace& directory_tree, Clock& clock, InodeTable& inodes, KernelInode& node,
                             const CallContext& context) {
  const InodeState state = inodes.get_state(node);
  const auto now = clock.now();
  if (now - state.fetch_time < metadata::kCollectionMarkDelay / 2) return state.inode;
  const Result<Inode> inode = directory_tree.get_inode(state.inode.id, context);
  inodes.record_fetch(node, has_error_code(inode, ErrorCode::kNotFound) ? std::nullopt : std::optional(TRY(inode)),
                      now);
  return inodes.get_inode(node);
}

}  // namespace

// Of a removed directory only its successor is left. If the edit has dropped it, that of a removed ancestor is.
Status check_directory_not_collected(metadata::Namespace& directory_tree, Clock& clock, InodeTable& inodes,
                                     KernelInodePointer node, const CallContext& context) {
  std::set<InodeId> visited_ids;  // The parents were seen at different times, and may form a cycle.
  while (node) {
    const Inode directory = TRY(read_directory(directory_tree, clock, inodes, *node, context));
    const bool is_removed = directory.link_count == 0 && !metadata::find_reference_directory(directory);
    if (metadata::is_being_collected(directory) ||
        (is_removed && !TRY(metadata::list_present_inodes(directory_tree.get_etcd(), directory, context)).empty())) {
      return make_error(ErrorCode::kStale, "edits have replaced directory {}, which is no longer retained",
                        directory.id);
    }
    if (!is_removed || !visited_ids.insert(directory.id).second) break;
    node = inodes.find_current_node(directory.parent);
  }
  return {};
}

}  // namespace sparsefs::vfs
