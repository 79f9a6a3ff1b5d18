#include "metadata/history/history_trimmer.h"

#include <ranges>
#include <set>

#include "base/context_factory.h"
#include "etcd/compaction_hold.h"
#include "metadata/format_version.h"
#include "metadata/history/history.h"
#include "metadata/keys.h"

namespace sparsefs::metadata {
namespace {

constexpr int kMaxAttemptCount = 5;

void count_entry(TrimCounts& counts, const HistoryEntry& entry) {
  ++(entry.was_head ? counts.revision_count : counts.draft_count);
}

void add_counts(TrimCounts& total, const TrimCounts& counts) {
  total.revision_count += counts.revision_count;
  total.draft_count += counts.draft_count;
}

void add_segment_deletion(std::vector<etcd::Operation>& writes, const HistoryLink& link) {
  writes.emplace_back(etcd::make_prefix_delete(keys::format_prefix(keys::kHistories, link.segment_id)));
  writes.emplace_back(etcd::Delete{keys::format_history_link(link.owner_id, link.segment_id)});
}

// Trims one file. It deletes the oldest entries first, so that the retained heads are consecutive, except for the
// newest synced one. Its private methods fail with kConflict if the file is gone, if the policy is outdated, or if
// another trimmer or a resent copy was first.
class FileTrimmer {
 public:
  FileTrimmer(etcd::KeyValueStore& etcd, InodeId id, const RetentionPolicy& policy, const CallContext& context)
      : etcd_(etcd), id_(id), policy_(policy), contexts_(context) {}

  const TrimCounts& get_counts() const { return counts_; }
  bool is_policy_outdated() const { return is_policy_outdated_; }

  Status trim_file() {
    TRY(validate_keep_revisions(policy_.keep_revisions, "keep_revisions"));
    // After that many conflicts, another trimmer is at work on the file.
    for (int attempt = 0; attempt < kMaxAttemptCount && !is_policy_outdated_; ++attempt) {
      if (Status status = trim_segments(); !has_error_code(status, ErrorCode::kConflict)) return status;
    }
    return {};
  }

 private:
  Status trim_segments() {
    batch_ = {};
    batch_counts_ = {};
    Result<StoredInode> file = read_inode(etcd_, id_, 0, contexts_.make_context());
    if (has_error_code(file, ErrorCode::kNotFound)) return {};
    file_ = TRY(std::move(file));
    std::vector<HistorySegment> segments = TRY(read_history_segments(etcd_, id_, 0, contexts_.make_context()));
    const std::set<InodeId> removed_ids = remove_retained_entries(segments);
    for (const HistorySegment& segment : segments | std::views::reverse) {
      const HistoryLink& link = segment.link;
      if (batch_.on_success.size() + 2 > etcd::kMaxOperationCount) TRY(send_batch());
      if (removed_ids.contains(link.segment_id)) {
        add_segment_deletion(batch_.on_success, link);
        for (const StoredHistoryEntry& stored : segment.entries) count_entry(batch_counts_, stored.entry);
        continue;
      }
      if (removed_ids.contains(link.owner_id)) {
        batch_.on_success.emplace_back(
            make_link_put({id_, link.segment_id, link.sequence, link.permissions, link.name_hash}));
        batch_.on_success.emplace_back(etcd::Delete{keys::format_history_link(link.owner_id, link.segment_id)});
      }
      if (!segment.entries.empty()) TRY(delete_entries(segment));
    }
    TRY(send_batch());
    return {};
  }

  // Leaves the expired entries in `segments`, and returns the linked segments that retain nothing.
  std::set<InodeId> remove_retained_entries(std::vector<HistorySegment>& segments) const {
    std::vector<HistoryEntry> history;
    for (const HistorySegment& segment : segments) {
      std::ranges::transform(segment.entries, std::back_inserter(history), &StoredHistoryEntry::entry);
    }
    const std::vector<bool> is_retained =
        select_retained_entries(history, apply_file_policy(policy_, file_.inode.policy, get_wall_time()));
    std::set<InodeId> removed_ids;
    size_t index = 0;
    for (HistorySegment& segment : segments) {
      const size_t entry_count = segment.entries.size();
      for (StoredHistoryEntry& stored : std::exchange(segment.entries, {})) {
        if (!is_retained[index++]) segment.entries.push_back(std::move(stored));
      }
      const InodeId id = segment.link.segment_id;
      if (id != id_ && segment.entries.size() == entry_count) removed_ids.insert(id);
    }
    return removed_ids;
  }

