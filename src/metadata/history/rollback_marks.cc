#include "metadata/history/rollback_marks.h"

#include <map>
#include <ranges>

#include "metadata/keys.h"
#include "metadata/records.h"

namespace sparsefs::metadata {
namespace {

// No mount has such a name, so each takes the mark for another host's key.
constexpr std::string_view kHostSuffix = "#rollback";

struct Location {
  InodeId parent = 0;
  bool is_directory = false;
};

// What the marks depend on. The views point into the keys.
struct FilesystemState {
  std::map<std::string_view, InodeId> entries;  // By key.
  std::map<InodeId, Location> locations;        // Of one link.
  std::map<InodeId, etcd::Sequence> head_sequences;
  std::map<InodeId, std::map<std::string, etcd::Sequence>> last_commits;  // Of each host, as far as retained.
  std::vector<UnsyncedWrite> marks;
};

Result<FilesystemState> decode_state(std::span<const etcd::Put> durable_keys) {
  FilesystemState state;
  for (const etcd::Put& key : durable_keys) {
    if (key.key.starts_with(keys::kEntries)) {
      const EntryRecord entry = TRY(decode_entry({key.key, key.value}));
      state.entries[key.key] = entry.id;
      state.locations[entry.id] = {TRY(keys::parse_number(key.key, keys::kEntries)), entry.is_directory};
    } else if (keys::is_head_or_history_entry(key.key)) {
      const bool is_head = key.key.starts_with(keys::kInodes);
      const InodeId id = TRY(keys::parse_number(key.key, is_head ? keys::kInodes : keys::kHistories));
      const HistoryEntry entry = TRY(decode_commit({key.key, key.value})).entry;
      if (is_head) state.head_sequences[id] = entry.head.sequence;
      if (!entry.was_head) continue;
      etcd::Sequence& last_sequence = state.last_commits[id][entry.host];
      last_sequence = std::max(last_sequence, entry.head.sequence);
    } else if (key.key.ends_with(kHostSuffix)) {
      if (auto mark = TRY(try_decode_unsynced_write({key.key, key.value}))) state.marks.push_back(*std::move(mark));
    }
  }
  return state;
}

etcd::Sequence get_head_sequence(const FilesystemState& state, InodeId id) {
  const auto found = state.head_sequences.find(id);
  return found == state.head_sequences.end() ? 0 : found->second;
}

}  // namespace

Result<std::vector<etcd::Put>> make_rollback_marks(std::span<const etcd::Put> present_keys,
                                                   std::span<const etcd::Put> restored_keys,
                                                   etcd::Sequence restored_sequence, etcd::Sequence rollback_sequence) {
  const FilesystemState present = TRY(decode_state(present_keys));
  const FilesystemState restored = TRY(decode_state(restored_keys));
  std::map<std::string, etcd::Put> marks;
  // The root has no location, and cannot be renamed.
  const auto add_mark = [&](InodeId id, std::string host_name, etcd::Sequence sequence) {
    const auto location = restored.locations.find(id);
    if (location == restored.locations.end()) return;
    const etcd::Put put =
        make_unsynced_write_put({.inode_id = id,
                                 .host_name = std::move(host_name),
                                 .directory_id = location->second.is_directory ? id : location->second.parent,
                                 .base_sequence = get_head_sequence(restored, id),
                                 .is_closed = true,
                                 .cause = UnsyncedCause::kFailedClose,
                                 .rollback_sequence = sequence});
    marks.insert_or_assign(put.key, put);
  };
  for (const UnsyncedWrite& mark : present.marks) {
    const bool is_undone = mark.rollback_sequence != 0 && restored_sequence >= mark.rollback_sequence;
    if (!is_undone && mark.base_sequence == get_head_sequence(present, mark.inode_id)) {
      add_mark(mark.inode_id, mark.host_name, mark.rollback_sequence);
    }
  }
  for (const auto& [key, id] : present.entries) {
    const auto restored_entry = restored.entries.find(key);
    const InodeId restored_id = restored_entry == restored.entries.end() ? 0 : restored_entry->second;
    // A directory that the rollback removes is itself such an entry, so the nearest one that stays gets the mark.
    if (restored_id != id) {
      add_mark(TRY(keys::parse_number(key, keys::kEntries)), std::string(kHostSuffix), rollback_sequence);
    }
    const auto commits = present.last_commits.find(id);
    if (commits == present.last_commits.end()) continue;
    for (const InodeId file_id : {id, restored_id}) {
      for (const auto& [host_name, sequence] : commits->second) {
        if (restored.head_sequences.contains(file_id) && sequence > get_head_sequence(restored, file_id)) {
          add_mark(file_id, host_name + std::string(kHostSuffix), rollback_sequence);
        }
      }
    }
  }
  return marks | std::views::values | std::ranges::to<std::vector>();
}

Status report_rollback_mark(etcd::KeyValueStore& etcd, const Inode& inode, const std::string& host_name,
                            const CallContext& context) {
  for (UnsyncedWrite& mark : TRY(list_unsynced_writes(etcd, {inode.id}, context))) {
    if (mark.host_name != host_name + std::string(kHostSuffix)) continue;
    if (mark.is_reported || mark.base_sequence != inode.head.sequence) break;
    mark.is_reported = true;
    std::ignore = put_unsynced_write(etcd, mark, context);  // After a failure, the mark gives one more error.
    return make_error(ErrorCode::kIo, "a rollback of the metadata has undone this host's commit to inode {}", inode.id);
  }
  return {};
}

}  // namespace sparsefs::metadata
