#pragma once

#include "base/metrics.h"
#include "base/thread_pool.h"
#include "vfs/environment.h"

namespace sparsefs::vfs {

// Saves discarded changes as drafts in the background. Best effort: one attempt each, within draft_timeout, and for at
// most max_pending_draft_count at a time. Thread-safe.
class DraftSaver {
 public:
  explicit DraftSaver(const Environment& environment);

  // `file_description` names the file in the log.
  void save_draft(std::unique_ptr<overlay::DiscardedChanges> changes, std::string file_description) EXCLUDES(mutex_);
  void wait_until_idle(Deadline deadline) EXCLUDES(mutex_);
  size_t get_lost_draft_count() EXCLUDES(mutex_);

 private:
  void record_result(const Status& status, const std::string& file_description) REQUIRES(mutex_);

  const Options& options_;
  const ContextFactory& contexts_;
  prometheus::Counter& saved_counter_;
  prometheus::Counter& lost_counter_;
  Mutex mutex_;
  ConditionVariable draft_finished_;
  size_t pending_draft_count_ GUARDED_BY(mutex_) = 0;
  size_t lost_draft_count_ GUARDED_BY(mutex_) = 0;
  ThreadPool pool_;
};

}  // namespace sparsefs::vfs
