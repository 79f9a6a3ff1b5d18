#pragma once

#include "maintenance/compaction/head_compactor.h"
#include "maintenance/work_queue.h"

namespace sparsefs::maintenance {

// Claims files from the queue that all maintenance processes share, and runs one batch for each claim. An item's ID is
// the inode, and its argument the branch tip or 0. Destruction waits for the running batches. Thread-safe.
class BatchRunner {
 public:
  BatchRunner(CompactionServices& services, WorkQueue& queue);

  // Starts a batch if the queue has a file and this process has capacity. Makes no request on the calling thread.
  void start_batch() EXCLUDES(mutex_);
  // Returns to the queue the files whose batch failed, or found no space, kDelayPassCount calls ago.
  void count_pass() EXCLUDES(mutex_);

 private:
  struct DelayedItem {
    WorkItem item;
    int pass_count = 0;
  };

  void claim_and_run_batch() EXCLUDES(mutex_);
  void run_batch(WorkItem item, const std::function<void()>& on_applied) EXCLUDES(mutex_);
  void release_item(const WorkItem& item);

  CompactionServices& services_;
  WorkQueue& queue_;
  Mutex mutex_;
  size_t running_count_ GUARDED_BY(mutex_) = 0;
  size_t copying_count_ GUARDED_BY(mutex_) = 0;  // The others only watch the commits to their files.
  std::vector<DelayedItem> delayed_items_ GUARDED_BY(mutex_);
  ThreadPool pool_;  // Last, so that its tasks end before the other members are destroyed.
};

}  // namespace sparsefs::maintenance
