#include "maintenance/compaction/history_compactor.h"

#include <ranges>

#include "base/metrics.h"
#include "metadata/history/revision_replacement.h"
#include "metadata/session/etcd_session.h"

namespace sparsefs::maintenance {
namespace {

using metadata::StoredHistoryEntry;

// In a store that is more than half full, duplicates are removed long before they reach the general limit.
constexpr double kMaxDuplicateRatioIfHalfFull = 1.0 / 16;
// The share of the free space that the copies for one entry may take, until collection frees their sources.
constexpr double kMaxCopiedFreeRatio = 1.0 / 8;

// Puts the head first and the drafts last, and otherwise keeps the newest entries first.
void sort_entries(std::vector<StoredHistoryEntry>& entries) {
  std::ranges::stable_partition(entries, [](const StoredHistoryEntry& stored) { return stored.entry.was_head; });
}

// Each revision refers to the commit that built on it, a draft to its base, and any other to the next newer one.
std::vector<format::RetainedRevision> link_revisions(const std::vector<StoredHistoryEntry>& entries) {
  std::vector<format::RetainedRevision> history;
  std::map<etcd::Sequence, size_t> indexes_by_sequence;
  std::map<etcd::Sequence, size_t> indexes_by_base;
  for (const StoredHistoryEntry& stored : entries) {
    const metadata::HistoryEntry& entry = stored.entry;
    const auto& indexes = entry.was_head ? indexes_by_base : indexes_by_sequence;
    const auto related = indexes.find(entry.was_head ? entry.head.sequence : entry.base_sequence);
    const size_t index = history.size();
    const size_t default_index = entry.was_head && index > 0 ? index - 1 : 0;
    history.push_back({entry.head.revision, related != indexes.end() ? related->second : default_index});
    indexes_by_sequence[entry.head.sequence] = index;
    indexes_by_base[entry.base_sequence] = index;
  }
  return history;
}

// Whether a host may still commit on the entry, with a branch of its own that sharing would fragment.
bool is_branch_tip(const metadata::HistoryEntry& entry, const std::vector<StoredHistoryEntry>& entries) {
  return entry.was_head && entry.inode_id == entries.front().entry.inode_id &&
         std::ranges::none_of(entries, [&](const StoredHistoryEntry& other) {
           return other.entry.base_sequence == entry.head.sequence;
         });
}

// Updates each element of `entries` that it replaces.
Result<CompactionOutcome> compact_entries(CompactionServices& services, metadata::InodeId id,
                                          std::vector<StoredHistoryEntry>& entries,
                                          format::DuplicateRatios& known_ratios, const ContextFactory& read_contexts) {
  static auto& replaced_count =
      get_counter("compaction_replaced_entries", "Older history entries that compaction replaced");
  const ContextFactory& contexts = services.contexts;
  sort_entries(entries);
  const std::vector<format::RetainedRevision> history = link_revisions(entries);
  const store::StoreUsage usage = TRY(services.store.get_usage(contexts.make_context()));
  format::HistoryPolicy policy{.window_size = services.window_size};
  if (usage.available_bytes < usage.capacity_bytes / 2) policy.max_duplicate_ratio = kMaxDuplicateRatioIfHalfFull;
  format::HistoryRewriter rewriter(services.trees, services.make_reader(read_contexts), services.window_pool, history,
                                   policy, read_contexts.make_pass_context());
  if (!TRY(rewriter.is_rewrite_needed(known_ratios))) return CompactionOutcome::kCompact;

  const bool is_open = !TRY(metadata::list_inode_hosts(services.etcd, id, contexts.make_context())).empty();
  const auto pin = TRY(services.session.create_upload_pin(contexts.make_context()));
  const format::UploadId upload_id = pin->get_upload_id();
  auto outcome = CompactionOutcome::kCompact;
  for (size_t index = 1; index < entries.size(); ++index) {
    const StoredHistoryEntry& reference = entries[history[index].reference_index];
    const bool is_reference_new = reference.entry.head.revision != history[history[index].reference_index].revision;
    std::optional<format::RevisionRewrite> rewrite;
    if (!is_open || !is_branch_tip(entries[index].entry, entries)) rewrite = TRY(rewriter.plan_rewrite(index));
    if (!rewrite || rewrite->copied_bytes > kMaxCopiedFreeRatio * usage.available_bytes) {
      outcome = CompactionOutcome::kDeferred;
      rewriter.keep_revision(index);
    } else if (!rewrite->saves_space && !is_reference_new) {
      rewriter.keep_revision(index);
    } else {
      services.rewritten_bytes.Increment(rewrite->copied_bytes);
      const format::Revision revision =
          TRY(rewriter.apply_rewrite(index, *std::move(rewrite), reference.entry.head.revision, upload_id,
                                     services.make_writer(upload_id), services.make_data_writer(upload_id)));
      const Status status = metadata::replace_history_revision(services.etcd, entries[index], revision, reference,
                                                               {&pin, 1}, contexts.make_context());
      // The entry was trimmed, or the head was compacted meanwhile.
      if (has_error_code(status, ErrorCode::kConflict)) return CompactionOutcome::kRewritten;
      TRY(status);
      replaced_count.Increment();
    }
  }
  return outcome;
}

}  // namespace

Result<CompactionOutcome> compact_history(CompactionServices& services, metadata::InodeId id,
                                          format::DuplicateRatios& known_ratios) {
  const auto read_entries = [&] {
    return metadata::read_history(services.etcd, id, 0, services.contexts.make_context());
  };
  std::vector<StoredHistoryEntry> entries = TRY(read_entries());
  if (entries.size() < 2) return CompactionOutcome::kCompact;
  const auto are_retained = [&]() -> Result<bool> {
    std::set<std::pair<std::string, etcd::Sequence>> current;
    for (const StoredHistoryEntry& stored : TRY(read_entries())) current.emplace(stored.key, stored.mod_revision);
    return std::ranges::all_of(
        entries, [&](const StoredHistoryEntry& stored) { return current.contains({stored.key, stored.mod_revision}); });
  };
  auto outcome = CompactionOutcome::kRewritten;  // Stays if an entry is trimmed or replaced, and then collected.
  TRY(services.sources.run_unpinned_job(
      services.contexts, are_retained, [&](const ContextFactory& read_contexts) -> Status {
        outcome = TRY(compact_entries(services, id, entries, known_ratios, read_contexts));
        return {};
      }));
  return outcome;
}

}  // namespace sparsefs::maintenance
