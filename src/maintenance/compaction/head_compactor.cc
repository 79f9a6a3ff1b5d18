#include "maintenance/compaction/head_compactor.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <set>

#include "base/metrics.h"
#include "metadata/history/history.h"
#include "metadata/history/revision_replacement.h"
#include "metadata/session/etcd_session.h"
#include "metadata/session/pin_registry.h"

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
constexpr size_t kMaxUpdatedAncestorCount = 15;

}  // namespace

Result<HeadExamination> HeadCompactor::examine_head(metadata::InodeId id, const metadata::Head& head,
                                                    etcd::Sequence& last_branch_sequence) {
  HeadExamination examination{.branch_tip = TRY(select_branch_tip(id, head, last_branch_sequence)).value_or(0)};
  const auto is_head = [&]() -> Result<bool> {
    return TRY(metadata::read_inode(etcd_, id, 0, contexts_.make_context())).inode.head.revision == head.revision;
  };
  const auto plan_head = [&](const ContextFactory& read_contexts) -> Status {
    const format::CompactionPolicy policy{.window_size = services_.window_size, .max_batch_bytes = 0};
    examination.backlog_bytes =
        TRY(format::plan_compaction(trees_, head.revision, policy, read_contexts.make_pass_context())).backlog_bytes;
    return {};
  };
  examination.is_outdated = !TRY(services_.sources.run_unpinned_job(contexts_, is_head, plan_head));
  return examination;
}

Result<format::CompactionPlan> HeadCompactor::plan_batch(const format::Revision& revision) {
  const store::StoreUsage usage = TRY(services_.store.get_usage(contexts_.make_context()));
  const double spare_bytes = std::max(0.0, usage.available_bytes - kReservedCapacityRatio * usage.capacity_bytes);
  format::CompactionPolicy policy{.window_size = services_.window_size};
  policy.max_batch_bytes = std::min<double>(policy.max_batch_bytes, kMaxBatchFreeRatio * spare_bytes);
  return format::plan_compaction(trees_, revision, policy, contexts_.make_pass_context());
}

Result<BatchResult> HeadCompactor::run_batch(metadata::InodeId id, etcd::Sequence branch_tip,
                                             const std::function<void()>& on_applied) {
  // The pin keeps the source chunks if the file is committed meanwhile.
  const CallContext context = contexts_.make_context();
  metadata::PinnedInode source =
      TRY(branch_tip != 0 ? session_.pin_history(id, branch_tip, context) : session_.pin_head(id, {}, context));
  const etcd::Compare is_registered = source.pin->get_state().handle->get_registration().make_condition();
  Result<BatchResult> result = run_pinned_batch(id, std::move(source), branch_tip == 0, on_applied);
  if (!has_error_code(result, ErrorCode::kCorrupt)) return result;
  // A fencing removes the pins, so a chunk that is missing after it is no loss.
  if (TRY(etcd_.execute({{is_registered}}, contexts_.make_context())).succeeded) return result;
  return make_error(ErrorCode::kFenced, "this process was fenced during the batch, which removed its pins");
}

