#include "metadata/edit/tree_state.h"

#include <sys/stat.h>

#include <map>

#include "base/hash.h"
#include "etcd/compaction_hold.h"
#include "metadata/backup/snapshots.h"
#include "metadata/edit/edit_collection.h"
#include "metadata/edit/lineage.h"
#include "metadata/keys.h"
#include "metadata/records.h"

namespace sparsefs::metadata {
namespace {

Result<TreeState> scan_tree(etcd::KeyValueStore& etcd, InodeId id, const CallContext& context) {
  TreeState tree{.sequence = TRY(etcd.execute({.on_success = {etcd::Get{keys::kFormat}}}, context)).revision};
  std::map<EntryName, InodeId> entries;
  std::map<InodeId, std::vector<etcd::KeyValue>> inode_keys;
  const auto add_key = [&](const etcd::Put& key) -> Status {
    if (key.key.starts_with(keys::kInodes)) {
      inode_keys[TRY(keys::parse_number(key.key, keys::kInodes))].push_back({key.key, key.value});
    }
    if (!key.key.starts_with(keys::kEntries)) return {};
    const InodeId parent = TRY(keys::parse_number(key.key, keys::kEntries));
    const std::string name = key.key.substr(keys::format_entry({parent}).size());
    entries[{parent, name}] = TRY(decode_entry({key.key, key.value})).id;
    if (entries.size() <= kMaxTreeEntryCount) return {};
    return make_error(ErrorCode::kTooLarge, "the tree has more than {} entries", kMaxTreeEntryCount);
  };
  TRY(scan_tree_keys(etcd, id, tree.sequence, add_key, context));

  const auto add_entry = [&](size_t parent_index, const std::string& name, InodeId entry_id) -> Status {
    StoredInode stored = TRY(decode_inode(entry_id, inode_keys[entry_id], 0));
    if (is_being_collected(stored.inode)) {
      return make_error(ErrorCode::kNotFound, "edits have replaced directory {}, which is no longer retained",
                        entry_id);
    }
    tree.entries.push_back(
        {parent_index, name, std::move(stored.inode),
         stored.head_commit_id.empty() ? "" : keys::format_history_entry(entry_id, stored.head_commit_id)});
    return {};
  };
  TRY(add_entry(0, "", id));
  for (size_t index = 0; index < tree.entries.size(); ++index) {
    const InodeId parent = tree.entries[index].inode.id;
    for (auto entry = entries.lower_bound({parent}); entry != entries.end() && entry->first.parent == parent; ++entry) {
      TRY(add_entry(index, entry->first.name, entry->second));
    }
  }
  return tree;
}

}  // namespace

std::string TreeState::format_path(size_t index) const {
  std::string path;
  for (; index != 0; index = entries[index].parent_index) path.insert(0, "/" + entries[index].name);
  return quote_name("." + path);
}

std::string TreeState::compute_hash() const {
  Hash hash{};
  for (const TreeEntry& entry : entries) {
    Inode attributes = entry.inode;
    attributes.atime = attributes.ctime = {};
    attributes.policy = {};  // It is inherited.
    const std::string text = std::format("{} {} {} {}/{}", entry.parent_index, attributes.id, attributes.head.sequence,
                                         entry.name, make_attributes_put(attributes).value);
    hash = sparsefs::compute_hash({hash.bytes, as_byte_span(text)});
  }
  return encode_hex(hash.bytes);
}

Result<TreeState> read_tree_state(etcd::KeyValueStore& etcd, InodeId id, const CallContext& context) {
  return etcd::retry_with_compaction_hold(etcd, context,
                                          [&](const CallContext& attempt) { return scan_tree(etcd, id, attempt); });
}

std::vector<const TreeEntry*> match_entries(const TreeState& tree, const TreeState& other) {
  std::map<EntryName, const TreeEntry*> other_entries;
  std::map<InodeId, const TreeEntry*> lineage_entries;
  for (size_t index = 0; index < other.entries.size(); ++index) {
    const TreeEntry& entry = other.entries[index];
    other_entries[{index == 0 ? 0 : other.entries[entry.parent_index].inode.id, entry.name}] = &entry;
    lineage_entries.emplace(get_lineage_id(entry.inode), &entry);
  }
  std::vector<const TreeEntry*> matches;
  for (const TreeEntry& entry : tree.entries) {
    const TreeEntry* parent = matches.empty() ? nullptr : matches[entry.parent_index];
    const auto found = other_entries.find({parent == nullptr ? 0 : parent->inode.id, entry.name});
    const bool is_match =
        found != other_entries.end() && (found->second->inode.mode & S_IFMT) == (entry.inode.mode & S_IFMT);
    const auto renamed = lineage_entries.find(get_lineage_id(entry.inode));
    matches.push_back(is_match ? found->second : renamed != lineage_entries.end() ? renamed->second : nullptr);
  }
  return matches;
}

}  // namespace sparsefs::metadata
