#include "vfs/control/snapshot_view.h"

#include <ranges>

#include "maintenance/backup/snapshot_manager.h"
#include "metadata/edit/edit_collection.h"
#include "metadata/edit/lineage.h"
#include "vfs/inode/inode_description.h"
#include "vfs/names/permission_checker.h"

namespace sparsefs::vfs {
namespace {

Inode make_entry_inode(Inode inode, etcd::Sequence snapshot_id, uint64_t view) {
  if (S_ISDIR(inode.mode)) inode.device = view;
  inode.head = {.revision = inode.head.revision, .sequence = snapshot_id, .is_synced = true};
  inode.policy = inode.own_policy = {};
  return inode;
}

// Also knows the top directory of `tree` and its ancestors.
std::optional<EntryName> find_original_name(const maintenance::SnapshotTree& tree, InodeId id) {
  if (auto name = tree.find_name(id)) return name;
  const std::vector<metadata::PathComponent>& path = tree.get_root().origin.value().path;
  const auto component = std::ranges::find(path, id, &metadata::PathComponent::id);
  if (component == path.end()) return std::nullopt;
  return EntryName{component == path.begin() ? metadata::kRootInodeId : std::prev(component)->id, component->name};
}

// Returns inode `id` of `tree` as it is now, or nothing if only its path can lead to a successor.
Result<std::optional<Inode>> find_present_inode(metadata::Namespace& directory_tree,
                                                const maintenance::SnapshotTree& tree, InodeId id,
                                                const CallContext& context) {
  Result<Inode> present = directory_tree.get_inode(id, context);
  const std::optional<EntryName> name = find_original_name(tree, id);
  if (!name) return present;
  if (!has_error_code(present, ErrorCode::kNotFound)) {
    const InodeId directory_id = S_ISDIR(TRY(present).mode) ? id : name->parent;
    const Result<bool> is_replaced = metadata::is_in_previous_state(directory_tree.get_etcd(), directory_id, context);
    if (has_error_code(is_replaced, ErrorCode::kNotFound) || !TRY(is_replaced)) return present;
  }
  if (std::ranges::contains(tree.get_root().origin.value().path, id, &metadata::PathComponent::id)) {
    const InodeId successor_id = TRY(metadata::find_present_directory(directory_tree.get_etcd(), id, context));
    if (successor_id != 0) return directory_tree.get_inode(successor_id, context);
  }
  return std::nullopt;
}

// Returns inode `id` of `tree` as it is now, or the inode at its path if it was removed or an edit has replaced its
// directory.
Result<Inode> find_successor(metadata::Namespace& directory_tree, const maintenance::SnapshotTree& tree, InodeId id,
                             const CallContext& context) {
  std::vector<EntryName> names;
  std::optional<Inode> inode;
  for (; !(inode = TRY(find_present_inode(directory_tree, tree, id, context))); id = names.back().parent) {
    names.push_back(find_original_name(tree, id).value());
  }
  for (const EntryName& name : names | std::views::reverse) {
    if (!S_ISDIR(inode->mode)) return make_error(ErrorCode::kNotFound, "a file has replaced directory {}", name.parent);
    inode = TRY(directory_tree.lookup({inode->id, name.name}, context));
  }
  return *inode;
}

}  // namespace

SnapshotView::SnapshotView(const Environment& environment)
    : options_(environment.options),
      contexts_(environment.contexts),
      session_(environment.services.session),
      directory_tree_(environment.services.directory_tree),
      processes_(environment.services.processes),
      manager_(std::make_unique<maintenance::SnapshotManager>(environment.services.directory_tree.get_etcd(), session_,
                                                              environment.services.store)) {}

SnapshotView::~SnapshotView() = default;

ContextFactory SnapshotView::make_contexts(const std::stop_token& caller_token) const {
  return {options_.io_timeout, Priority::kCommit, contexts_.make_caller_context(caller_token).stop_token};
}

Result<Inode> SnapshotView::lookup_entry(KernelInodeKind kind, const Inode& directory, const std::string& name,
                                         const Caller& caller) {
  const ContextFactory contexts = make_contexts(caller.stop_token);
  if (kind == KernelInodeKind::kSnapshotEntry) {
    const auto tree = TRY(manager_->load_tree_by_id(directory.head.sequence, contexts));
    TRY(check_present_access(directory, S_IXOTH, caller));
    return make_entry_inode(TRY(tree->lookup_entry({directory.id, name})), directory.head.sequence, directory.device);
  }
  const auto get_top_directory = [&](const metadata::ImageRoot& root) -> Result<Inode> {
    const auto tree = TRY(manager_->load_tree(root, contexts));
    const bool is_detached = kind == KernelInodeKind::kDetachedSnapshotsDirectory;
    const uint64_t view = 2 * directory.id + (is_detached ? 1 : 0);
    return make_entry_inode(TRY(tree->get_inode(metadata::get_snapshot_directory_id(root))), root.sequence, view);
  };
  const CallContext context = contexts.make_context();
  if (kind == KernelInodeKind::kSnapshotsDirectory) {
    return get_top_directory(TRY(manager_->find_snapshot(directory, "", name, caller.uid, context)).root);
  }
  for (const metadata::LocatedSnapshot& snapshot :
       TRY(manager_->list_snapshots(directory, maintenance::get_name_filter(name), caller.uid, context))) {
    if (snapshot.removed_directory_count > 0 && maintenance::format_qualified_name(snapshot.root) == name) {
      return get_top_directory(snapshot.root);
    }
  }
  return make_error(ErrorCode::kNotFound, "no such detached snapshot");
}

Result<std::vector<metadata::DirectoryEntry>> SnapshotView::list_directory(KernelInodeKind kind, const Inode& directory,
                                                                           const std::string& after,
                                                                           const Caller& caller) {
  const ContextFactory contexts = make_contexts(caller.stop_token);
  std::vector<metadata::DirectoryEntry> page;
  if (kind == KernelInodeKind::kSnapshotEntry) {
    const etcd::Sequence snapshot_id = directory.head.sequence;
    const auto tree = manager_->load_tree_by_id(snapshot_id, contexts);
    // glibc takes ENOENT for the end of the directory, which would then seem empty.
    if (has_error_code(tree, ErrorCode::kNotFound)) return make_error(ErrorCode::kStale, "{}", tree.error().message);
    if (!tree) return std::unexpected(tree.error());
    if (after.empty()) TRY(check_present_access(directory, S_IROTH, caller));
    page = (*tree)->list_directory(directory.id, after);
    for (auto& entry : page) entry.inode.id = make_snapshot_inode_number(entry.inode.id, snapshot_id);
    return page;
  }
  const bool lists_detached = kind == KernelInodeKind::kDetachedSnapshotsDirectory;
  auto snapshots = TRY(manager_->list_snapshots(directory, "", caller.uid, contexts.make_context()));
  // The last one of a name is the one that a lookup finds.
  std::ranges::stable_partition(snapshots, [](const auto& snapshot) { return snapshot.removed_directory_count > 0; });
  std::map<std::string, InodeId> inode_numbers;
  for (const auto& [root, path, removed_directory_count] : snapshots) {
    if (!root.image || (lists_detached ? removed_directory_count == 0 : !path.empty())) continue;
    inode_numbers[lists_detached ? maintenance::format_qualified_name(root) : metadata::get_snapshot_name(root)] =
        make_snapshot_inode_number(metadata::get_snapshot_directory_id(root), root.sequence);
  }
  for (const auto& [name, inode_number] : inode_numbers) {
    if (name > after) page.push_back({name, {.id = inode_number, .mode = S_IFDIR}});
  }
  return page;
}

Status SnapshotView::check_present_access(const Inode& inode, uint32_t access_bits, const Caller& caller) {
  if (caller.uid == 0 || caller.uid == inode.uid) return {};
  const ContextFactory contexts = make_contexts(caller.stop_token);
  const auto check_access = [&](const Result<Inode>& present) -> Status {
    if (has_error_code(present, ErrorCode::kNotFound) || (TRY(present).mode & S_IFMT) != (inode.mode & S_IFMT))
      return {};
    const metadata::Permissions permissions = present->get_permissions();
    if (permissions == inode.get_permissions() ||
        PermissionChecker(processes_, caller).has_access(permissions, access_bits)) {
      return {};
    }
    return make_error(ErrorCode::kPermissionDenied, "the present mode of inode {} refuses uid {}", present->id,
                      caller.uid);
  };
  const auto tree = TRY(manager_->load_tree_by_id(inode.head.sequence, contexts));
  const Result<Inode> successor = find_successor(directory_tree_, *tree, inode.id, contexts.make_context());
  TRY(check_access(successor));
  if (successor && successor->id == inode.id) return {};
  // It may have been renamed before, in or after an edit of its directory.
  for (const Inode& present :
       TRY(metadata::list_present_inodes(directory_tree_.get_etcd(), inode, contexts.make_context()))) {
    TRY(check_access(present));
  }
  return {};
}

Result<metadata::PinnedInode> SnapshotView::pin_file(const Inode& inode, const CallContext& context) {
  const auto tree = TRY(manager_->load_tree_by_id(inode.head.sequence, make_contexts(context.stop_token)));
  const std::string root_key = metadata::format_image_root_key(tree->get_root().name);
  return metadata::PinnedInode{TRY(session_.pin_image_revision(root_key, inode.id, inode.head, context)), inode};
}

}  // namespace sparsefs::vfs
