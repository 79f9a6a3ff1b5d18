#include "vfs/edit/working_copies.h"

#include <ranges>

#include "maintenance/backup/snapshot_manager.h"
#include "metadata/history/history.h"
#include "metadata/history/unsynced_writes.h"
#include "vfs/control/snapshot_view.h"
#include "vfs/edit/file_attributes.h"
#include "vfs/edit/pending_commits.h"
#include "vfs/flush/first_save.h"

namespace sparsefs::vfs {
namespace {

using metadata::CloneRequest;
using metadata::kWorkingCopyAttribute;
using metadata::TreeEntry;
using metadata::TreeState;

// Every write reaches the working copy, however its process ends, and no host's commit drops that of another.
metadata::Policy make_working_policy(const metadata::Policy& target_policy) {
  metadata::Policy policy = target_policy;
  policy.commit = metadata::CommitPolicy::kAlways;
  if (policy.conflict != metadata::ConflictPolicy::kAppend) policy.conflict = metadata::ConflictPolicy::kRefuse;
  policy.keep_revisions.reset();
  policy.keep_for.reset();
  return policy;
}

void add_working_attributes(Inode& inode, InodeId reference_id) {
  inode.extended_attributes[metadata::kReferenceAttribute] = std::format("{:016x}", reference_id);
  inode.extended_attributes.erase(metadata::kPreviousAttribute);
  inode.extended_attributes.erase(metadata::kLostWriteAttribute);
  if (S_ISREG(inode.mode)) inode.extended_attributes[kWorkingCopyAttribute] = encode_first_attributes(inode);
  if (!S_ISDIR(inode.mode)) return;
  metadata::set_published_policy(inode, metadata::get_published_policy(inode));
  inode.own_policy = make_working_policy(inode.policy);
}

// As `cp -p`, this keeps the group if the caller is a member. `parent` is the directory of the target.
void give_to_caller(const EditCall& call, std::span<TreeEntry> entries, const Inode& parent) {
  const Caller& caller = call.caller;
  if (caller.uid == 0) return;
  const std::vector<uint32_t> group_ids = call.services.processes.list_groups(caller.thread_id);
  for (Inode& inode : entries | std::views::transform(&TreeEntry::inode)) {
    if (std::exchange(inode.uid, caller.uid) == caller.uid) continue;
    if (!S_ISDIR(inode.mode)) inode.mode &= ~(S_ISUID | S_ISGID);
    const uint32_t new_gid = (parent.mode & S_ISGID) != 0 ? parent.gid : caller.gid;
    if (inode.gid == new_gid || inode.gid == caller.gid || std::ranges::contains(group_ids, inode.gid)) continue;
    inode.gid = new_gid;
    // The members of the new group had the permissions of others.
    inode.mode &= ~S_IRWXG | (inode.mode & S_IRWXO) << 3;
  }
}

// An edit publishes the attributes that differ from the first ones, so those must be the target's.
void copy_target_attributes(const Inode& target, Inode& copy) {
  copy.mode = target.mode;
  copy.uid = target.uid;
  copy.gid = target.gid;
  copy.extended_attributes = target.extended_attributes;
}

// The head of such a file may be no version of it.
Status check_no_unpublished_save(const EditCall& call, const TreeState& tree) {
  std::set<InodeId> ids;
  for (const TreeEntry& entry : tree.entries) {
    if (may_have_first_save(entry.inode)) ids.insert(entry.inode.id);
  }
  if (ids.empty()) return {};
  const auto writes = TRY(metadata::list_unsynced_writes(call.etcd, ids, call.make_context()));
  for (const auto& write : writes) {
    const auto entry =
        std::ranges::find(tree.entries, write.inode_id, [](const auto& other) { return other.inode.id; });
    const metadata::Head& head = entry->inode.head;
    if (!metadata::is_unpublished_first_save(write, head) && !is_edit_of_first_save(write, head, writes)) continue;
    return make_error(ErrorCode::kIo, "the first save of {} is not published: sync it on host {}, or remove it",
                      tree.format_path(entry - tree.entries.begin()), metadata::quote_name(write.host_name));
  }
  return {};
}

Result<TreeState> read_live_tree(const EditCall& call, InodeId id, bool waits_for_other_hosts) {
  const PendingCommits commits(call);
  TreeState tree = TRY(metadata::read_tree_state(call.etcd, id, call.make_context()));
  std::set<InodeId> file_ids;
  for (const TreeEntry& entry : tree.entries) {
    if (S_ISREG(entry.inode.mode)) file_ids.insert(entry.inode.id);
  }
  bool is_outdated = TRY(commits.wait_for_local_commits(file_ids));
  if (waits_for_other_hosts) is_outdated |= TRY(commits.wait_for_remote_commits(file_ids));
  // The publication of a first save follows the reply to its close.
  std::set<InodeId> ids;
  for (const TreeEntry& entry : tree.entries) {
    if (may_have_first_save(entry.inode)) ids.insert(entry.inode.id);
  }
  if (!ids.empty()) {
    TRY(wait_for_publications([&] { return metadata::list_unsynced_writes(call.etcd, ids, call.make_context()); },
                              call.make_context()));
  }
  if (is_outdated || !ids.empty()) tree = TRY(metadata::read_tree_state(call.etcd, id, call.make_context()));
  TRY(call.check_source(tree));
  TRY(check_no_unpublished_save(call, tree));
  return tree;
}

// Another host may replace the target between its lookup and its read.
Result<std::optional<TreeState>> read_target(const EditCall& call) {
  for (const CallContext context = call.make_context();;) {
    const std::optional<Inode> target = TRY(call.find_inode(call.edit.target));
    TRY(call.check_target(target));
    if (!target) return std::nullopt;
    Result<TreeState> tree = read_live_tree(call, target->id, /*waits_for_other_hosts=*/!call.edit.replaces_head);
    if (!has_error_code(tree, ErrorCode::kNotFound) || context.is_expired() ||
        TRY(call.find_inode(call.edit.target)).value_or(Inode()).id == target->id) {
      return tree;
    }
  }
}

// The kernel has checked the permissions of the revision at the open.
Result<TreeState> read_revision(const EditCall& call, const Inode& inode) {
  const auto revision = TRY(call.services.session.pin_history(inode.id, inode.head.sequence, call.make_context()));
  return TreeState{{{.inode = inode, .history_key = revision.pin->get_state().history_key}}};
}

Result<TreeState> read_snapshot_tree(const EditCall& call, const Inode& top, SnapshotView& snapshots) {
  const etcd::Sequence snapshot_id = top.head.sequence;
  const auto snapshot = TRY(snapshots.get_manager().load_tree_by_id(snapshot_id, call.contexts));
  const auto root = TRY(call.etcd.get(metadata::format_image_root_key(snapshot->get_root().name), call.make_context()));
  if (!root || TRY(metadata::decode_image_root(*root)).sequence != snapshot_id) {
    return make_error(ErrorCode::kNotFound, "snapshot {} has been deleted", snapshot_id);
  }
  TreeState tree{.entries = {{.inode = TRY(snapshot->get_inode(top.id))}},
                 .retention_conditions = {etcd::require_mod_revision(root->key, root->mod_revision)}};
  for (size_t index = 0; index < tree.entries.size(); ++index) {
    const InodeId id = tree.entries[index].inode.id;
    for (auto page = snapshot->list_directory(id, ""); !page.empty();
         page = snapshot->list_directory(id, page.back().name)) {
      for (const metadata::DirectoryEntry& entry : page) tree.entries.push_back({index, entry.name, entry.inode});
    }
  }
  TRY(call.check_source(tree));
  TRY(call.mount.pool.run_parallel(tree.entries.size(), kEditConcurrency, [&](size_t index) -> Status {
    Inode inode = tree.entries[index].inode;
    if (!S_ISREG(inode.mode) && !S_ISDIR(inode.mode)) return {};
    inode.head.sequence = snapshot_id;
    return snapshots.check_present_access(inode, S_ISDIR(inode.mode) ? S_IROTH | S_IXOTH : S_IROTH, call.caller);
  }));
  return tree;
}

Result<TreeState> read_handle_tree(const EditCall& call, KernelInodeKind kind, const Inode& inode,
                                   SnapshotView& snapshots) {
  if (kind == KernelInodeKind::kInode) return read_live_tree(call, inode.id, /*waits_for_other_hosts=*/false);
  if (kind == KernelInodeKind::kRevisionFile) return read_revision(call, inode);
  if (kind == KernelInodeKind::kSnapshotEntry) return read_snapshot_tree(call, inode, snapshots);
  return make_error(ErrorCode::kInvalidArgument, "a directory of .sparsefs cannot be cloned");
}

// A new inode gets the group that it would get beside the target.
Inode make_part_directory(const EditCall& call, const Inode& parent) {
  const Timestamp now = get_wall_time();
  return {.mode = S_IFDIR | S_IRWXU | (parent.mode & S_ISGID),
          .uid = call.caller.uid,
          .gid = (parent.mode & S_ISGID) != 0 ? parent.gid : call.caller.gid,
          .atime = now,
          .mtime = now,
          .own_policy = make_working_policy(parent.policy),
          .extended_attributes = {{kWorkingCopyAttribute, ""}}};
}

}  // namespace

Result<std::optional<TreeState>> start_edit(EditCall& call, uint64_t part_count) {
  metadata::Edit& edit = call.edit;
  if (edit.start_sequence != 0) return make_error(ErrorCode::kExists, "the edit has already been started");
  if (part_count > metadata::kMaxPartCount) {
    return make_error(ErrorCode::kInvalidArgument, "part_count is {}, and the limit is {}", part_count,
                      metadata::kMaxPartCount);
  }
  std::optional<TreeState> tree = TRY(read_target(call));
  if (tree) {
    const Inode& target = tree->entries.front().inode;
    edit.base = {target.id, target.head.sequence};
    if (S_ISDIR(target.mode)) edit.tree_hash = tree->compute_hash();
  }
  edit.part_count = edit.tree_hash.empty() ? part_count : std::min<uint64_t>(part_count, 1);
  edit = TRY(metadata::start_edit(call.etcd, edit, call.make_context()));
  return tree;
}

Status create_working_copies(const EditCall& call, const std::optional<TreeState>& tree,
                             const std::optional<TreeState>& target) {
  const metadata::Edit& edit = call.edit;
  const Inode parent = TRY(call.directory_tree.get_inode(edit.target.parent, call.make_context()));
  TreeState part = tree.value_or(TreeState());
  std::vector<CloneRequest> requests;
  if (tree && target && S_ISREG(tree->entries.front().inode.mode) && S_ISREG(target->entries.front().inode.mode)) {
    copy_target_attributes(target->entries.front().inode, part.entries.front().inode);
    give_to_caller(call, part.entries, parent);
    Inode& base =
        requests.emplace_back(*target, EntryName{edit.id, "base"}, metadata::Policy(), edit.get_base_copy_id())
            .tree.entries.front()
            .inode;
    add_working_attributes(base, edit.id);
    base.mode = S_IFREG;
    base.uid = 0;
  }
  for (TreeEntry& entry : part.entries) {
    const InodeId parent_id = &entry == &part.entries.front() ? edit.id : part.entries[entry.parent_index].inode.id;
    add_working_attributes(entry.inode, S_ISDIR(entry.inode.mode) ? entry.inode.id : parent_id);
    ++entry.parent_index;
  }
  if (tree) {
    TreeEntry& top = part.entries.front();
    top.parent_index = 0;
    top.name = edit.target.name;
  }
  Inode directory = make_part_directory(call, parent);
  // The directory of the edit has the base of a file.
  const InodeId reference_id = tree ? metadata::find_reference_directory(part.entries.front().inode).value() : edit.id;
  directory.extended_attributes[metadata::kReferenceAttribute] = std::format("{:016x}", reference_id);
  part.entries.insert(part.entries.begin(), {.inode = directory});
  for (uint64_t index = 0; index < edit.part_count; ++index) {
    requests.push_back({part, {edit.id, std::to_string(index)}, {}, edit.get_part_id(index)});
  }
  return call.clone_trees(requests);
}

Result<TreeState> read_source(const EditCall& call, KernelInodeKind kind, const Inode& inode, SnapshotView& snapshots) {
  TreeState tree = TRY(read_handle_tree(call, kind, inode, snapshots));
  // The owner of a directory may bring back an earlier state of it with the owners of that state.
  const std::optional<Inode> target = TRY(call.find_inode(call.edit.target));
  const auto previous_name = target.and_then([&](const Inode& directory) {
    return metadata::resolve_edit_name(directory, metadata::kPreviousName, call.caller.uid);
  });
  const bool is_previous_state = previous_name && TRY(call.find_inode(*previous_name)).value_or(Inode()).id == inode.id;
  if (!is_previous_state) {
    give_to_caller(call, tree.entries,
                   TRY(call.directory_tree.get_inode(call.edit.target.parent, call.make_context())));
  }
  if (Inode& top = tree.entries.front().inode; S_ISREG(top.mode)) {
    top.extended_attributes[metadata::kOriginAttribute] = metadata::encode_origin({top.id, top.head.sequence});
  }
  return tree;
}

void set_published_attributes(TreeState& tree, const Inode& parent) {
  const std::optional<InodeId> outer_reference_id = metadata::find_reference_directory(parent);
  for (TreeEntry& entry : tree.entries) {
    Inode& inode = entry.inode;
    inode.extended_attributes.erase(metadata::kPreviousAttribute);
    inode.extended_attributes.erase(metadata::kReferenceAttribute);
    if (S_ISDIR(inode.mode)) inode.own_policy = metadata::get_published_policy(inode);
    inode.extended_attributes.erase(kWorkingCopyAttribute);
    if (outer_reference_id) add_working_attributes(inode, *outer_reference_id);
  }
}

}  // namespace sparsefs::vfs
