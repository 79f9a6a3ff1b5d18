#include "maintenance/compactor.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/metrics.h"
#include "maintenance/mark.h"
#include "metadata/etcd_session.h"

namespace sparsefs::maintenance {
namespace {

constexpr uint64_t kTreeCacheSize = 256 * kMiB;
constexpr size_t kFileConcurrency = 4;
constexpr size_t kWindowConcurrency = 16;
constexpr int kPassCountAfterFailure = 30;

// A batch of an open file is dropped once this many commits in a row have kept it, or none has lost it for
// kMinRetentionTime, and after kMaxRetentionTime in any case.
constexpr int kInheritingCommitCount = 3;
constexpr Duration kMinRetentionTime = std::chrono::seconds(10);
constexpr Duration kMaxRetentionTime = std::chrono::minutes(2);
constexpr Duration kHeadPollInterval{100};
constexpr size_t kMaxReplacementAttemptCount = 32;

}  // namespace

Compactor::Compactor(etcd::KeyValueStore& etcd, metadata::Session& session, store::ChunkStore& store,
                     MaintenanceContexts contexts)
    : etcd_(etcd),
      session_(session),
      store_(store),
      contexts_(std::move(contexts)),
      trees_(make_store_loader(store, contexts_.io_timeout), kTreeCacheSize),
      window_pool_("compact-window", kWindowConcurrency),
      file_pool_("compact-file", kFileConcurrency) {}

Status Compactor::schedule_changed_files() {
  const metadata::RootSnapshot snapshot = TRY(metadata::read_root_snapshot(etcd_, contexts_.make_request_context()));
  if (!names_) names_ = TRY(metadata::Namespace::open(etcd_, contexts_.make_request_context()));
  std::map<metadata::InodeId, FileProgress> files;
  size_t compact_count = 0;
  size_t scheduled_count = 0;
  MutexLock lock(mutex_);
  for (const auto& [kind, id, head] : snapshot.roots) {
    if (kind != metadata::CollectionRoot::Kind::kHead || !head.revision.root) continue;
    FileProgress& file = files[id] = files_[id];
    if (file.compact_revision == head.revision) {
      ++compact_count;
    } else if (file.skipped_pass_count > 0) {
      --file.skipped_pass_count;
    } else if (!std::exchange(file.is_scheduled, true)) {
      file_pool_.submit([this, inode_id = id] { run_file_task(inode_id); });
    }
    if (file.is_scheduled) ++scheduled_count;
  }
  files_ = std::move(files);
  get_gauge("compaction_compact_files", "Files whose head needs no compaction").Set(compact_count);
  get_gauge("compaction_queued_files", "Files that await examination or compaction").Set(scheduled_count);
  return {};
}

void Compactor::run_file_task(metadata::InodeId id) {
  static auto& failure_count = get_counter("compaction_failures", "Compaction batches that ended with an error");
  if (contexts_.stop_token.stop_requested()) return;
  const Result<bool> needs_next_batch = compact_file(id);
  // A file may be removed, and a replaced head collected, at any point of a batch.
  const bool is_gone =
      has_error_code(needs_next_batch, ErrorCode::kNotFound) || has_error_code(needs_next_batch, ErrorCode::kStale);
  if (!needs_next_batch && !is_gone && !contexts_.stop_token.stop_requested()) {
    failure_count.Increment();
    spdlog::warn("compaction of inode {} failed: {}", id, needs_next_batch.error().message);
  }
  if (needs_next_batch.value_or(false)) {
    file_pool_.submit([this, id] { run_file_task(id); });
    return;
  }
  MutexLock lock(mutex_);
  files_[id].is_scheduled = false;
  if (!needs_next_batch) files_[id].skipped_pass_count = kPassCountAfterFailure;
}

Result<bool> Compactor::compact_file(metadata::InodeId id) {
  const metadata::Head head = TRY(names_->get_inode(id, contexts_.make_request_context())).head;
  const std::optional<etcd::Sequence> branch_tip = TRY(select_branch_tip(id, head));
  format::CompactionPlan plan = TRY(format::plan_compaction(trees_, head.revision, {}, contexts_.make_pass_context()));
  if (plan.windows.empty()) {
    MutexLock lock(mutex_);
    files_[id].compact_revision = head.revision;
    if (!branch_tip) return false;
  }
  // Only a file that needs rewriting pays for a pin, which keeps the source chunks if the file is committed meanwhile.
  const CallContext context = contexts_.make_request_context();
  metadata::PinnedInode source =
      TRY(branch_tip ? session_.pin_history(id, *branch_tip, context) : session_.pin_head(id, {}, context));
  if (source.inode.head.revision != head.revision) {
    plan = TRY(format::plan_compaction(trees_, source.inode.head.revision, {}, contexts_.make_pass_context()));
    if (plan.windows.empty()) return false;
  }
  Batch batch = TRY(rewrite_windows(id, source.inode.head.revision, plan));
  batch.is_from_head = !branch_tip;
  source.pin.reset();
  TRY(publish_batch(batch));
  get_counter("compaction_batches", "Batches that compaction finished").Increment();
  spdlog::info("compacted {} windows of inode {}", batch.windows.size(), id);
  return plan.is_partial;
}

Result<std::optional<etcd::Sequence>> Compactor::select_branch_tip(metadata::InodeId id, const metadata::Head& head) {
  const std::vector<metadata::HistoryEntry> history = TRY(names_->list_history(id, contexts_.make_request_context()));
  std::set<etcd::Sequence> base_sequences;
  for (const metadata::HistoryEntry& entry : history) base_sequences.insert(entry.base_sequence);
  uint64_t extent_count = 2 * head.revision.extent_count;
  std::optional<etcd::Sequence> tip;
  MutexLock lock(mutex_);
  etcd::Sequence& last_branch_sequence = files_[id].last_branch_sequence;
  for (const metadata::HistoryEntry& entry : history) {
    const format::Revision& revision = entry.head.revision;
    const etcd::Sequence sequence = entry.head.sequence;
    if (sequence <= last_branch_sequence || base_sequences.contains(sequence)) continue;
    if (revision.extent_count > extent_count) std::tie(tip, extent_count) = std::pair(sequence, revision.extent_count);
  }
  last_branch_sequence = tip.value_or(last_branch_sequence);
  return tip;
}

Result<Compactor::Batch> Compactor::rewrite_windows(metadata::InodeId id, const format::Revision& revision,
                                                    const format::CompactionPlan& plan) {
  static auto& rewritten_bytes = get_counter("compaction_rewritten_bytes", "Bytes of file data that compaction copied");
  Batch batch{id, TRY(session_.create_upload_pin(contexts_.make_request_context()))};
  batch.windows.resize(plan.windows.size());
  const format::UploadId upload_id = batch.pin->get_upload_id();
  const format::BlockReader reader = [this](const format::ChunkRef& chunk, ByteRange range) {
    return store_.get(chunk, range, contexts_.make_request_context());
  };
  TRY(window_pool_.run_parallel(plan.windows.size(), kWindowConcurrency, [&](size_t index) -> Status {
    batch.windows[index] = TRY(format::rewrite_window(trees_, revision, plan.windows[index], reader, upload_id,
                                                      make_writer(upload_id), contexts_.make_request_context()));
    rewritten_bytes.Increment(batch.windows[index].chunk.length);
    return {};
  }));
  return batch;
}

Status Compactor::publish_batch(const Batch& batch) {
  const Deadline final_deadline = make_deadline(kMaxRetentionTime);
  Deadline idle_deadline = final_deadline;
  std::optional<format::Revision> compacted;  // The last head that was seen to have the batch.
  int inheriting_commit_count = 0;
  while (SteadyClock::now() < std::min(idle_deadline, final_deadline) &&
         inheriting_commit_count < kInheritingCommitCount) {
    const CallContext context = contexts_.make_request_context();
    // The hosts are listed first: if there is none, every later commit builds on the head that is read next.
    const bool is_open = !TRY(metadata::list_inode_hosts(etcd_, batch.inode_id, context)).empty();
    const metadata::Head head = TRY(names_->get_inode(batch.inode_id, context)).head;
    if (head.revision == compacted) {
      if (!is_open || !sleep_unless_stopped(kHeadPollInterval, contexts_.stop_token)) break;
      continue;
    }
    const Result<AppliedBatch> applied = apply_batch(batch);
    if (!has_error_code(applied, ErrorCode::kConflict)) compacted = TRY(applied).head_revision;
    const bool is_inherited = applied && applied->is_inherited;
    // The heads of other branches say nothing about a batch from a branch tip.
    inheriting_commit_count = is_inherited && batch.is_from_head ? inheriting_commit_count + 1 : 0;
    if (!is_inherited || idle_deadline == final_deadline) idle_deadline = make_deadline(kMinRetentionTime);
  }
  return {};
}

Result<Compactor::AppliedBatch> Compactor::apply_batch(const Batch& batch) {
  metadata::PinnedInode source = TRY(session_.pin_head(batch.inode_id, {}, contexts_.make_request_context()));
  const format::Revision revision = source.inode.head.revision;
  const CallContext context = contexts_.make_pass_context();
  const auto edits = TRY(format::list_relocation_edits(trees_, revision, batch.windows, context));
  if (edits.empty()) return AppliedBatch{revision, true};
  const format::UploadId upload_id = batch.pin->get_upload_id();
  const format::Revision replacement =
      TRY(trees_.compose(revision, edits, revision.size, upload_id, make_writer(upload_id), context));
  return AppliedBatch{TRY(replace_moving_head(batch, std::move(source), replacement))};
}

// A further attempt costs as much as the commits since the last one, and not as much as the batch, so it fits between
// two frequent commits.
Result<format::Revision> Compactor::replace_moving_head(const Batch& batch, metadata::PinnedInode source,
                                                        format::Revision replacement) {
  static auto& conflict_count = get_counter("compaction_conflicts", "Head replacements that lost to a commit");
  static auto& replaced_count = get_counter("compaction_replaced_heads", "Heads that compaction replaced");
  const CallContext context = contexts_.make_pass_context();
  const format::UploadId upload_id = batch.pin->get_upload_id();
  // `replacement` may reference chunks and nodes of each of these heads that the newest one does not. Their pins are
  // younger than the batch's, so a fencing that removes them also fails the condition on that one.
  std::vector<metadata::PinnedInode> sources{std::move(source)};
  for (;;) {
    const metadata::Head head = sources.back().inode.head;
    CHECK(replacement.size == head.revision.size && replacement.data_bytes == head.revision.data_bytes);
    const Status status = metadata::replace_head_revision(etcd_, batch.inode_id, head, replacement, {&batch.pin, 1},
                                                          contexts_.make_request_context());
    if (status) break;
    if (status.error().code != ErrorCode::kConflict) return std::unexpected(status.error());
    conflict_count.Increment();
    if (sources.size() == kMaxReplacementAttemptCount) return std::unexpected(status.error());
    sources.push_back(TRY(session_.pin_head(batch.inode_id, {}, contexts_.make_request_context())));
    const format::Revision& revision = sources.back().inode.head.revision;
    const etcd::Sequence sequence = sources.back().inode.head.sequence;
    if (sequence == head.sequence) return std::unexpected(status.error());  // Another compactor was first.
    const auto changes = TRY(format::list_change_edits(trees_, head.revision, revision, context));
    replacement = TRY(trees_.compose(replacement, changes, revision.size, upload_id, make_writer(upload_id), context));
    // The changes that lead to another branch can split the rewritten windows.
    if (replacement.extent_count > revision.extent_count) return std::unexpected(status.error());
  }
  replaced_count.Increment();
  return replacement;
}

format::TreeNodeWriter Compactor::make_writer(format::UploadId upload_id) {
  return [this, upload_id](const format::VerifiedBlocks& chunk) {
    return store_.put(upload_id, chunk, contexts_.make_request_context());
  };
}

}  // namespace sparsefs::maintenance
