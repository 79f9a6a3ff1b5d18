#include "maintenance/audit/fsck_scope.h"

#include <sys/stat.h>

#include <ranges>

#include "etcd/compaction_hold.h"
#include "maintenance/backup/metadata_image.h"
#include "maintenance/backup/snapshot_tree.h"
#include "metadata/backup/snapshots.h"
#include "metadata/keys.h"
#include "metadata/namespace/inode_paths.h"

namespace sparsefs::maintenance {
namespace {

using metadata::CollectionRoot;
using metadata::ImageRoot;
using metadata::InodeId;

// As of the snapshot's creation.
std::string format_snapshot_path(const ImageRoot& snapshot) {
  std::string path;
  for (const metadata::PathComponent& component : snapshot.origin.value().path) path += "/" + component.name;
  return path + "/.sparsefs/snapshots/" + metadata::get_snapshot_name(snapshot);
}

class ScopeReader {
 public:
  ScopeReader(etcd::KeyValueStore& etcd, store::ChunkStore& store, const FsckScope& scope,
              const ContextFactory& contexts)
      : etcd_(etcd), store_(store), scope_(scope), contexts_(contexts) {}

  Result<std::vector<CollectionRoot>> list_roots() {
    std::vector<CollectionRoot> roots;
    if (scope_.snapshot_id == 0) roots = TRY(list_retained_roots(etcd_, contexts_));
    if (scope_.snapshot_id == 0 && scope_.inode_id != metadata::kRootInodeId) {
      const std::set<InodeId> ids = TRY(etcd::retry_with_compaction_hold(
          etcd_, contexts_.make_context(), std::bind_front(&ScopeReader::list_inodes, this)));
      std::erase_if(roots, [&](const CollectionRoot& root) { return !ids.contains(root.inode_id); });
    }
    snapshots_ = TRY(list_snapshots());
    for (const ImageRoot& snapshot : snapshots_) {
      roots.push_back({CollectionRoot::Kind::kImage, 0, {snapshot.image.value(), snapshot.sequence}});
      std::set<InodeId> ids;
      const auto add_file = [&](const std::string&, const metadata::Inode& file) {
        if (!ids.insert(file.id).second) return;
        roots.push_back({CollectionRoot::Kind::kImage, file.id, {file.head.revision, snapshot.sequence}});
      };
      const InodeId top_id = scope_.snapshot_id == 0 ? metadata::get_snapshot_directory_id(snapshot) : scope_.inode_id;
      TRY(visit_files(snapshot, top_id, add_file));
    }
    if (scope_.snapshot_id == 0 && scope_.inode_id == metadata::kRootInodeId) TRY(append_backup_revisions(roots));
    return roots;
  }

  Status fill_paths(FsckReport& report) {
    std::set<InodeId> file_ids;
    std::map<etcd::Sequence, std::map<InodeId, DamagedRevision*>> damage_by_snapshot;
    for (DamagedRevision& damage : report.damaged_revisions) {
      if (damage.root.kind == CollectionRoot::Kind::kImage && backup_ids_.contains(damage.root.head.sequence)) {
        const std::string file = damage.root.inode_id == 0 ? "" : std::format("inode {} in ", damage.root.inode_id);
        damage.snapshot_path = std::format("({}backup {})", file, damage.root.head.sequence);
      } else if (damage.root.kind == CollectionRoot::Kind::kImage) {
        damage_by_snapshot[damage.root.head.sequence][damage.root.inode_id] = &damage;
      } else {
        file_ids.insert(damage.root.inode_id);
      }
    }
    for (const ImageRoot& snapshot : snapshots_) {
      const auto& damage = damage_by_snapshot[snapshot.sequence];
      if (damage.empty()) continue;
      const auto set_path = [&](const std::string& path, const metadata::Inode& file) {
        if (damage.contains(file.id)) damage.at(file.id)->snapshot_path = format_snapshot_path(snapshot) + path;
      };
      set_path("", {.id = 0});
      TRY(visit_files(snapshot, metadata::get_snapshot_directory_id(snapshot), set_path));
    }
    if (file_ids.empty()) return {};
    report.paths = TRY(metadata::find_inode_paths(etcd_, file_ids, contexts_.make_context()));
    return {};
  }

