#pragma once

#include <map>

#include "base/thread_pool.h"
#include "format/compaction.h"
#include "maintenance/maintenance_options.h"
#include "metadata/collection_roots.h"
#include "metadata/namespace.h"

namespace sparsefs::maintenance {

// Compacts the heads of files in the background, a few files at a time. Destruction waits for the running batches,
// which end early once the stop token of `contexts` is set.
class Compactor {
 public:
  Compactor(etcd::KeyValueStore& etcd, metadata::Session& session, store::ChunkStore& store,
            MaintenanceContexts contexts);

  // Queues every file whose head changed since it was last found compact. Call it from one thread.
  Status schedule_changed_files() EXCLUDES(mutex_);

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

  struct FileProgress {
    bool is_scheduled = false;
    std::optional<format::Revision> compact_revision;  // The last head that needed nothing.
    etcd::Sequence last_branch_sequence = 0;           // The newest branch tip that was taken as a source.
    int skipped_pass_count = 0;  // Left after a failure, since an attempt can copy gigabytes for nothing.
  };

  void run_file_task(metadata::InodeId id) EXCLUDES(mutex_);
  // Returns whether the file needs another batch at once.
  Result<bool> compact_file(metadata::InodeId id) EXCLUDES(mutex_);
  // Hosts whose cycles overlap each build on their own last commit, so a file has several branches that take turns as
  // its head. Returns the tip of a branch that is much more fragmented than `head`, each tip at most once.
  Result<std::optional<etcd::Sequence>> select_branch_tip(metadata::InodeId id, const metadata::Head& head)
      EXCLUDES(mutex_);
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
  format::TreeNodeWriter make_writer(format::UploadId upload_id);

  etcd::KeyValueStore& etcd_;
  // Opened before the first file task. Opening it earlier would create the filesystem, which is left to a mount.
  std::unique_ptr<metadata::Namespace> names_;
  metadata::Session& session_;
  store::ChunkStore& store_;
  const MaintenanceContexts contexts_;
  format::ExtentTrees trees_;
  Mutex mutex_;
  std::map<metadata::InodeId, FileProgress> files_ GUARDED_BY(mutex_);
  ThreadPool window_pool_;
  ThreadPool file_pool_;  // Last, so that its tasks end before the other members are destroyed.
};

}  // namespace sparsefs::maintenance