  Status delete_entries(const HistorySegment& segment) {
    TRY(send_batch());
    const InodeId id = segment.link.segment_id;
    const std::string trimmed_key = keys::format_trimmed_head(id);
    etcd::Sequence trimmed_key_revision = segment.trimmed_head_revision;
    for (const auto entries : segment.entries | std::views::reverse | std::views::chunk(etcd::kMaxOperationCount - 1)) {
      std::optional<etcd::Sequence> trimmed_head;
      for (const StoredHistoryEntry& stored : entries) {
        batch_.on_success.emplace_back(etcd::Delete{stored.key});
        count_entry(batch_counts_, stored.entry);
        if (stored.entry.was_head)
          trimmed_head = std::max(stored.entry.head.sequence, segment.trimmed_head.value_or(0));
      }
      // The entry proves that the segment still exists, so the key that is written does not outlive it.
      batch_.conditions = {etcd::require_mod_revision(trimmed_key, trimmed_key_revision),
                           etcd::require_present(entries.front().key)};
      if (trimmed_head) batch_.on_success.emplace_back(etcd::Put{trimmed_key, encode_trimmed_head(*trimmed_head)});
      const etcd::Sequence revision = TRY(send_batch());
      if (trimmed_head) trimmed_key_revision = revision;
    }
    return {};
  }

  Result<etcd::Sequence> send_batch() {
    if (batch_.on_success.empty()) return 0;
    // A metadata restore creates the head again, and may turn a linked segment back into the history of a file.
    batch_.conditions.push_back(
        etcd::require_create_revision(keys::format_head(id_), file_.inode.head.key_creation_sequence));
    // The file's policy may have changed.
    batch_.conditions.push_back(etcd::require_mod_revision(keys::format_attributes(id_), file_.attributes_revision));
    if (policy_.setting_revision) {
      batch_.conditions.push_back(etcd::require_mod_revision(keys::kRetention, *policy_.setting_revision));
    }
    const auto setting = batch_.add_get({keys::kRetention}, etcd::Branch::kFailure);
    const auto result = TRY(etcd_.execute(std::exchange(batch_, {}), contexts_.make_context()));
    if (!result.succeeded) {
      const etcd::KeyValue* key = result.find_key(setting);
      is_policy_outdated_ =
          policy_.setting_revision && *policy_.setting_revision != (key != nullptr ? key->mod_revision : 0);
      return make_error(ErrorCode::kConflict, "the history of inode {} or its retention has changed", id_);
    }
    add_counts(counts_, std::exchange(batch_counts_, {}));
    return result.revision;
  }

