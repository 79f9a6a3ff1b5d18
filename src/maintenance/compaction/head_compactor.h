#pragma once

#include "maintenance/compaction/compaction_services.h"

namespace sparsefs::maintenance {

// Rewrites the fragmented windows of heads, while hosts keep committing. Thread-safe for different files.
class HeadCompactor {
 public:
  explicit HeadCompactor(CompactionServices& services)
      : services_(services),
        etcd_(services.etcd),
        session_(services.session),
        contexts_(services.contexts),
        trees_(services.trees) {}

  // Runs one batch. `head` is a recent head of the file. `last_branch_sequence` starts as 0, and is kept between calls.
  Result<CompactionOutcome> compact_head(metadata::InodeId id, const metadata::Head& head,
                                         etcd::Sequence& last_branch_sequence);

 private:
  // The rewritten windows of one file. The pin keeps their chunks while they are applied to successive heads.
  struct Batch {
    metadata::InodeId inode_id = 0;
    std::shared_ptr<metadata::UploadPin> pin;
    std::vector<format::RewrittenWindow> windows;
    bool is_from_head = true;
  };

  struct AppliedBatch {
    format::Revision head_revision;
    bool is_inherited = false;  // The head already had the batch, and was not replaced.
  };

  // Leaves out the windows for which the store has no space to spare.
  Result<format::CompactionPlan> plan_batch(const format::Revision& revision, const CallContext& context);
  // Hosts whose cycles overlap each build on their own last commit, so a file has several branches that take turns as
  // its head. Returns the tip of a branch that is much more fragmented than `head`, each tip at most once.
  Result<std::optional<etcd::Sequence>> select_branch_tip(metadata::InodeId id, const metadata::Head& head,
                                                          etcd::Sequence& last_branch_sequence);
  Result<Batch> rewrite_windows(metadata::InodeId id, const format::Revision& revision,
                                const format::CompactionPlan& plan);
  // Applies `batch` to the head, and again to each later head that a host committed without it.
  Status publish_batch(const Batch& batch);
  // Applies `batch` to the current head. Fails with kConflict if it gave up on a head that kept changing.
  Result<AppliedBatch> apply_batch(const Batch& batch);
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
