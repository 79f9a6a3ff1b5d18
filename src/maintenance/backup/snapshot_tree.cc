#include "maintenance/backup/snapshot_tree.h"

#include <sys/stat.h>

#include "maintenance/backup/metadata_image.h"
#include "metadata/history/unsynced_writes.h"
#include "metadata/keys.h"
#include "metadata/records.h"

namespace sparsefs::maintenance {

using metadata::Inode;
using metadata::InodeId;
namespace keys = metadata::keys;

Result<std::shared_ptr<const SnapshotTree>> SnapshotTree::load(store::ChunkStore& store,
                                                               const metadata::ImageRoot& root,
                                                               const ContextFactory& contexts) {
  auto tree = std::make_shared<SnapshotTree>();
  tree->root_ = root;
  InodeId inode_id = 0;
  std::vector<etcd::KeyValue> inode_keys;
  std::vector<metadata::UnsyncedWrite> unsynced_writes;
  const auto finish_inode = [&]() -> Status {
    if (inode_keys.empty()) return {};
    tree->inodes_[inode_id] = TRY(metadata::decode_inode(inode_id, std::exchange(inode_keys, {}), 0)).inode;
    return {};
  };
  const auto add_key = [&](const etcd::Put& key) -> Status {
    if (key.key.starts_with(keys::kEntries)) {
      const InodeId parent = TRY(keys::parse_number(key.key, keys::kEntries));
      const InodeId id = TRY(metadata::decode_entry({key.key, key.value})).id;
      tree->entries_[{parent, key.key.substr(keys::kEntries.size() + keys::kNumberLength + 1)}] = id;
    } else if (key.key.starts_with(keys::kInodes)) {
      const InodeId id = TRY(keys::parse_number(key.key, keys::kInodes));
      if (id != inode_id) TRY(finish_inode());
      inode_id = id;
      inode_keys.push_back({key.key, key.value});
    } else if (const auto write = TRY(metadata::try_decode_unsynced_write({key.key, key.value}))) {
      unsynced_writes.push_back(*write);
    }
    return {};
  };
  TRY(read_image(store, root.image.value(), add_key, contexts));
  TRY(finish_inode());
  // As of the snapshot, such a file has no contents yet. It must not read as an empty one.
  std::set<InodeId> omitted_ids;
  for (const metadata::UnsyncedWrite& write : unsynced_writes) {
    if (metadata::is_unpublished_first_save(write, TRY(tree->get_inode(write.inode_id)).head))
      omitted_ids.insert(write.inode_id);
  }
  std::erase_if(tree->entries_, [&](const auto& entry) { return omitted_ids.contains(entry.second); });
  TRY(tree->count_links());
  return tree;
}

Status SnapshotTree::count_links() {
  for (auto& [id, inode] : inodes_) inode.link_count = S_ISDIR(inode.mode) ? 2 : 0;
  for (const auto& [name, id] : entries_) {
    if (!inodes_.contains(id) || !inodes_.contains(name.parent)) {
      return make_error(ErrorCode::kCorrupt, "the image lacks inode {} or {}", id, name.parent);
    }
    ++inodes_[S_ISDIR(inodes_[id].mode) ? name.parent : id].link_count;
    names_.emplace(id, &name);
  }
  return {};
}

Result<Inode> SnapshotTree::get_inode(InodeId id) const {
  const auto inode = inodes_.find(id);
  if (inode == inodes_.end()) return make_error(ErrorCode::kNotFound, "inode {} is not in the snapshot", id);
  return inode->second;
}

Result<Inode> SnapshotTree::lookup_entry(const metadata::EntryName& name) const {
  if (const auto entry = entries_.find(name); entry != entries_.end()) return get_inode(entry->second);
  return make_error(ErrorCode::kNotFound, "{} is not in the snapshot", metadata::quote_name(name.name));
}

std::optional<metadata::EntryName> SnapshotTree::find_name(InodeId id) const {
  const auto name = names_.find(id);
  return name == names_.end() ? std::nullopt : std::optional(*name->second);
}

std::vector<metadata::DirectoryEntry> SnapshotTree::list_directory(InodeId id, const std::string& after) const {
  std::vector<metadata::DirectoryEntry> page;
  for (auto entry = entries_.upper_bound({id, after});
       entry != entries_.end() && entry->first.parent == id && page.size() < metadata::kDirectoryPageSize; ++entry) {
    page.push_back({entry->first.name, inodes_.at(entry->second)});
  }
  return page;
}

void SnapshotTree::visit_files(InodeId id, const FileVisitor& visitor) const {
  if (!inodes_.contains(id)) return;
  // All entries share one path, since a copy for each would take their count times the depth of the tree.
  struct PendingEntry {
    size_t parent_path_size = 0;
    std::string_view name;  // Empty for `id`.
    InodeId id = 0;
  };
  std::string path;
  for (std::vector<PendingEntry> pending{{.id = id}}; !pending.empty();) {
    const PendingEntry current = pending.back();
    pending.pop_back();
    path.resize(current.parent_path_size);
    if (!current.name.empty()) path.append("/").append(current.name);
    if (const Inode& inode = inodes_.at(current.id); S_ISREG(inode.mode)) visitor(path, inode);
    for (auto entry = entries_.upper_bound({current.id, ""});
         entry != entries_.end() && entry->first.parent == current.id; ++entry) {
      pending.push_back({path.size(), entry->first.name, entry->second});
    }
  }
}

}  // namespace sparsefs::maintenance
