#include "metadata/backup/snapshots.h"

#include <map>
#include <ranges>
#include <set>

#include "base/context_factory.h"
#include "base/thread_pool.h"
#include "etcd/compaction_retry.h"
#include "metadata/edit/directory_successors.h"
#include "metadata/edit/edit_names.h"
#include "metadata/history/unsynced_writes.h"
#include "metadata/keys.h"
#include "metadata/records.h"

namespace sparsefs::metadata {
namespace {

constexpr std::string_view kSnapshotRootPrefix = "snapshot/";
constexpr size_t kInodesPerTransaction = 32;
constexpr size_t kInodesPerGroup = 2048;  // Their keys are in memory together.
constexpr size_t kScanConcurrency = 8;

// Finds the paths of directories as of one sequence, that of its first read, and reads no key twice.
class PathReader {
 public:
  PathReader(etcd::KeyValueStore& etcd, const CallContext& context) : etcd_(etcd), context_(context) {}

  // Reads in batches all that is needed for the directories of `roots` that have not moved.
  Status prefetch_paths(std::span<const ImageRoot> roots) {
    TRY(find_parent(kRootInodeId));
    std::map<InodeId, EntryName> names;
    for (const ImageRoot& root : roots) {
      InodeId parent = kRootInodeId;
      for (const auto& [id, name] : root.origin.value().path) names[id] = {std::exchange(parent, id), name};
    }
    for (const auto batch : names | std::views::chunk(kInodesPerTransaction)) {
      etcd::Transaction read;
      for (const auto& [id, name] : batch) {
        read.add_get(make_inode_get(id, sequence_));
        read.add_get({.key = keys::format_entry(name), .revision = sequence_});
      }
      const auto result = TRY(etcd_.execute(read, context_));
      for (size_t index = 0; const auto& [id, name] : batch) {
        TRY(add_inode(id, result.results.at(index++)));
        for (const etcd::KeyValue& key : result.results.at(index++)) TRY(add_entry(key));
      }
    }
    return {};
  }

  // Returns 0 if the directory has been removed.
  Result<InodeId> find_parent(InodeId id) {
    if (!parents_.contains(id)) {
      const auto result = TRY(etcd_.execute({.on_success = {make_inode_get(id, sequence_)}}, context_));
      if (sequence_ == 0) sequence_ = result.revision;
      TRY(add_inode(id, result.results.at(0)));
    }
    return parents_[id];
  }

  // False if the directory has been removed, or belongs to an edit, as one does that an edit has replaced.
  Result<bool> has_path(InodeId id) {
    while (id != kRootInodeId && id != 0) id = TRY(find_parent(id));
    return id != 0;
  }

  // Returns `id`, or the directory that edits have put in its place, or 0 if neither has a path.
  Result<InodeId> find_present_directory(InodeId id) {
    if (TRY(has_path(id))) return id;
    const auto [present, is_new] = successors_.emplace(id, 0);
    if (!is_new) return present->second;
    for (const InodeId successor_id : TRY(list_directory_successors(etcd_, id, sequence_, context_))) {
      if (TRY(has_path(successor_id))) present->second = successor_id;
    }
    return present->second;
  }

  Result<std::vector<PathComponent>> read_path(InodeId id) {
    std::vector<PathComponent> path;
    while (id != kRootInodeId) {
      const InodeId parent = TRY(find_parent(id));
      if (parent == 0) return make_error(ErrorCode::kNotFound, "directory {} has been removed", id);
      if (!names_.contains(id)) {
        TRY(etcd_.scan(keys::format_prefix(keys::kEntries, parent), sequence_,
                       std::bind_front(&PathReader::add_entry, this), context_));
      }
      path.push_back({id, names_[id]});
      id = parent;
    }
    std::ranges::reverse(path);
    return path;
  }

 private:
  Status add_inode(InodeId id, std::span<const etcd::KeyValue> inode_keys) {
    parents_[id] = inode_keys.empty() ? 0 : TRY(decode_inode(id, inode_keys, 0)).inode.parent;
    return {};
  }

  Status add_entry(const etcd::KeyValue& key) {
    const EntryRecord entry = TRY(decode_entry(key));
    if (entry.is_directory) names_[entry.id] = key.key.substr(keys::kEntries.size() + keys::kNumberLength + 1);
    return {};
  }

