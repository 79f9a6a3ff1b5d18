#include "metadata/history/history_copy.h"

#include <ranges>

#include "metadata/keys.h"

namespace sparsefs::metadata {

std::string format_inherited_commit_id(etcd::Sequence sequence) { return std::format("inherited-{}", sequence); }

bool is_inherited_commit(const StoredHistoryEntry& stored) {
  return stored.key.ends_with('/' + format_inherited_commit_id(stored.entry.head.sequence));
}

// A segment is read in the order of its sequences, so each rise in `history` begins another.
std::vector<EntryCopy> plan_history_copy(std::span<const StoredHistoryEntry> history, InodeId owner_id,
                                         etcd::Sequence sequence, const std::optional<Permissions>& permissions) {
  std::vector<EntryCopy> copies;
  HistoryLink link;
  for (const StoredHistoryEntry& stored : history) {
    if (copies.empty() || stored.entry.head.sequence > copies.back().source.entry.head.sequence) {
      link = {owner_id, generate_inode_id(), sequence--, permissions};
    }
    copies.push_back({stored, link});
  }
  return copies;
}

size_t add_entry_copies(std::span<const EntryCopy> copies, size_t max_write_count, Update& update) {
  size_t count = 0;
  for (InodeId linked_id = 0; count < copies.size() && update.writes.size() + 2 <= max_write_count; ++count) {
    const auto& [source, link] = copies[count];
    // Each transaction writes the link, because a trim may have removed the segment since the previous one.
    if (link.owner_id != 0 && std::exchange(linked_id, link.segment_id) != link.segment_id) {
      update.writes.emplace_back(make_link_put(link));
    }
    const etcd::Sequence sequence = source.entry.head.sequence;
    const std::string commit_id =
        is_inherited_commit(source) ? format_inherited_commit_id(sequence) : std::to_string(sequence);
    // The chunks of an entry that was trimmed or compacted meanwhile may be gone.
    update.conditions.push_back(etcd::require_mod_revision(source.key, source.mod_revision));
    update.writes.emplace_back(etcd::Put{
        keys::format_history_entry(link.segment_id, commit_id),
        encode_commit({link.owner_id != 0 ? source.entry.inode_id : link.segment_id, commit_id, source.entry})});
  }
  return count;
}

Result<std::vector<EntryCopy>> refresh_entry_copies(etcd::KeyValueStore& etcd, std::span<const EntryCopy> copies,
                                                    const CallContext& context) {
  std::vector<etcd::Operation> gets;
  for (const EntryCopy& copy : copies) gets.emplace_back(etcd::Get{copy.source.key});
  const auto result = TRY(etcd.execute_in_batches(gets, context));
  std::vector<EntryCopy> refreshed;
  for (const auto& [copy, stored] : std::views::zip(copies, result.results)) {
    if (stored.empty()) continue;
    StoredHistoryEntry& source = refreshed.emplace_back(copy).source;
    source.entry.head = TRY(decode_commit(stored.front())).entry.head;
    source.mod_revision = stored.front().mod_revision;
  }
  return refreshed;
}

}  // namespace sparsefs::metadata
