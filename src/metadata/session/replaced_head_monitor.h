#pragma once

#include "base/metrics.h"
#include "metadata/history/commit.h"

namespace sparsefs::metadata {

// Examines the head that each commit of this host has replaced. It reports the changes of another host that were
// dropped, and remembers a compaction that was undone. Thread-safe.
class ReplacedHeadMonitor {
 public:
  void record_commit(const CommitRequest& request, const AppliedCommit& commit) EXCLUDES(mutex_);
  // As Session::is_compaction_pending.
  bool is_compaction_pending(InodeId id) EXCLUDES(mutex_);

 private:
  void record_replaced_compaction(const CommitRequest& request, InodeId id, const format::Revision& compacted)
      EXCLUDES(mutex_);

  prometheus::Counter& conflict_count_ =
      get_counter("conflicting_commits", "Commits that dropped the changes of a newer head");
  Mutex mutex_;
  std::map<InodeId, Deadline> pending_compaction_expiries_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::metadata
