#include "metadata/session/change_reader.h"

#include <ranges>

#include "base/context_factory.h"
#include "etcd/compaction_hold.h"
#include "metadata/keys.h"
#include "metadata/records.h"

namespace sparsefs::metadata {
namespace {

constexpr size_t kGetsPerFile = 3;

Status append_changes(etcd::KeyValueStore& etcd, std::span<const InodeId> ids, std::vector<FileChange>& changes,
                      const CallContext& context) {
  etcd::Transaction read;
  const auto add_count = [&](std::string_view table, InodeId id) {
    etcd::Get get = etcd::make_prefix_get(keys::format_prefix(table, id));
    get.count_only = true;
    return read.add_get(get);
  };
  std::vector<std::array<etcd::ResultHandle, kGetsPerFile>> handles;
  for (const InodeId id : ids) {
    handles.push_back(
        {read.add_get({keys::format_head(id)}), add_count(keys::kHistories, id), add_count(keys::kHistoryLinks, id)});
  }
  const auto result = TRY(etcd.execute(read, context));
  for (const auto& [id, file_handles] : std::views::zip(ids, handles)) {
    const auto& [head, entries, links] = file_handles;
    FileChange& change = changes.emplace_back(id);
    if (const etcd::KeyValue* key = result.find_key(head)) change.head = TRY(decode_commit(*key)).entry.head.revision;
    change.has_older_entries = result.get_count(entries) > 1 || result.get_count(links) > 0;
  }
  return {};
}

}  // namespace

Result<std::vector<FileChange>> ChangeReader::read_changes(const CallContext& context) {
  const ContextFactory contexts(context);
  std::vector<InodeId> changed_ids;
  std::vector<etcd::KeyValue> returned_markers;
  etcd::Sequence newest_sequence = last_sequence_;
  const auto add_marker = [&](const etcd::KeyValue& key) -> Status {
    if (key.mod_revision <= last_sequence_) {
      returned_markers.push_back(key);
    } else {
      changed_ids.push_back(TRY(keys::parse_number(key.key, keys::kChanges)));
      newest_sequence = std::max(newest_sequence, key.mod_revision);
    }
    return {};
  };
  TRY(etcd::retry_with_compaction_hold(etcd_, context, [&](const CallContext& attempt) {
    changed_ids.clear();
    returned_markers.clear();
    return etcd_.scan(std::string(keys::kChanges), 0, add_marker, attempt);
  }));

  // If a file has changed again, the other markers of its batch wait for the next call.
  for (const auto markers : returned_markers | std::views::chunk(etcd::kMaxOperationCount)) {
    etcd::Transaction deletion;
    for (const etcd::KeyValue& marker : markers) {
      deletion.conditions.push_back(etcd::require_unchanged_since(marker.key, marker.mod_revision));
      deletion.on_success.emplace_back(etcd::Delete{marker.key});
    }
    TRY(etcd_.execute(deletion, contexts.make_context()));
  }
  std::vector<FileChange> changes;
  for (const auto ids : changed_ids | std::views::chunk(etcd::kMaxOperationCount / kGetsPerFile)) {
    TRY(append_changes(etcd_, ids, changes, contexts.make_context()));
  }
  last_sequence_ = newest_sequence;
  return changes;
}

}  // namespace sparsefs::metadata
