#include "maintenance/compaction/head_compactor.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/metrics.h"
#include "metadata/history/history.h"
#include "metadata/history/revision_replacement.h"
#include "metadata/session/etcd_session.h"

namespace sparsefs::maintenance {
namespace {

// Compaction leaves this share of the store to the hosts. A batch takes a share of the rest, as several run at once.
constexpr double kReservedCapacityRatio = 1.0 / 8;
constexpr double kMaxBatchFreeRatio = 1.0 / 8;

// A batch of an open file is dropped once this many commits in a row have kept it, or none has lost it for
// kMinRetentionTime, and after kMaxRetentionTime in any case.
constexpr int kInheritingCommitCount = 3;
constexpr Duration kMinRetentionTime = std::chrono::seconds(10);
constexpr Duration kMaxRetentionTime = std::chrono::minutes(2);
constexpr Duration kHeadPollInterval{100};
constexpr size_t kMaxReplacementAttemptCount = 32;

}  // namespace

Result<format::CompactionPlan> HeadCompactor::plan_batch(const format::Revision& revision, const CallContext& context) {
  format::CompactionPolicy policy{.window_size = services_.window_size};
  policy.max_batch_window_count *= format::kMaxChunkSize / policy.window_size;
  auto plan = TRY(format::plan_compaction(trees_, revision, policy, context));
  if (plan.windows.empty()) return plan;
  const store::StoreUsage usage = TRY(services_.store.get_usage(contexts_.make_context()));
  policy.max_batch_bytes =
      kMaxBatchFreeRatio * std::max(0.0, usage.available_bytes - kReservedCapacityRatio * usage.capacity_bytes);
  if (plan.windows.size() * policy.window_size <= policy.max_batch_bytes) return plan;
  return format::plan_compaction(trees_, revision, policy, context);
}

Result<CompactionOutcome> HeadCompactor::compact_head(metadata::InodeId id, const metadata::Head& head,
                                                      etcd::Sequence& last_branch_sequence) {
  const std::optional<etcd::Sequence> branch_tip = TRY(select_branch_tip(id, head, last_branch_sequence));
  const auto is_head = [&]() -> Result<bool> {
    return TRY(metadata::read_inode(etcd_, id, 0, contexts_.make_context())).inode.head.revision == head.revision;
  };
  format::CompactionPlan plan;
  const auto plan_head = [&](const ContextFactory& read_contexts) -> Status {
    plan = TRY(plan_batch(head.revision, read_contexts.make_pass_context()));
    return {};
  };
  if (!TRY(services_.sources.run_unpinned_job(contexts_, is_head, plan_head))) return CompactionOutcome::kRewritten;
  if (plan.windows.empty() && !branch_tip) {
    return plan.is_partial ? CompactionOutcome::kDeferred : CompactionOutcome::kCompact;
  }
  // Only a file that needs rewriting pays for a pin, which keeps the source chunks if the file is committed meanwhile.
  const CallContext context = contexts_.make_context();
  metadata::PinnedInode source =
      TRY(branch_tip ? session_.pin_history(id, *branch_tip, context) : session_.pin_head(id, {}, context));
  if (source.inode.head.revision != head.revision)
    plan = TRY(plan_batch(source.inode.head.revision, contexts_.make_pass_context()));
  if (plan.windows.empty()) return CompactionOutcome::kRewritten;
  Batch batch = TRY(rewrite_windows(id, source.inode.head.revision, plan));
  batch.is_from_head = !branch_tip;
  source.pin.reset();
  TRY(publish_batch(batch));
  get_counter("compaction_batches", "Batches that compaction finished").Increment();
  spdlog::info("compacted {} windows of inode {}", batch.windows.size(), id);
  return plan.is_partial ? CompactionOutcome::kPartial : CompactionOutcome::kRewritten;
}

Result<std::optional<etcd::Sequence>> HeadCompactor::select_branch_tip(metadata::InodeId id, const metadata::Head& head,
                                                                       etcd::Sequence& last_branch_sequence) {
  std::vector<metadata::HistoryEntry> history;
  for (auto& stored : TRY(metadata::read_history(etcd_, id, 0, contexts_.make_context()))) {
    // No host commits on a draft, or on a revision of a file that a rename has replaced.
    if (stored.entry.was_head && stored.entry.inode_id == id) history.push_back(std::move(stored.entry));
  }
  std::set<etcd::Sequence> base_sequences;
  for (const metadata::HistoryEntry& entry : history) base_sequences.insert(entry.base_sequence);
  uint64_t extent_count = 2 * head.revision.extent_count;
  std::optional<etcd::Sequence> tip;
  for (const metadata::HistoryEntry& entry : history) {
    const format::Revision& revision = entry.head.revision;
    const etcd::Sequence sequence = entry.head.sequence;
    if (sequence <= last_branch_sequence || base_sequences.contains(sequence)) continue;
    if (revision.extent_count > extent_count) std::tie(tip, extent_count) = std::pair(sequence, revision.extent_count);
  }
  last_branch_sequence = tip.value_or(last_branch_sequence);
  return tip;
}

Result<HeadCompactor::Batch> HeadCompactor::rewrite_windows(metadata::InodeId id, const format::Revision& revision,
                                                            const format::CompactionPlan& plan) {
  static auto& rewritten_bytes = get_counter("compaction_rewritten_bytes", "Bytes of file data that compaction copied");
  Batch batch{id, TRY(session_.create_upload_pin(contexts_.make_context()))};
  batch.windows.resize(plan.windows.size());
  const format::UploadId upload_id = batch.pin->get_upload_id();
  const format::BlockReader reader = services_.make_reader(contexts_);
  TRY(services_.window_pool.run_parallel(
      plan.windows.size(), CompactionServices::kWindowConcurrency, [&](size_t index) -> Status {
        batch.windows[index] =
            TRY(format::rewrite_window(trees_, revision, plan.windows[index], reader,
                                       services_.make_data_writer(upload_id), contexts_.make_context()));
        rewritten_bytes.Increment(batch.windows[index].chunk.get_plain_length());
        return {};
      }));
  return batch;
}

Status HeadCompactor::publish_batch(const Batch& batch) {
  const Deadline final_deadline = make_deadline(kMaxRetentionTime);
  Deadline idle_deadline = final_deadline;
  std::optional<format::Revision> compacted;  // The last head that was seen to have the batch.
  int inheriting_commit_count = 0;
  while (SteadyClock::now() < std::min(idle_deadline, final_deadline) &&
         inheriting_commit_count < kInheritingCommitCount) {
    const CallContext context = contexts_.make_context();
    // The hosts are listed first: if there is none, every later commit builds on the head that is read next.
    const bool is_open = !TRY(metadata::list_inode_hosts(etcd_, batch.inode_id, context)).empty();
    const metadata::Head head = TRY(metadata::read_inode(etcd_, batch.inode_id, 0, context)).inode.head;
    if (head.revision == compacted) {
      if (!is_open || !sleep_unless_stopped(kHeadPollInterval, contexts_.get_stop_token())) break;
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

Result<HeadCompactor::AppliedBatch> HeadCompactor::apply_batch(const Batch& batch) {
  metadata::PinnedInode source = TRY(session_.pin_head(batch.inode_id, {}, contexts_.make_context()));
  const format::Revision revision = source.inode.head.revision;
  const CallContext context = contexts_.make_pass_context();
  const auto edits = TRY(format::list_relocation_edits(trees_, revision, batch.windows, context));
  if (edits.empty()) return AppliedBatch{revision, true};
  const format::UploadId upload_id = batch.pin->get_upload_id();
  const format::Revision replacement =
      TRY(trees_.compose(revision, edits, revision.size, upload_id, services_.make_writer(upload_id), context));
  return AppliedBatch{TRY(replace_moving_head(batch, std::move(source), replacement))};
}

// A further attempt costs as much as the commits since the last one, and not as much as the batch, so it fits between
// two frequent commits.
Result<format::Revision> HeadCompactor::replace_moving_head(const Batch& batch, metadata::PinnedInode source,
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
                                                          contexts_.make_context());
    if (status) break;
    if (status.error().code != ErrorCode::kConflict) return std::unexpected(status.error());
    conflict_count.Increment();
    if (sources.size() == kMaxReplacementAttemptCount) return std::unexpected(status.error());
    sources.push_back(TRY(session_.pin_head(batch.inode_id, {}, contexts_.make_context())));
    const format::Revision& revision = sources.back().inode.head.revision;
    const etcd::Sequence sequence = sources.back().inode.head.sequence;
    if (sequence == head.sequence) return std::unexpected(status.error());  // Another compactor was first.
    const auto changes = TRY(format::list_change_edits(trees_, head.revision, revision, context));
    replacement =
        TRY(trees_.compose(replacement, changes, revision.size, upload_id, services_.make_writer(upload_id), context));
    // The changes that lead to another branch can split the rewritten windows.
    if (replacement.extent_count > revision.extent_count) return std::unexpected(status.error());
  }
  replaced_count.Increment();
  return replacement;
}

}  // namespace sparsefs::maintenance