  etcd::KeyValueStore& etcd_;
  const InodeId id_;
  const RetentionPolicy& policy_;
  const ContextFactory contexts_;
  StoredInode file_;
  etcd::Transaction batch_;
  TrimCounts batch_counts_;
  TrimCounts counts_;
  bool is_policy_outdated_ = false;
};

// Adds to `ids` the files that have more entries than the `keep_revisions` of their own policy.
Status add_policy_candidates(etcd::KeyValueStore& etcd, std::map<InodeId, uint64_t> entry_counts,
                             std::set<InodeId>& ids, const ContextFactory& contexts) {
  std::erase_if(entry_counts, [&](const auto& file) { return file.second < 2 || ids.contains(file.first); });
  for (const auto batch : entry_counts | std::views::keys | std::views::chunk(etcd::kMaxOperationCount)) {
    etcd::Transaction read;
    std::map<InodeId, etcd::ResultHandle> inode_reads;
    for (const InodeId id : batch) inode_reads[id] = read.add_get(make_inode_get(id));
    const auto result = TRY(etcd.execute(read, contexts.make_context()));
    for (const auto& [id, inode_keys] : inode_reads) {
      if (result.get_keys(inode_keys).empty()) continue;
      const Policy policy = TRY(decode_inode(id, result.get_keys(inode_keys), 0)).inode.policy;
      if (policy.keep_revisions && *policy.keep_revisions < entry_counts.at(id)) ids.insert(id);
    }
  }
  return {};
}

// Returns the files that may have something to trim.
Result<std::set<InodeId>> find_candidate_files(etcd::KeyValueStore& etcd, const RetentionPolicy& policy,
                                               const ContextFactory& contexts) {
  const std::map<InodeId, InodeId> owners = TRY(read_segment_owners(etcd, contexts.make_context()));
  std::map<InodeId, InodeId> empty_segments = owners;
  std::map<InodeId, uint64_t> entry_counts;
  std::set<InodeId> ids;
  const auto add_key = [&](const etcd::KeyValue& key) -> Status {
    if (keys::is_trimmed_head(key.key)) return {};
    const InodeId segment_id = TRY(keys::parse_number(key.key, keys::kHistories));
    const InodeId id = owners.contains(segment_id) ? owners.at(segment_id) : segment_id;
    empty_segments.erase(segment_id);
    if (ids.contains(id)) return {};
    if (++entry_counts[id] > policy.keep_revisions || !TRY(decode_commit(key)).entry.was_head) ids.insert(id);
    return {};
  };
  TRY(etcd.scan(std::string(keys::kHistories), 0, add_key, contexts.make_context()));
  for (const InodeId id : empty_segments | std::views::values) ids.insert(id);
  TRY(add_policy_candidates(etcd, std::move(entry_counts), ids, contexts));
  return ids;
}

}  // namespace

Result<TrimCounts> trim_file_history(etcd::KeyValueStore& etcd, InodeId id, const RetentionPolicy& policy,
                                     const CallContext& context) {
  FileTrimmer trimmer(etcd, id, policy, context);
  TRY(trimmer.trim_file());
  return trimmer.get_counts();
}

Status delete_removed_histories(etcd::KeyValueStore& etcd, const CallContext& context) {
  const ContextFactory contexts(context);
  const auto delete_history = [&](const etcd::KeyValue& marker) -> Status {
    const InodeId id = TRY(keys::parse_number(marker.key, keys::kRemovedHistories));
    const auto segments = TRY(read_history_segments(etcd, id, 0, contexts.make_context()));
    // In this order, whatever remains after a failure can still be reached from the marker.
    std::vector<etcd::Operation> deletions;
    for (const HistorySegment& segment : segments | std::views::drop(1) | std::views::reverse) {
      add_segment_deletion(deletions, segment.link);
    }
    deletions.emplace_back(etcd::Delete{marker.key});
    for (const auto batch : deletions | std::views::chunk(etcd::kMaxOperationCount)) {
      // A metadata restore may have brought the file back.
      const etcd::Transaction deletion{{etcd::require_mod_revision(marker.key, marker.mod_revision)},
                                       {batch.begin(), batch.end()}};
      if (!TRY(etcd.execute(deletion, contexts.make_context())).succeeded) break;
    }
    return {};
  };
  return etcd::retry_with_compaction_hold(etcd, context, [&](const CallContext& attempt) {
    return etcd.scan(std::string(keys::kRemovedHistories), 0, delete_history, attempt);
  });
}

Result<TrimReport> trim_history(etcd::KeyValueStore& etcd, const RetentionPolicy& policy, const CallContext& context) {
  const ContextFactory contexts(context);
  TRY(read_format_version(etcd, context));
  TRY(delete_removed_histories(etcd, contexts.make_context()));
  const auto find_files = [&](const CallContext& /*attempt*/) { return find_candidate_files(etcd, policy, contexts); };
  TrimReport report;
  for (const InodeId id : TRY(etcd::retry_with_compaction_hold(etcd, context, find_files))) {
    FileTrimmer trimmer(etcd, id, policy, contexts.make_context());
    TRY(trimmer.trim_file());
    const TrimCounts& counts = trimmer.get_counts();
    add_counts(report.total, counts);
    if (counts.revision_count + counts.draft_count > 0) report.files[id] = counts;
    if (trimmer.is_policy_outdated()) break;
  }
  return report;
}

}  // namespace sparsefs::metadata
