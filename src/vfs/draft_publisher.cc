#include "vfs/draft_publisher.h"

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
  request.conflict = metadata::ConflictPolicy::kRefuse;
  TRY(session.commit(request, context));
  return {};
}

}  // namespace sparsefs::vfs
