#include "maintenance/compaction/compactor.h"

#include "base/metrics.h"
#include "base/problem_registry.h"
#include "metadata/edit/edit_names.h"

namespace sparsefs::maintenance {
namespace {

constexpr size_t kFileConcurrency = 4;
// While a file is committed at least this often, by default every 10 minutes, the copies in its history expire without
// any work. Its history is then compacted only if it stores more than this multiple of the head.
constexpr int kActivePassCount = 60;
constexpr uint64_t kMaxActiveStorageRatio = 2;
constexpr Duration kMaxBacklogAge = std::chrono::hours(1);
constexpr Duration kLeaveTimeout = std::chrono::seconds(1);
// An examination reads the whole history, so a long one is examined less often.
constexpr size_t kEntriesPerDelayPass = 64;

bool may_need_compaction(const MarkedFile& file) {
  const format::CompactionPolicy policy;
  return file.head.extent_count > policy.max_minor_chunks_per_window ||
         file.stored_bytes > file.head.data_bytes + file.head.data_bytes / 16 + policy.min_garbage_bytes;
}

}  // namespace

Compactor::Compactor(etcd::KeyValueStore& etcd, metadata::Session& session, store::ChunkStore& store,
                     ContextFactory contexts, uint64_t window_size)
    : services_{etcd, session, store, std::move(contexts), window_size},
      group_(etcd, kCompactionTaskName, get_system_clock()),
      queue_(etcd, kCompactionTaskName, group_),
      file_pool_("compact-file", kFileConcurrency) {}

// After a failure, the others wait for the member timeout.
Compactor::~Compactor() { std::ignore = group_.leave_group({make_deadline(kLeaveTimeout)}); }

Status Compactor::refresh_queue() {
  TRY(queue_.refresh_items(services_.contexts.make_context()));
  batches_.start_batch();
  const WorkBacklog backlog = queue_.get_backlog();
  get_gauge("compaction_backlog_bytes", "Bytes that compaction has yet to copy, in all processes")
      .Set(backlog.byte_count);
  get_gauge("compaction_backlog_age_seconds", "How long the oldest file has been in the queue of compaction")
      .Set(std::chrono::duration<double>(backlog.max_age).count());
  if (backlog.max_age < kMaxBacklogAge) {
    clear_problem("compaction_backlog");
  } else {
    set_problem("compaction_backlog",
                "compaction is over an hour behind; add maintenance nodes, unless its log shows failures or the store "
                "is nearly full");
  }
  return {};
}

void Compactor::record_change(const metadata::FileChange& change) {
  if (!change.head || (change.head->extent_count < 2 && !change.has_older_entries)) return;
  const MutexLock lock(mutex_);
  FileState& file = files_[change.inode_id];
  file.pacer.record_head(*change.head);
  file.active_pass_count = kActivePassCount;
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
  std::erase_if(foreign_files_, [&](metadata::InodeId id) REQUIRES(mutex_) { return !files_.contains(id); });
  marked_file_count_ = files.size();
  update_gauges();
}

void Compactor::schedule_waiting_files() {
  batches_.count_pass();
  const MutexLock lock(mutex_);
  for (auto& [id, file] : files_) {
    file.active_pass_count = std::max(file.active_pass_count - 1, 0);
    if (file.active_pass_count == 0 && std::exchange(file.hints.has_unexamined_history, false))
      waiting_files_.insert(id);
  }
  waiting_files_.merge(std::exchange(foreign_files_, {}));
  for (const metadata::InodeId id : std::exchange(waiting_files_, {})) {
    FileState& file = files_.at(id);
    if (!group_.owns_item(id)) {
      foreign_files_.insert(id);
    } else if (running_files_.contains(id) || queue_.contains_item(id) || queue_.is_full() ||
               file.delay_pass_count > 0 || !file.pacer.count_pass()) {
      file.delay_pass_count = std::max(file.delay_pass_count - 1, 0);
      waiting_files_.insert(id);
    } else {
      running_files_.insert(id);
      file_pool_.submit([this, id, hints = std::exchange(file.hints, {}), rule = choose_history_rule(file)]() mutable {
        run_file_task(id, std::move(hints), rule);
      });
    }
  }
  update_gauges();
}

Compactor::HistoryRule Compactor::choose_history_rule(const FileState& file) {
  if (file.last_mark && file.last_mark->stored_bytes > kMaxActiveStorageRatio * file.last_mark->head.data_bytes) {
    return HistoryRule::kAlways;
  }
  return file.active_pass_count > 0 ? HistoryRule::kNever : HistoryRule::kIfHeadIsCompact;
}

void Compactor::update_gauges() const {
  const size_t queued_count = waiting_files_.size() + running_files_.size();
  get_gauge("compaction_queued_files", "Files that await examination or compaction").Set(queued_count);
  get_gauge("compaction_compact_files", "Files that need no compaction")
      .Set(marked_file_count_ - std::min(marked_file_count_, queued_count));
}

void Compactor::run_file_task(metadata::InodeId id, FileHints hints, HistoryRule rule) {
  if (services_.contexts.get_stop_token().stop_requested()) return;
  const Result<CompactionOutcome> outcome = examine_file(id, hints, rule);
  if (!outcome) services_.report_failure(id, outcome.error());
  const MutexLock lock(mutex_);
  FileState& file = files_.at(id);
  const bool is_delayed = outcome.value_or(CompactionOutcome::kDeferred) == CompactionOutcome::kDeferred;
  file.delay_pass_count = is_delayed ? CompactionServices::kDelayPassCount
                                     : static_cast<int>(hints.duplicate_ratios.size() / kEntriesPerDelayPass);
  file.pacer.record_examination(outcome == CompactionOutcome::kCompact ? std::optional(hints.examined_head)
                                                                       : std::nullopt);
  file.hints = std::move(hints);
  running_files_.erase(id);
  if (outcome != CompactionOutcome::kCompact) waiting_files_.insert(id);
  update_gauges();
}

Result<CompactionOutcome> Compactor::examine_file(metadata::InodeId id, FileHints& hints, HistoryRule rule) {
  const auto stored = metadata::read_inode(services_.etcd, id, 0, services_.contexts.make_context());
  if (has_error_code(stored, ErrorCode::kNotFound)) return CompactionOutcome::kCompact;
  // A merge would have to read the data that compaction has moved.
  if (metadata::is_working_copy(TRY(stored).inode)) return CompactionOutcome::kCompact;
  const metadata::Head head = stored->inode.head;
  hints.examined_head = head.revision;
  const HeadExamination examination = TRY(HeadCompactor(services_).examine_head(id, head, hints.last_branch_sequence));
  const bool is_head_compact = !examination.needs_batch() && !examination.is_outdated;
  Result<CompactionOutcome> outcome = CompactionOutcome::kCompact;
  hints.has_unexamined_history = rule == HistoryRule::kNever;
  // A batch would replace the entries under it, so the history goes first.
  if (rule == HistoryRule::kAlways || (rule == HistoryRule::kIfHeadIsCompact && is_head_compact)) {
    outcome = compact_history(services_, id, hints.duplicate_ratios);
  }
  if (examination.needs_batch()) {
    TRY(queue_.add_item(id, examination.backlog_bytes, examination.branch_tip, services_.contexts.make_context()));
    batches_.start_batch();
  }
  return is_head_compact || !outcome ? outcome : CompactionOutcome::kRewritten;
}

}  // namespace sparsefs::maintenance
