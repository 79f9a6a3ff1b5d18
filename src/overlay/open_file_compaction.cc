#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "format/compaction.h"
#include "overlay/open_file.h"

namespace sparsefs::overlay {

std::optional<OpenFile::RebasedTree> OpenFile::try_rebase_on_compaction(WriteEpoch& epoch) {
  // The check costs an etcd transaction, which a short cycle or a fast fsync loop would notice. Those pay for it
  // only once they have undone a compaction, which maintenance then applies again.
  constexpr Duration kMinCheckInterval{500};
  const bool is_due = SteadyClock::now() >= last_compaction_check_time_ + kMinCheckInterval ||
                      services_.session.is_compaction_pending(base_commit_.inode_id);
  if (base_.extent_count < 2 || !is_due) return std::nullopt;
  const metadata::CommitResult base_commit = base_commit_;
  const format::Revision base = base_;
  const format::Revision tree = tree_;
  mutex_.unlock();
  const auto rebased = rebase_on_compaction(base_commit, base, tree, epoch);
  mutex_.lock();
  last_compaction_check_time_ = SteadyClock::now();
  if (!rebased) spdlog::debug("inode {} keeps its base: {}", base_commit.inode_id, rebased.error().message);
  return rebased.value_or(std::nullopt);
}

Result<std::optional<OpenFile::RebasedTree>> OpenFile::rebase_on_compaction(const metadata::CommitResult& base_commit,
                                                                            const format::Revision& base,
                                                                            const format::Revision& tree,
                                                                            WriteEpoch& epoch) {
  static auto& rebase_count = get_counter("compaction_rebases", "Commits that were moved onto a compacted base");
  constexpr Duration kTimeout = std::chrono::seconds(10);
  const CallContext context = make_context(Priority::kCommit).with_timeout(kTimeout);
  const metadata::PinnedInode retained =
      TRY(services_.session.pin_history(base_commit.inode_id, base_commit.sequence, context));
  const format::Revision& compacted = retained.inode.head.revision;
  if (compacted == base) return std::nullopt;
  if (compacted.size != base.size || compacted.data_bytes != base.data_bytes) {
    return make_error(ErrorCode::kCorrupt, "history entry {} is not a compaction of the base", base_commit.sequence);
  }

  const auto edits = TRY(format::list_change_edits(services_.trees, base, tree, context));
  const format::UploadId upload_id = TRY(get_upload_id(epoch));
  const format::TreeNodeWriter writer = [&](const format::VerifiedBlocks& node) {
    return services_.store.put(upload_id, node, context);
  };
  const format::Revision revision =
      TRY(services_.trees.compose(compacted, edits, tree.size, upload_id, writer, context));
  CHECK(revision.data_bytes == tree.data_bytes);
  rebase_count.Increment();
  return RebasedTree{revision, retained.pin};
}

}  // namespace sparsefs::overlay