Result<BatchResult> HeadCompactor::run_pinned_batch(metadata::InodeId id, metadata::PinnedInode source,
                                                    bool is_from_head, const std::function<void()>& on_applied) {
  format::CompactionPlan plan = TRY(plan_batch(source.inode.head.revision));
  const BatchResult result{plan.backlog_bytes - plan.batch_bytes, plan.is_empty() && plan.is_partial()};
  if (plan.is_empty()) return result;
  Batch batch = TRY(copy_batch(id, source.inode.head.revision, std::exchange(plan, {})));
  batch.is_from_head = is_from_head;
  source.pin.reset();
  TRY(publish_batch(batch, on_applied));
  get_counter("compaction_batches", "Batches that compaction finished").Increment();
  spdlog::info("compacted {} windows and {} other extents of inode {}", batch.windows.size(),
               batch.moved_extents.size(), id);
  return result;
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

Result<HeadCompactor::Batch> HeadCompactor::copy_batch(metadata::InodeId id, const format::Revision& revision,
                                                       const format::CompactionPlan& plan) {
  Batch batch{id, TRY(session_.create_upload_pin(contexts_.make_context()))};
  const format::BlockReader reader = services_.make_reader(contexts_);
  const format::DataChunkWriter writer = services_.make_data_writer(batch.pin->get_upload_id());
  batch.windows.resize(plan.windows.size());
  TRY(services_.window_pool.run_parallel(
      plan.windows.size(), CompactionServices::kWindowConcurrency, [&](size_t index) -> Status {
        batch.windows[index] = TRY(
            format::rewrite_window(trees_, revision, plan.windows[index], reader, writer, contexts_.make_context()));
        services_.rewritten_bytes.Increment(batch.windows[index].chunk.get_plain_length());
        return {};
      }));
  std::vector<std::vector<format::MovedExtent>> moves(plan.moves.size());
  TRY(services_.window_pool.run_parallel(
      moves.size(), CompactionServices::kMoveConcurrency, [&](size_t index) -> Status {
        moves[index] = TRY(format::move_extents(plan.moves[index], reader, writer));
        services_.rewritten_bytes.Increment(format::count_extent_bytes(plan.moves[index]));
        return {};
      }));
  batch.moved_extents = moves | std::views::join | std::ranges::to<std::vector>();
  std::ranges::sort(batch.moved_extents, {},
                    [](const format::MovedExtent& moved) { return moved.source.range.offset; });
  return batch;
}

Status HeadCompactor::publish_batch(const Batch& batch, const std::function<void()>& on_applied) {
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
    if (applied && !is_inherited && !batch.windows.empty()) TRY(apply_windows_to_ancestors(batch));
    on_applied();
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
  auto edits = TRY(format::list_move_edits(trees_, revision, batch.moved_extents, etcd_.get_format_version(), context));
  const auto window_edits = TRY(format::list_relocation_edits(trees_, revision, batch.windows, context));
  const auto middle = edits.insert(edits.end(), window_edits.begin(), window_edits.end());
  std::ranges::inplace_merge(edits, middle, {}, [](const format::RangeEdit& edit) { return edit.range.offset; });
  if (edits.empty()) return AppliedBatch{revision, true};
  const format::UploadId upload_id = batch.pin->get_upload_id();
  const format::Revision replacement =
      TRY(trees_.compose(revision, edits, revision.size, upload_id, services_.make_writer(upload_id), context));
  return AppliedBatch{TRY(replace_moving_head(batch, std::move(source), replacement))};
}

Status HeadCompactor::apply_windows_to_ancestors(const Batch& batch) {
  static auto& replaced_count =
      get_counter("compaction_replaced_entries", "Older history entries that compaction replaced");
  const CallContext context = contexts_.make_pass_context();
  // The new tree nodes have a pin of their own, so that the batch does not retain those of a trimmed entry.
  const auto node_pin = TRY(session_.create_upload_pin(contexts_.make_context()));
  const std::array pins{batch.pin, node_pin};
  const format::UploadId upload_id = node_pin->get_upload_id();
  auto entries = TRY(metadata::read_history(etcd_, batch.inode_id, 0, contexts_.make_context()));
  auto stored = std::ranges::find_if(entries, [](const auto& other) { return other.entry.was_head; });
  for (size_t count = 0; stored != entries.end() && count < kMaxUpdatedAncestorCount; ++count) {
    const etcd::Sequence sequence = stored->entry.base_sequence;
    stored = std::ranges::find(stored + 1, entries.end(), sequence,
                               [](const auto& other) { return other.entry.head.sequence; });
    if (stored == entries.end()) break;
    const auto source = session_.pin_history(batch.inode_id, sequence, contexts_.make_context());
    if (has_error_code(source, ErrorCode::kNotFound)) break;
    const format::Revision revision = TRY(source).inode.head.revision;
    if (revision != stored->entry.head.revision) break;
    const auto edits =
        TRY(format::list_relocation_edits(trees_, revision, batch.windows, context, format::ExtentGrowth::kAllow));
    if (edits.empty()) continue;
    const format::Revision replacement =
        TRY(trees_.compose(revision, edits, revision.size, upload_id, services_.make_writer(upload_id), context));
    CHECK(replacement.data_bytes == revision.data_bytes);
    // The replacement has only chunks of the entry itself and of the batch.
    const Status status =
        metadata::replace_history_revision(etcd_, *stored, replacement, *stored, pins, contexts_.make_context());
    if (has_error_code(status, ErrorCode::kConflict)) break;
    TRY(status);
    replaced_count.Increment();
  }
  return {};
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