 private:
  // Adds each backup's image, and the revisions that neither `roots` nor a newer backup has.
  Status append_backup_revisions(std::vector<CollectionRoot>& roots) {
    format::ChunkSet root_nodes;
    for (const CollectionRoot& root : roots) {
      if (root.head.revision.root) root_nodes.insert(*root.head.revision.root);
    }
    const metadata::ImageRootList list =
        TRY(metadata::list_image_roots(etcd_, metadata::kBackupRootPrefix, contexts_.make_context()));
    for (const ImageRoot& backup : list.roots | std::views::reverse) {
      if (!backup.image) continue;
      backup_ids_.insert(backup.sequence);
      const size_t first_index = roots.size();
      // A damaged image is a root itself, so the check reports it.
      const Status status = append_image_revisions(store_, backup, root_nodes, roots, contexts_);
      if (!has_error_code(status, ErrorCode::kNotFound) && !has_error_code(status, ErrorCode::kCorrupt)) TRY(status);
      for (CollectionRoot& root : std::span(roots).subspan(first_index)) {
        root.kind = CollectionRoot::Kind::kImage;
        root.head.sequence = backup.sequence;
      }
    }
    return {};
  }

  Result<std::set<InodeId>> list_inodes(const CallContext& context) {
    const etcd::Sequence sequence =
        TRY(etcd_.execute({.on_success = {etcd::Get{metadata::keys::kFormat}}}, context)).revision;
    std::set<InodeId> ids{scope_.inode_id};
    const auto add_entry = [&](const etcd::Put& key) -> Status {
      if (key.key.starts_with(metadata::keys::kEntries))
        ids.insert(TRY(metadata::decode_entry({key.key, key.value})).id);
      return {};
    };
    TRY(metadata::scan_tree_keys(etcd_, scope_.inode_id, sequence, add_entry, context));
    return ids;
  }

  Result<std::vector<ImageRoot>> list_snapshots() {
    const CallContext context = contexts_.make_context();
    std::vector<ImageRoot> snapshots = TRY(metadata::list_snapshot_roots(etcd_, "", context));
    std::erase_if(snapshots, [&](const ImageRoot& snapshot) {
      return !snapshot.image || (scope_.snapshot_id != 0 && snapshot.sequence != scope_.snapshot_id);
    });
    if (scope_.snapshot_id != 0 && snapshots.empty()) {
      return make_error(ErrorCode::kNotFound, "the cluster has no snapshot {}", scope_.snapshot_id);
    }
    if (scope_.snapshot_id != 0 || scope_.inode_id == metadata::kRootInodeId) return snapshots;
    std::vector<ImageRoot> selected;
    if (!S_ISDIR(TRY(metadata::read_inode(etcd_, scope_.inode_id, 0, context)).inode.mode)) return selected;
    for (auto& located : TRY(metadata::locate_snapshots(etcd_, snapshots, scope_.inode_id, context))) {
      selected.push_back(std::move(located.root));
    }
    return selected;
  }

  // A damaged image is no error here: it is a root itself, so the check reports it.
  Status visit_files(const ImageRoot& snapshot, InodeId top_id, const SnapshotTree::FileVisitor& visitor) {
    const auto tree = SnapshotTree::load(store_, snapshot, contexts_);
    if (has_error_code(tree, ErrorCode::kNotFound) || has_error_code(tree, ErrorCode::kCorrupt)) return {};
    TRY(tree)->visit_files(top_id, visitor);
    return {};
  }

  etcd::KeyValueStore& etcd_;
  store::ChunkStore& store_;
  const FsckScope scope_;
  const ContextFactory& contexts_;
  std::vector<ImageRoot> snapshots_;     // As last listed.
  std::set<etcd::Sequence> backup_ids_;  // Of every listing.
};

}  // namespace

Result<FsckReport> check_filesystem(etcd::KeyValueStore& etcd, store::StoreBackend& store, const FsckScope& scope,
                                    const ContextFactory& contexts, const FsckProgress& progress) {
  ScopeReader reader(etcd, store, scope, contexts);
  FsckReport report = TRY(check_roots([&] { return reader.list_roots(); }, store, contexts, progress));
  if (scope.snapshot_id != 0) report.file_count = --report.revision_count;  // The image is no file.
  TRY(reader.fill_paths(report));
  return report;
}

}  // namespace sparsefs::maintenance
