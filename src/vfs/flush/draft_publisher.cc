#include "vfs/flush/draft_publisher.h"

#include "base/hash.h"

namespace sparsefs::vfs {

Status publish_newest_draft(metadata::Namespace& directory_tree, metadata::Session& session, metadata::InodeId id,
                            metadata::CommitRequest request, const CallContext& context) {
  const metadata::PinnedInode base = TRY(session.pin_head(id, {}, context));
  const std::vector<metadata::HistoryEntry> history = TRY(directory_tree.list_history(id, context));
  if (history.empty() || history.front().was_head || history.front().base_sequence != base.inode.head.sequence) {
    return make_error(ErrorCode::kStale, "inode {} has no draft of its head, commit {}", id, base.inode.head.sequence);
  }
  const metadata::PinnedInode draft = TRY(session.pin_history(id, history.front().head.sequence, context));
  request.commit_id = generate_random_id();
  request.base_pin = base.pin;
  request.revision = draft.inode.head.revision;
  request.source_pins = {draft.pin};
  request.author = history.front().author;
  request.conflict = metadata::ConflictPolicy::kRefuse;
  TRY(session.commit(request, context));
  return {};
}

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
