#include "maintenance/backup/snapshot_manager.h"

#include <sys/stat.h>

#include <climits>

#include "etcd/compaction_hold.h"
#include "maintenance/backup/metadata_image.h"
#include "metadata/keys.h"
#include "metadata/namespace/namespace_transaction.h"

namespace sparsefs::maintenance {
namespace {

using metadata::ImageRoot;
using metadata::LocatedSnapshot;
using metadata::quote_name;

constexpr Duration kCleanupTimeout{2000};

// The kernel has checked the caller's access to `base`, but not to the directories, present or removed, below it.
bool is_visible(const LocatedSnapshot& snapshot, const metadata::Inode& base, uint32_t uid) {
  const metadata::SnapshotOrigin& origin = snapshot.root.origin.value();
  if (uid == 0 || uid == origin.owner_uid || uid == origin.directory_uid) return true;
  return snapshot.path.empty() && (snapshot.removed_directory_count == 0 ||
                                   (snapshot.removed_directory_count == 1 && base.uid == origin.directory_uid));
}

Status check_path_length(std::span<const metadata::PathComponent> path) {
  size_t length = 0;
  for (const metadata::PathComponent& component : path) length += 1 + component.name.size();
  if (length < PATH_MAX) return {};
  return make_error(ErrorCode::kNameTooLong, "the directory's path has {} bytes, and the limit is {}", length,
                    PATH_MAX - 1);
}

Result<std::optional<ImageRoot>> read_root(etcd::KeyValueStore& etcd, const std::string& root_name,
                                           const CallContext& context) {
  const auto key = TRY(etcd.get(metadata::format_image_root_key(root_name), context));
  if (!key) return std::nullopt;
  return TRY(metadata::decode_image_root(*key));
}

}  // namespace

std::string format_qualified_name(const ImageRoot& root) {
  const std::string suffix = std::format("@{}", root.sequence);
  return metadata::get_snapshot_name(root).substr(0, metadata::kMaxNameLength - suffix.size()) + suffix;
}

std::string_view get_name_filter(std::string_view qualified_name) {
  return qualified_name.substr(0, qualified_name.size() < metadata::kMaxNameLength ? qualified_name.rfind('@') : 0);
}

Result<ImageRoot> SnapshotManager::create_snapshot(metadata::InodeId directory_id, const std::string& name,
                                                   uint32_t uid, const ContextFactory& contexts) {
  TRY(metadata::validate_name(name));
  const CallContext context = contexts.make_context();
  const metadata::Inode directory = TRY(metadata::read_inode(etcd_, directory_id, 0, context)).inode;
  if (etcd_.get_format_version() < metadata::kMinSnapshotFormatVersion) {
    return make_error(ErrorCode::kUnsupported,
                      "snapshots need format version {}, and the cluster has {}: upgrade every process first",
                      metadata::kMinSnapshotFormatVersion, etcd_.get_format_version());
  }
  if (!S_ISDIR(directory.mode)) return make_error(ErrorCode::kNotDirectory, "only a directory has snapshots");
  if (uid != 0 && uid != directory.uid) {
    return make_error(ErrorCode::kPermissionDenied, "only the directory's owner (uid {}) or root may take a snapshot",
                      directory.uid);
  }
  const auto existing = find_snapshot(directory, "", name, uid, context);
  if (existing) {
    return make_error(ErrorCode::kExists, "snapshot {} already exists{}", quote_name(name),
                      existing->root.image ? "" : ", unfinished; `sparsefs snapshot delete` cancels it");
  }
  if (existing.error().code != ErrorCode::kNotFound) return std::unexpected(existing.error());
  const auto path = TRY(metadata::read_directory_path(etcd_, directory_id, context));
  TRY(check_path_length(path));
  return etcd::retry_with_compaction_hold(etcd_, context, [&](const CallContext&) {
    return create_root({.name = metadata::format_snapshot_root_name(name, directory_id),
                        .time = get_wall_time(),
                        .origin = metadata::SnapshotOrigin{uid, directory.uid, path}},
                       contexts);
  });
}

Result<ImageRoot> SnapshotManager::create_root(const ImageRoot& prototype, const ContextFactory& contexts) {
  const auto pin = TRY(session_.create_upload_pin(contexts.make_context()));
  const ImageRoot pending = TRY(metadata::begin_image_root(etcd_, prototype, *pin, contexts.make_context()));
  Result<ImageRoot> root = store_image(pending, *pin, contexts);
  // Also for a caller that was killed. If this fails too, the next collection deletes the root.
  if (!root) std::ignore = metadata::delete_image_root(etcd_, pending, {make_deadline(kCleanupTimeout)});
  return root;
}

Result<uint64_t> SnapshotManager::count_existing_entries(const ImageRoot& pending, const CallContext& context) {
  uint64_t older_count = 0;
  uint64_t entry_count = 0;
  for (const ImageRoot& root : TRY(metadata::list_snapshot_roots(etcd_, "", context))) {
    if (root.sequence < pending.sequence) ++older_count;
    entry_count += root.origin.value().entry_count;
  }
  if (older_count < limits_.max_snapshot_count) return entry_count;
  return make_error(ErrorCode::kTooLarge,
                    "the cluster has {} snapshots, which is the limit: remove one with `sparsefs snapshot delete`",
                    limits_.max_snapshot_count);
}

Result<ImageRoot> SnapshotManager::store_image(ImageRoot root, const metadata::UploadPin& pin,
                                               const ContextFactory& contexts) {
  const uint64_t existing_entry_count = TRY(count_existing_entries(root, contexts.make_context()));
  metadata::SnapshotOrigin& origin = root.origin.value();
  ImageWriter writer(store_, root.upload_id, contexts);
  const auto add_key = [&](const etcd::Put& key) -> Status {
    ++root.key_count;
    if (key.key.starts_with(metadata::keys::kEntries)) ++origin.entry_count;
    if (origin.entry_count > limits_.max_entry_count) {
      return make_error(ErrorCode::kTooLarge, "the tree has more than {} entries, which is the limit of a snapshot",
                        limits_.max_entry_count);
    }
    if (existing_entry_count + origin.entry_count > limits_.max_total_entry_count) {
      return make_error(ErrorCode::kTooLarge,
                        "all snapshots together would exceed the limit of {} entries: remove one with `sparsefs "
                        "snapshot delete`",
                        limits_.max_total_entry_count);
    }
    if (metadata::keys::is_head_or_history_entry(key.key)) {
      origin.byte_count += TRY(metadata::decode_commit({key.key, key.value})).entry.head.revision.size;
    }
    return writer.add_key(key);
  };
  TRY(metadata::scan_tree_keys(etcd_, metadata::get_snapshot_directory_id(root), root.sequence, add_key,
                               contexts.make_context()));
  root.image = TRY(writer.finish_image());
  TRY(publish_image(etcd_, store_, root, pin, contexts.make_context()));
  return root;
}

Status SnapshotManager::delete_snapshot(const metadata::Inode& base, const std::string& path, const std::string& name,
                                        uint32_t uid, const CallContext& context) {
  const ImageRoot root = TRY(find_snapshot(base, path, name, uid, context)).root;
  if (const uint32_t owner_uid = root.origin.value().owner_uid; uid != 0 && uid != owner_uid) {
    return make_error(ErrorCode::kPermissionDenied, "only its owner (uid {}) or root may delete snapshot {}", owner_uid,
                      quote_name(name));
  }
  TRY(metadata::delete_image_root(etcd_, root, context));
  if (root.image) return {};
  // The deletion of a pending root does nothing if its creation has finished meanwhile.
  const std::optional<ImageRoot> finished = TRY(read_root(etcd_, root.name, context));
  if (!finished || finished->upload_id != root.upload_id) return {};
  return metadata::delete_image_root(etcd_, *finished, context);
}

Result<std::vector<LocatedSnapshot>> SnapshotManager::list_snapshots(const metadata::Inode& base, std::string_view name,
                                                                     uint32_t uid, const CallContext& context) {
  const std::vector<ImageRoot> roots = TRY(metadata::list_snapshot_roots(etcd_, name, context));
  std::vector<LocatedSnapshot> snapshots = TRY(metadata::locate_snapshots(etcd_, roots, base.id, context));
  std::erase_if(snapshots, [&](const LocatedSnapshot& snapshot) { return !is_visible(snapshot, base, uid); });
  return snapshots;
}

Result<LocatedSnapshot> SnapshotManager::find_snapshot(const metadata::Inode& base, const std::string& path,
                                                       const std::string& name, uint32_t uid,
                                                       const CallContext& context) {
  TRY(metadata::validate_name(name));
  if (path.empty()) {
    auto root = TRY(read_root(etcd_, metadata::format_snapshot_root_name(name, base.id), context));
    if (root) return LocatedSnapshot{*std::move(root)};
  }
  std::optional<LocatedSnapshot> found;
  for (LocatedSnapshot& snapshot : TRY(list_snapshots(base, name, uid, context))) {
    if (snapshot.path == path && (!found || found->removed_directory_count > 0)) found = std::move(snapshot);
  }
  if (found) return *std::move(found);
  if (name.contains('@')) {
    for (LocatedSnapshot& snapshot : TRY(list_snapshots(base, get_name_filter(name), uid, context))) {
      if (snapshot.path == path && format_qualified_name(snapshot.root) == name) return std::move(snapshot);
    }
  }
  return make_error(ErrorCode::kNotFound, "there is no snapshot {}{}; `sparsefs snapshot list` lists them",
                    quote_name(name), path.empty() ? "" : " of " + quote_name(path));
}

SnapshotManager::TreePointer SnapshotManager::find_cached_tree(etcd::Sequence id) {
  const auto found = std::ranges::find(cached_trees_, id, [](const auto& tree) { return tree->get_root().sequence; });
  if (found == cached_trees_.end()) return nullptr;
  cached_trees_.splice(cached_trees_.begin(), cached_trees_, found);
  return *found;
}

Result<SnapshotManager::TreePointer> SnapshotManager::load_tree(const ImageRoot& root, const ContextFactory& contexts) {
  if (!root.image) return make_error(ErrorCode::kNotFound, "snapshot {} is unfinished", root.sequence);
  if (const MutexLock lock(mutex_); TreePointer cached = find_cached_tree(root.sequence)) return cached;
  Result<TreePointer> tree = SnapshotTree::load(store_, root, contexts);
  if (!tree) {
    // The image is not pinned, so a deletion may have let collection take it.
    const bool is_deleted = TRY(read_root(etcd_, root.name, contexts.make_context())) != root;
    return make_error(is_deleted ? ErrorCode::kNotFound : ErrorCode::kIo, "cannot read snapshot {}: {}", root.sequence,
                      tree.error().message);
  }
  const MutexLock lock(mutex_);
  if (TreePointer cached = find_cached_tree(root.sequence)) return cached;
  cached_entry_count_ += (*tree)->get_entry_count();
  while (!cached_trees_.empty() && (cached_entry_count_ > limits_.max_cached_entry_count ||
                                    cached_trees_.size() >= limits_.max_cached_tree_count)) {
    cached_entry_count_ -= cached_trees_.back()->get_entry_count();
    cached_trees_.pop_back();
  }
  cached_trees_.push_front(*tree);
  return tree;
}

Result<SnapshotManager::TreePointer> SnapshotManager::load_tree_by_id(etcd::Sequence id,
                                                                      const ContextFactory& contexts) {
  if (const MutexLock lock(mutex_); TreePointer cached = find_cached_tree(id)) return cached;
  for (const ImageRoot& root : TRY(metadata::list_snapshot_roots(etcd_, "", contexts.make_context()))) {
    if (root.sequence == id) return load_tree(root, contexts);
  }
  return make_error(ErrorCode::kNotFound, "snapshot {} has been deleted", id);
}

}  // namespace sparsefs::maintenance
