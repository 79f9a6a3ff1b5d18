#pragma once

#include <map>

#include "base/metrics.h"
#include "base/thread_pool.h"
#include "vfs/environment.h"
#include "vfs/flush/close_state.h"

namespace sparsefs::vfs {

// Saves discarded changes as drafts in the background. Best effort: one attempt each, within draft_timeout. That
// timeout and the staging space that the changes hold bound the queue. Thread-safe.
class DraftSaver {
 public:
  struct Discard {
    InodeId inode_id = 0;
    std::string file_description;  // For the log.
    ClosePhase cause = ClosePhase::kAbandoned;
    std::function<void(etcd::Sequence)> on_saved;  // Receives the sequence of the draft. May be empty.
    metadata::CommitFallback fallback;             // See DiscardedChanges::save_draft().
    std::function<void(Discard&)> on_start;        // Runs in the background before the upload. May be empty.
  };

  explicit DraftSaver(const Environment& environment);

  // Also logs and counts the discard. `changes` is null if a failed writeback has lost them all.
  void save_draft(Discard discard, std::shared_ptr<overlay::DiscardedChanges> changes) EXCLUDES(mutex_);
  // Returns once each draft of the file is saved, lost, or older than draft_wait_timeout.
  void wait_for_file(InodeId inode_id) EXCLUDES(mutex_);
  // Returns once each draft of the file is saved or lost. Fails when `context` expires, or an fsync would give up
  // because the store denies the uploads.
  Status wait_until_saved(InodeId inode_id, const CallContext& context) EXCLUDES(mutex_);
  bool is_idle() EXCLUDES(mutex_);
  void wait_until_idle(Deadline deadline) EXCLUDES(mutex_);
  size_t get_lost_draft_count() EXCLUDES(mutex_);

 private:
  struct PendingDraft {
    Deadline wait_deadline;  // For wait_for_file().
    std::weak_ptr<const overlay::DiscardedChanges> changes;
  };

  void record_result(const Status& status, const std::string& file_description) REQUIRES(mutex_);

  const Options& options_;
  const ContextFactory& contexts_;
  prometheus::Counter& abandoned_counter_;
  prometheus::Counter& lost_close_counter_;
  prometheus::Counter& unsynced_counter_;
  prometheus::Counter& saved_counter_;
  prometheus::Counter& lost_counter_;
  Mutex mutex_;
  ConditionVariable draft_finished_;
  std::multimap<InodeId, PendingDraft> pending_drafts_ GUARDED_BY(mutex_);
  size_t lost_draft_count_ GUARDED_BY(mutex_) = 0;
  ThreadPool pool_;
};

}  // namespace sparsefs::vfs
