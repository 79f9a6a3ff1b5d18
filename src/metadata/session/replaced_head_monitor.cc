#include "metadata/session/replaced_head_monitor.h"

#include <spdlog/spdlog.h>

namespace sparsefs::metadata {
namespace {

constexpr Duration kPendingCompactionLifetime = std::chrono::minutes(1);

}  // namespace

void ReplacedHeadMonitor::record_commit(const CommitRequest& request, const AppliedCommit& commit) {
  if (!commit.replaced || commit.replaced->commit_id.empty()) return;
  const HistoryEntry& replaced = commit.replaced->entry;
  if (replaced.head.sequence != commit.base.sequence) {
    // Nothing is lost if the bytes are equal, as when two hosts truncate one lock file.
    if (replaced.head.revision == request.revision) return;
    conflict_count_.Increment();
    spdlog::warn(
        "commit {} to {} (inode {}) was based on {}, and dropped the changes of commit {} by host {}; `sparsefs "
        "restore` can bring that revision back while it is retained",
        commit.result.sequence, quote_name(request.fallback_name.name), commit.result.inode_id, commit.base.sequence,
        replaced.head.sequence, quote_name(replaced.host));
  } else if (replaced.head.revision != commit.base.revision) {
    record_replaced_compaction(request, commit.result.inode_id, replaced.head.revision);
  }
}

bool ReplacedHeadMonitor::is_compaction_pending(InodeId id) {
  const MutexLock lock(mutex_);
  const auto expiry = pending_compaction_expiries_.find(id);
  return expiry != pending_compaction_expiries_.end() && SteadyClock::now() < expiry->second;
}

void ReplacedHeadMonitor::record_replaced_compaction(const CommitRequest& request, InodeId id,
                                                     const format::Revision& compacted) {
  const bool is_kept = std::ranges::any_of(
      request.source_pins, [&](const auto& pin) { return pin->get_state().head.revision == compacted; });
  const MutexLock lock(mutex_);
  pending_compaction_expiries_[id] = is_kept ? Deadline() : make_deadline(kPendingCompactionLifetime);
  std::erase_if(pending_compaction_expiries_,
                [now = SteadyClock::now()](const auto& entry) { return entry.second < now; });
}

}  // namespace sparsefs::metadata
