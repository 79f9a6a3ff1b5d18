#pragma once

#include "maintenance/compaction/compaction_services.h"

namespace sparsefs::maintenance {

struct HeadExamination {
  uint64_t backlog_bytes = 0;     // What compaction should copy.
  etcd::Sequence branch_tip = 0;  // If not 0, a revision to compact in place of the head.
  bool is_outdated = false;       // The head was replaced and collected meanwhile.

  bool needs_batch() const { return backlog_bytes > 0 || branch_tip != 0; }
};

struct BatchResult {
  uint64_t remaining_bytes = 0;
  bool is_deferred = false;  // The store has no space to spare.
};

// Compacts heads, while hosts keep committing. Thread-safe for different files.
class HeadCompactor {
 public:
  explicit HeadCompactor(CompactionServices& services)
      : services_(services),
        etcd_(services.etcd),
        session_(services.session),
        contexts_(services.contexts),
        trees_(services.trees) {}

  // `head` is a recent head of the file. `last_branch_sequence` starts as 0, and is kept between calls. Pins nothing.
  Result<HeadExamination> examine_head(metadata::InodeId id, const metadata::Head& head,
                                       etcd::Sequence& last_branch_sequence);
  // Plans a batch from the current head, or from `branch_tip`, and publishes it. From the first call of `on_applied`
  // it mostly waits for commits that lack the batch. Another process may run a batch for the file at the same time.
  Result<BatchResult> run_batch(
      metadata::InodeId id, etcd::Sequence branch_tip, const std::function<void()>& on_applied = [] {});

 private:
  // The copies for one file. The pin keeps their chunks while they are applied to successive heads.
  struct Batch {
    metadata::InodeId inode_id = 0;
    std::shared_ptr<metadata::UploadPin> pin;
    std::vector<format::RewrittenWindow> windows;
    std::vector<format::MovedExtent> moved_extents;  // In offset order.
    bool is_from_head = true;
  };

  struct AppliedBatch {
    format::Revision head_revision;
    bool is_inherited = false;  // The head already had the batch, and was not replaced.
  };

  Result<BatchResult> run_pinned_batch(metadata::InodeId id, metadata::PinnedInode source, bool is_from_head,
                                       const std::function<void()>& on_applied);
  // Leaves out the copies for which the store has no space to spare.
  Result<format::CompactionPlan> plan_batch(const format::Revision& revision);
  // Hosts whose cycles overlap each build on their own last commit, so a file has several branches that take turns as
  // its head. Returns the tip of a branch that is much more fragmented than `head`, each tip at most once.
  Result<std::optional<etcd::Sequence>> select_branch_tip(metadata::InodeId id, const metadata::Head& head,
                                                          etcd::Sequence& last_branch_sequence);
  Result<Batch> copy_batch(metadata::InodeId id, const format::Revision& revision, const format::CompactionPlan& plan);
  // Applies `batch` to the head, and again to each later head that a host committed without it.
  Status publish_batch(const Batch& batch, const std::function<void()>& on_applied);
  // Applies `batch` to the current head. Fails with kConflict if it gave up on a head that kept changing.
  Result<AppliedBatch> apply_batch(const Batch& batch);
  // A merged window has no origins, so it would differ entirely from that of an older revision. This applies the
  // windows to the newest revisions that the head descends from, whose differences are then their writes again.
  Status apply_windows_to_ancestors(const Batch& batch);
  // Replaces the head `source` by `replacement`. If hosts have committed since, it adds their changes to `replacement`
  // and replaces their head. Returns the new head's revision.
  Result<format::Revision> replace_moving_head(const Batch& batch, metadata::PinnedInode source,
                                               format::Revision replacement);

  CompactionServices& services_;
  etcd::KeyValueStore& etcd_;
  metadata::Session& session_;
  const ContextFactory& contexts_;
  format::ExtentTrees& trees_;
};

}  // namespace sparsefs::maintenance