  etcd::KeyValueStore& etcd_;
  const CallContext& context_;
  etcd::Sequence sequence_ = 0;
  std::map<InodeId, InodeId> parents_{{kEditRootId, 0}};
  std::map<InodeId, std::string> names_;
  std::map<InodeId, InodeId> successors_;
};

Result<std::optional<LocatedSnapshot>> locate_snapshot(PathReader& reader, const ImageRoot& root,
                                                       std::span<const PathComponent> base_path) {
  const std::vector<PathComponent>& original_path = root.origin.value().path;
  auto first_removed = original_path.end();
  std::vector<PathComponent> path;
  for (; first_removed != original_path.begin(); --first_removed) {
    const InodeId id = TRY(reader.find_present_directory(std::prev(first_removed)->id));
    if (id == 0) continue;
    path = TRY(reader.read_path(id));
    break;
  }
  path.insert(path.end(), first_removed, original_path.end());
  if (!std::ranges::equal(path | std::views::take(base_path.size()), base_path, {}, &PathComponent::name,
                          &PathComponent::name)) {
    return std::nullopt;
  }
  std::filesystem::path relative_path;
  for (const PathComponent& component : path | std::views::drop(base_path.size())) relative_path /= component.name;
  return LocatedSnapshot{root, relative_path, static_cast<size_t>(original_path.end() - first_removed)};
}

Status visit_inodes(etcd::KeyValueStore& etcd, const std::set<InodeId>& ids, etcd::Sequence sequence,
                    const BackupKeyVisitor& visitor, const ContextFactory& contexts) {
  const std::vector<InodeId> sorted_ids(ids.begin(), ids.end());
  ThreadPool pool("tree-scan", kScanConcurrency);
  for (const auto group : sorted_ids | std::views::chunk(kInodesPerGroup)) {
    const auto batches = group | std::views::chunk(kInodesPerTransaction);
    std::vector<std::vector<std::vector<etcd::KeyValue>>> replies(batches.size());
    TRY(pool.run_parallel(batches.size(), kScanConcurrency, [&](size_t index) -> Status {
      etcd::Transaction read;
      for (const InodeId id : batches[index]) {
        read.add_get(make_inode_get(id, sequence));
        read.add_get(make_unsynced_write_get(id, sequence));
      }
      replies[index] = TRY(etcd.execute(read, contexts.make_context())).results;
      return {};
    }));
    for (const etcd::KeyValue& key : replies | std::views::join | std::views::join) {
      const std::optional<UnsyncedWrite> write = TRY(try_decode_unsynced_write(key));
      if (write && write->cause != UnsyncedCause::kPolicy) continue;
      const std::string value = TRY(get_portable_value(key));
      TRY(visitor({key.key, value}));
    }
  }
  return {};
}

}  // namespace

std::string format_snapshot_root_name(std::string_view name, InodeId directory_id) {
  return std::format("{}{}/{:016x}", kSnapshotRootPrefix, name, directory_id);
}

std::string get_snapshot_name(const ImageRoot& root) {
  return root.name.substr(kSnapshotRootPrefix.size(), root.name.rfind('/') - kSnapshotRootPrefix.size());
}

InodeId get_snapshot_directory_id(const ImageRoot& root) {
  const std::vector<PathComponent>& path = root.origin.value().path;
  return path.empty() ? kRootInodeId : path.back().id;
}

Result<std::vector<ImageRoot>> list_snapshot_roots(etcd::KeyValueStore& etcd, std::string_view name,
                                                   const CallContext& context) {
  const std::string prefix = std::format("{}{}{}", kSnapshotRootPrefix, name, name.empty() ? "" : "/");
  std::vector<ImageRoot> roots = TRY(list_image_roots(etcd, prefix, context)).roots;
  std::erase_if(roots, [](const ImageRoot& root) { return !root.origin; });
  return roots;
}

Result<std::vector<PathComponent>> read_directory_path(etcd::KeyValueStore& etcd, InodeId id,
                                                       const CallContext& context) {
  return etcd::retry_while_compacted(context, [&] { return PathReader(etcd, context).read_path(id); });
}

Result<InodeId> find_present_directory(etcd::KeyValueStore& etcd, InodeId id, const CallContext& context) {
  return etcd::retry_while_compacted(context, [&] { return PathReader(etcd, context).find_present_directory(id); });
}

Result<std::vector<LocatedSnapshot>> locate_snapshots(etcd::KeyValueStore& etcd, std::span<const ImageRoot> roots,
                                                      InodeId base_id, const CallContext& context) {
  if (roots.empty()) return std::vector<LocatedSnapshot>();
  return etcd::retry_while_compacted(context, [&]() -> Result<std::vector<LocatedSnapshot>> {
    PathReader reader(etcd, context);
    TRY(reader.prefetch_paths(roots));
    const std::vector<PathComponent> base_path = TRY(reader.read_path(base_id));
    std::vector<LocatedSnapshot> snapshots;
    for (const ImageRoot& root : roots) {
      if (auto snapshot = TRY(locate_snapshot(reader, root, base_path))) snapshots.push_back(*std::move(snapshot));
    }
    return snapshots;
  });
}

Status scan_tree_keys(etcd::KeyValueStore& etcd, InodeId id, etcd::Sequence sequence, const BackupKeyVisitor& visitor,
                      const CallContext& context) {
  const ContextFactory contexts(context);
  std::set<InodeId> inode_ids{id};
  std::vector<InodeId> pending_directories{id};
  const auto visit_entry = [&](const etcd::KeyValue& key) -> Status {
    const EntryRecord entry = TRY(decode_entry(key));
    if (inode_ids.insert(entry.id).second && entry.is_directory) pending_directories.push_back(entry.id);
    return visitor({key.key, key.value});
  };
  while (!pending_directories.empty()) {
    const std::string prefix = keys::format_prefix(keys::kEntries, pending_directories.back());
    pending_directories.pop_back();
    TRY(etcd.scan(prefix, sequence, visit_entry, contexts.make_context()));
  }
  return visit_inodes(etcd, inode_ids, sequence, visitor, contexts);
}

}  // namespace sparsefs::metadata
