#include "metadata/edit/directory_successors.h"

#include <sys/stat.h>

#include <ranges>
#include <set>

#include "etcd/compaction_retry.h"
#include "metadata/backup/snapshots.h"
#include "metadata/keys.h"

namespace sparsefs::metadata {
namespace {

constexpr std::string_view kSuccessors = "sparsefs/successor/";

struct Succession {
  InodeId original_id = 0;
  InodeId successor_id = 0;

  std::string format_key() const {
    return std::format("{}{:016x}", keys::format_prefix(kSuccessors, original_id), successor_id);
  }
};

Result<std::vector<Succession>> list_successions(etcd::KeyValueStore& etcd, const std::string& prefix,
                                                 etcd::Sequence sequence, const CallContext& context) {
  std::vector<Succession> successions;
  const auto add_key = [&](const etcd::KeyValue& key) -> Status {
    const InodeId id = TRY(keys::parse_number(key.key, kSuccessors));
    successions.push_back({id, TRY(keys::parse_number(key.key, keys::format_prefix(kSuccessors, id)))});
    return {};
  };
  TRY(etcd.scan(prefix, sequence, add_key, context));
  return successions;
}

// Another owner must not get the snapshots.
std::map<InodeId, InodeId> match_directories(const TreeState& target, const TreeState& result) {
  std::map<InodeId, InodeId> result_ids;
  for (const auto& [entry, match] : std::views::zip(target.entries, match_entries(target, result))) {
    if (S_ISDIR(entry.inode.mode) && match != nullptr && match->inode.uid == entry.inode.uid)
      result_ids[entry.inode.id] = match->inode.id;
  }
  return result_ids;
}

}  // namespace

Status record_directory_successors(etcd::KeyValueStore& etcd, const TreeState& target, const TreeState& result,
                                   const CallContext& context) {
  // Read first, so that the snapshot of each key is in the list.
  const std::vector<Succession> successions = TRY(etcd::retry_while_compacted(
      context, [&] { return list_successions(etcd, std::string(kSuccessors), 0, context); }));
  std::set<InodeId> original_ids;
  for (const ImageRoot& root : TRY(list_snapshot_roots(etcd, "", context))) {
    for (const PathComponent& component : root.origin.value().path) original_ids.insert(component.id);
  }
  const std::map<InodeId, InodeId> result_ids = match_directories(target, result);
  std::vector<etcd::Operation> writes;
  std::set<InodeId> replaced_ids;  // Those of `original_ids` that this edit gives a successor.
  const auto add_successor = [&](InodeId original_id, InodeId present_id) {
    const auto found = result_ids.find(present_id);
    if (found != result_ids.end() && replaced_ids.insert(original_id).second) {
      writes.emplace_back(etcd::Put{Succession{original_id, found->second}.format_key()});
    }
  };
  for (const InodeId id : original_ids) add_successor(id, id);
  for (const Succession& succession : successions) {
    if (original_ids.contains(succession.original_id)) add_successor(succession.original_id, succession.successor_id);
  }
  for (const Succession& succession : successions) {
    const bool is_obsolete = !original_ids.contains(succession.original_id) ||
                             (replaced_ids.contains(succession.original_id) &&
                              !TRY(etcd.get(keys::format_attributes(succession.successor_id), context)));
    if (is_obsolete) writes.emplace_back(etcd::Delete{succession.format_key()});
  }
  TRY(etcd.execute_in_batches(writes, context));
  return {};
}

Result<std::vector<InodeId>> list_directory_successors(etcd::KeyValueStore& etcd, InodeId id, etcd::Sequence sequence,
                                                       const CallContext& context) {
  const auto successions = TRY(list_successions(etcd, keys::format_prefix(kSuccessors, id), sequence, context));
  return successions | std::views::transform(&Succession::successor_id) | std::ranges::to<std::vector>();
}

}  // namespace sparsefs::metadata
