#include "maintenance/compaction/compactor.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "metadata/edit/edit_names.h"

namespace sparsefs::maintenance {
namespace {

constexpr size_t kFileConcurrency = 4;
constexpr int kDelayPassCount = 30;
// An examination reads the whole history, so a long one is examined less often.
constexpr size_t kEntriesPerDelayPass = 64;

bool may_need_compaction(const MarkedFile& file) {
  const format::CompactionPolicy policy;
  return file.head.extent_count > policy.max_chunks_per_window ||
         file.stored_bytes > file.head.data_bytes + file.head.data_bytes / 16 + policy.min_garbage_bytes;
}

}  // namespace

Compactor::Compactor(etcd::KeyValueStore& etcd, metadata::Session& session, store::ChunkStore& store,
                     ContextFactory contexts, uint64_t window_size)
    : services_{etcd, session, store, std::move(contexts), window_size}, file_pool_("compact-file", kFileConcurrency) {}

void Compactor::record_change(const metadata::FileChange& change) {
  if (!change.head || (change.head->extent_count < 2 && !change.has_older_entries)) return;
  const MutexLock lock(mutex_);
  files_[change.inode_id].pacer.record_head(*change.head);
  waiting_files_.insert(change.inode_id);
}

void Compactor::record_marked_files(std::span<const MarkedFile> files) {
  const MutexLock lock(mutex_);
  std::map<metadata::InodeId, FileState> previous_files = std::exchange(files_, {});
  for (const MarkedFile& file : files) {
    if (!may_need_compaction(file)) continue;
    files_.insert(previous_files.extract(file.inode_id));
    FileState& state = files_[file.inode_id];
    state.pacer.record_stored_bytes(file.stored_bytes);
    // A file that is waiting may have a newer head than the mark's.
    if (std::exchange(state.last_mark, file) != file && waiting_files_.insert(file.inode_id).second) {
      state.pacer.record_head(file.head);
    }
  }
  for (auto& [id, state] : previous_files) {
    if (waiting_files_.contains(id) || running_files_.contains(id)) files_.emplace(id, std::move(state));
  }
  marked_file_count_ = files.size();
  update_gauges();
}

void Compactor::schedule_waiting_files() {
  const MutexLock lock(mutex_);
  for (const metadata::InodeId id : std::exchange(waiting_files_, {})) {
    FileState& file = files_.at(id);
    if (running_files_.contains(id) || file.delay_pass_count > 0 || !file.pacer.count_pass()) {
      file.delay_pass_count = std::max(file.delay_pass_count - 1, 0);
      waiting_files_.insert(id);
      continue;
    }
    running_files_.insert(id);
    file_pool_.submit([this, id, hints = std::move(file.hints)]() mutable { run_file_task(id, std::move(hints)); });
  }
  update_gauges();
}

void Compactor::update_gauges() const {
  const size_t queued_count = waiting_files_.size() + running_files_.size();
  get_gauge("compaction_queued_files", "Files that await examination or compaction").Set(queued_count);
  get_gauge("compaction_compact_files", "Files that need no compaction")
      .Set(marked_file_count_ - std::min(marked_file_count_, queued_count));
}

void Compactor::run_file_task(metadata::InodeId id, FileHints hints) {
  static auto& failure_count = get_counter("compaction_failures", "Compaction batches that ended with an error");
  const std::stop_token& stop_token = services_.contexts.get_stop_token();
  if (stop_token.stop_requested()) return;
  const Result<CompactionOutcome> outcome = compact_file(id, hints);
  // A file may be removed, and a history entry trimmed, at any point of a batch.
  const bool is_gone = has_error_code(outcome, ErrorCode::kNotFound) || has_error_code(outcome, ErrorCode::kStale);
  if (!outcome && !is_gone && !stop_token.stop_requested()) {
    failure_count.Increment();
    spdlog::warn("compaction of inode {} failed: {}", id, outcome.error().message);
  }
  if (outcome == CompactionOutcome::kPartial) {
    file_pool_.submit([this, id, hints = std::move(hints)]() mutable { run_file_task(id, std::move(hints)); });
    return;
  }
  const MutexLock lock(mutex_);
  FileState& file = files_.at(id);
  const bool is_delayed = outcome.value_or(CompactionOutcome::kDeferred) == CompactionOutcome::kDeferred;
  file.delay_pass_count =
      is_delayed ? kDelayPassCount : static_cast<int>(hints.duplicate_ratios.size() / kEntriesPerDelayPass);
  file.pacer.record_examination(outcome == CompactionOutcome::kCompact ? std::optional(hints.examined_head)
                                                                       : std::nullopt);
  file.hints = std::move(hints);
  running_files_.erase(id);
  if (outcome != CompactionOutcome::kCompact) waiting_files_.insert(id);
  update_gauges();
}

Result<CompactionOutcome> Compactor::compact_file(metadata::InodeId id, FileHints& hints) {
  const auto stored = metadata::read_inode(services_.etcd, id, 0, services_.contexts.make_context());
  if (has_error_code(stored, ErrorCode::kNotFound)) return CompactionOutcome::kCompact;
  // A merge would have to read the data that compaction has moved.
  if (metadata::is_working_copy(TRY(stored).inode)) return CompactionOutcome::kCompact;
  const metadata::Head head = stored->inode.head;
  hints.examined_head = head.revision;
  const CompactionOutcome head_outcome = TRY(head_compactor_.compact_head(id, head, hints.last_branch_sequence));
  return std::max(head_outcome, TRY(compact_history(services_, id, hints.duplicate_ratios)));
}

}  // namespace sparsefs::maintenance
