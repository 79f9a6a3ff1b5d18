#include "vfs/edit/edit_publisher.h"

#include <ranges>

#include "metadata/edit/directory_successors.h"
#include "metadata/edit/lost_writes.h"
#include "metadata/edit/replacement_marks.h"
#include "metadata/keys.h"
#include "metadata/namespace/subtree_files.h"
#include "metadata/records.h"
#include "vfs/edit/part_committer.h"
#include "vfs/edit/pending_commits.h"
#include "vfs/edit/protected_entries.h"
#include "vfs/edit/target_path.h"
#include "vfs/edit/working_copies.h"
#include "vfs/edit/write_settler.h"
#include "vfs/flush/file_committer.h"
#include "vfs/inode/inode_table.h"
#include "vfs/names/name_locks.h"

namespace sparsefs::vfs {
namespace {

using metadata::quote_name;
using metadata::TreeState;
namespace keys = metadata::keys;

std::unexpected<Error> make_changed_error(const EditCall& call) {
  return make_error(ErrorCode::kConflict, "{} has changed since the edit began", quote_name(call.edit.target.name));
}

// The collection of an edit removes its result too, so a missing entry alone does not show a rename.
Result<bool> is_published(const EditCall& call) {
  const metadata::Edit& edit = call.edit;
  if (edit.result_id == 0) return has_committed_parts(call, TRY(call.find_inode(edit.target)).value_or(Inode()).id);
  const std::optional<Inode> entry = TRY(call.find_inode(metadata::make_result_name(edit.id, edit.result_id)));
  if (entry) return entry->id != edit.result_id;
  Status status = call.directory_tree.get_inode(edit.result_id, call.make_context()).transform([](const Inode&) {});
  if (has_error_code(status, ErrorCode::kNotFound)) {
    status = metadata::check_edit_is_live(call.etcd, edit, call.make_context());
  }
  if (status) return true;
  return make_error(ErrorCode::kUnavailable, "cannot tell whether the edit was published: {}", status.error().message);
}

Result<TreeState> read_tree(const EditCall& call, InodeId id) {
  return metadata::read_tree_state(call.etcd, id, call.make_context());
}

bool have_same_inodes(const TreeState& left, const TreeState& right) {
  const auto get_id = [](const metadata::TreeEntry& entry) { return entry.inode.id; };
  return std::ranges::equal(left.entries, right.entries, {}, get_id, get_id);
}

// Marks every inode that `tree` has by now for `edit`, and returns its state after that.
Result<TreeState> mark_tree(const EditCall& call, const metadata::Edit& edit, TreeState tree) {
  for (const CallContext context = call.make_context();;) {
    const bool is_marked = TRY(metadata::put_replacement_marks(call.etcd, edit, tree, call.contexts));
    if (!is_marked) TRY(metadata::check_edit_is_live(call.etcd, edit, context));
    TreeState later_tree = TRY(read_tree(call, tree.entries.front().inode.id));
    if (is_marked && have_same_inodes(tree, later_tree)) return later_tree;
    TRY(metadata::check_context(context, "marking a tree that keeps changing"));
    tree = std::move(later_tree);
  }
}

// Returns the directory of each part, followed by its entries, with only their inodes and names.
// Only the working copy is published, so the edit would drop the data of another entry beside it, such as NAME.npy or
// NAME-wal. An empty file, such as a lock file, has none. Requires the writes to be settled.
Result<TreeState> list_part_entries(const EditCall& call) {
  std::vector<std::vector<metadata::TreeEntry>> entries_by_part(call.edit.part_count);
  TRY(call.mount.pool.run_parallel(entries_by_part.size(), kEditConcurrency, [&](size_t index) -> Status {
    const InodeId id = call.edit.get_part_id(index);
    std::vector<metadata::TreeEntry>& entries = entries_by_part[index] = {{.inode = {.id = id, .mode = S_IFDIR}}};
    for (std::string after;; after = entries.back().name) {
      const auto page = TRY(call.directory_tree.list_directory(id, after, call.make_context()));
      for (const auto& [name, inode] : page) {
        entries.push_back({.name = name, .inode = inode});
        if (name == call.edit.target.name || (S_ISREG(inode.mode) && inode.head.revision.size == 0)) continue;
        return make_error(
            ErrorCode::kInvalidArgument,
            "the edit has left {} beside the working copy of {}, which it cannot publish: remove it, or edit "
            "their directory",
            quote_name(name), quote_name(call.edit.target.name));
      }
      if (page.size() < metadata::kDirectoryPageSize) return {};
    }
  }));
  return TreeState{entries_by_part | std::views::join | std::ranges::to<std::vector>()};
}

// Makes each later change of a working copy fail, because the publication would lack it.
Status seal_parts(const EditCall& call, std::span<const Part> parts) {
  metadata::Edit edit = call.edit;
  edit.result_id = 0;
  const TreeState entries = TRY(list_part_entries(call));
  const bool is_marked = TRY(metadata::put_replacement_marks(call.etcd, edit, entries, call.contexts));
  if (!is_marked) TRY(metadata::check_edit_is_live(call.etcd, edit, call.make_context()));
  auto copies = entries.entries | std::views::filter([&](const auto& entry) { return entry.name == edit.target.name; });
  const auto get_id = [](const metadata::TreeEntry& entry) { return entry.inode.id; };
  if (!is_marked || !std::ranges::equal(copies, parts, {}, get_id, &Part::inode_id) ||
      !have_same_inodes(entries, TRY(list_part_entries(call)))) {
    return make_error(ErrorCode::kConflict, "a process is still changing the working copy of {}",
                      quote_name(edit.target.name));
  }
  if (parts.front().is_directory) TRY(mark_tree(call, edit, TRY(read_tree(call, parts.front().inode_id))));
  return {};
}

// The edit would drop such a commit with no error.
Status wait_for_target_commits(const EditCall& call) {
  if (call.edit.replaces_head || call.edit.base.inode_id == 0) return {};
  const PendingCommits commits(call);
  std::set<InodeId> ids{call.edit.base.inode_id};
  if (!call.edit.tree_hash.empty()) {
    const auto files = TRY(metadata::list_subtree_files(call.etcd, call.edit.base.inode_id,
                                                        2 * metadata::kMaxTreeEntryCount, call.make_context()));
    ids.insert(files.ids.begin(), files.ids.end());
  }
  TRY(commits.wait_for_local_commits(ids));
  TRY(commits.wait_for_remote_commits(ids));
  return {};
}

// Returns the working copy of each part, or the clones, once their heads have all their writes.
Result<std::vector<Part>> settle_parts(const EditCall& call) {
  const metadata::Edit& edit = call.edit;
  std::vector<Part> parts(edit.part_count);
  TRY(call.mount.pool.run_parallel(parts.size(), kEditConcurrency, [&](size_t index) -> Status {
    const Inode inode = TRY(call.find_inode({edit.get_part_id(index), edit.target.name})).value_or(Inode());
    parts[index] = {inode.id, std::format("part {}", index), index, S_ISDIR(inode.mode)};
    // A rank with no data need not create its part of a new file.
    if (inode.id == 0 ? edit.base.inode_id == 0 : S_ISREG(inode.mode) || (S_ISDIR(inode.mode) && parts.size() == 1))
      return {};
    return make_error(ErrorCode::kInvalidArgument, "the working copy of part {} was removed, or has another file type",
                      index);
  }));
  std::erase_if(parts, [](const Part& part) { return part.inode_id == 0; });
  if (edit.part_count == 0) {
    for (const std::string& member :
         TRY(list_edit_members(call.etcd, edit, metadata::EditSet::kClones, call.make_context()))) {
      parts.push_back({TRY(keys::parse_number(member, "")), quote_name(member.substr(keys::kNumberLength))});
    }
  }
  if (parts.empty())
    return make_error(ErrorCode::kNotFound, "the edit has not created {}", quote_name(edit.target.name));
  std::vector<EditedFile> files;
  files.reserve(parts.size());
  for (const Part& part : parts) files.push_back({part.inode_id, part.index});
  // Each of several parts has been synced by its own host.
  if (edit.part_count == 1) files = TRY(list_part_files(call, 0));
  if (edit.part_count == 0) TRY(check_clones(call, parts));
  TRY(settle_writes(call, files));
  if (edit.part_count > 0) TRY(seal_parts(call, parts));
  return parts;
}

// Clones the working copy, with the attributes and the policies that it will have beside the target.
Result<InodeId> create_result(const EditCall& call, std::span<const Part> parts, const Inode& parent,
                              const std::optional<Inode>& target) {
  const InodeId id = metadata::generate_inode_id();
  metadata::CloneRequest request{TRY(metadata::read_tree_state(call.etcd, parts.front().inode_id, call.make_context())),
                                 metadata::make_result_name(call.edit.id, id), parent.policy, id};
  TRY(call.check_source(request.tree));
  for (const metadata::TreeEntry& entry : request.tree.entries) TRY(metadata::check_no_lost_write(entry.inode));
  set_published_attributes(request.tree, parent);
  request.needs_distinct_sequences = true;
  Inode& top = request.tree.entries.front().inode;
  if (parts.size() > 1) {
    top.head = {};
    request.tree.entries.front().history_key.clear();
  }
  if (target) {
    top.extended_attributes[metadata::kPreviousAttribute] = std::format("{:016x}", call.edit.id);
    request.predecessor = TRY(metadata::read_tree_state(call.etcd, target->id, call.make_context()));
  }
  TRY(call.clone_trees({&request, 1}));
  if (parts.size() > 1) TRY(commit_parts(call, parts, request.name, id));
  return id;
}

struct InheritedHead {
  InodeId predecessor_id = 0;
  InodeId id = 0;
  InodeId directory_id = 0;
};

std::vector<InheritedHead> list_inherited_heads(const TreeState& target, const TreeState& result) {
  std::vector<InheritedHead> heads;
  for (const auto& [entry, match] : std::views::zip(result.entries, metadata::match_entries(result, target))) {
    if (match != nullptr && S_ISREG(entry.inode.mode) && entry.inode.head.sequence == match->inode.head.sequence)
      heads.push_back({match->inode.id, entry.inode.id, result.entries[entry.parent_index].inode.id});
  }
  return heads;
}

// Must follow the reads of each attempt of the exchange, so that any later change of the tree fails that attempt.
Result<std::vector<InheritedHead>> prepare_exchange(const EditCall& call, InodeId target_id) {
  const auto check_unchanged = [&](const TreeState& tree) -> Status {
    if (tree.compute_hash() == call.edit.tree_hash) return {};
    return make_error(ErrorCode::kStale, "the tree has changed");
  };
  TreeState tree = TRY(read_tree(call, target_id));
  TRY(call.check_source(tree));
  if (!call.edit.replaces_head) TRY(check_unchanged(tree));
  const TreeState result = TRY(read_tree(call, call.edit.result_id));
  TRY(check_protected_entries(call, tree, result));
  TRY(metadata::record_directory_successors(call.etcd, tree, result, call.make_context()));
  // Writers must not starve an edit that replaces their changes, so that one marks the tree after the exchange.
  if (!call.edit.replaces_head) TRY(check_unchanged(TRY(mark_tree(call, call.edit, tree))));
  return list_inherited_heads(tree, result);
}

// With `is_first_call`, no other call can have sent the rename.
Result<PathConditions> rename_result(const EditCall& call, const std::optional<Inode>& target, bool is_first_call) {
  const metadata::Edit& edit = call.edit;
  const CallContext context = call.make_context();
  Result<PathConditions> path = PathConditions();
  std::vector<InheritedHead> inherited_heads;
  // An error other than kConflict ends the attempts of the rename.
  const auto make_fence = [&](std::span<const Inode> inodes) -> Result<std::vector<etcd::Compare>> {
    if (inodes.front().id != edit.result_id || (target && inodes.back().id != target->id)) {
      return make_error(ErrorCode::kStale, "an entry has changed");
    }
    TRY(metadata::check_edit_is_live(call.etcd, edit, context));
    TRY(call.check_target(target ? std::optional(inodes.back()) : std::nullopt));
    if (target) inherited_heads = TRY(prepare_exchange(call, target->id));
    path = check_target_path(call);
    if (has_error_code(path, ErrorCode::kConflict)) return make_error(ErrorCode::kStale, "the path has changed");
    std::vector<etcd::Compare> conditions = TRY(path).conditions;
    conditions.push_back(etcd::require_present(edit.get_lease_key()));
    conditions.push_back(TRY(metadata::require_edit_result(call.etcd, edit, context)));
    return conditions;
  };
  const auto change = TRY(call.mount.name_locks.begin_change({edit.target}, context));
  const auto result =
      call.directory_tree.rename(metadata::make_result_name(edit.id, edit.result_id), edit.target,
                                 target ? metadata::RenameMode::kExchange : metadata::RenameMode::kNoReplace, context,
                                 nullptr, {.make_fence = make_fence});
  if (result) {
    supersede_replaced_reader(call, edit.result_id);
    for (const auto& [predecessor_id, id, directory_id] : inherited_heads)
      call.mount.committer.get_discards().move_entry(predecessor_id, id, directory_id);
  }
  call.mount.inodes.get_names().record_name_change(edit.target);
  if (!has_error_code(result, ErrorCode::kStale) && !has_error_code(result, ErrorCode::kExists) &&
      !has_error_code(result, ErrorCode::kNotFound)) {
    TRY(result);
    return path.value_or(PathConditions());
  }
  const Result<bool> was_published = is_published(call);
  if (is_first_call ? was_published.value_or(false) : TRY(was_published)) return PathConditions();
  TRY(metadata::check_edit_is_live(call.etcd, edit, context));
  TRY(check_target_path(call));
  return make_changed_error(call);
}

// Returns the conditions that the publication had.
Result<PathConditions> publish_to_target(EditCall& call, std::span<const Part> parts,
                                         const std::optional<Inode>& target) {
  metadata::Edit& edit = call.edit;
  if (!edit.replaces_head && target.value_or(Inode()).id != edit.base.inode_id) return make_changed_error(call);
  const Inode parent = TRY(call.check_target(target));
  if (target && S_ISDIR(target->mode) != parts.front().is_directory) {
    return make_error(ErrorCode::kInvalidArgument, "only one of {} and its working copy is a directory",
                      quote_name(edit.target.name));
  }
  if (target && S_ISREG(target->mode) && edit.result_id == 0) return commit_parts(call, parts, edit.target, target->id);
  if (target && S_ISREG(target->mode)) return make_changed_error(call);
  InodeId created_id = 0;
  if (edit.result_id == 0) {
    created_id = TRY(create_result(call, parts, parent, target));
    edit = TRY(metadata::set_edit_result(call.etcd, edit.id, created_id, call.make_context()));
  }
  return rename_result(call, target, /*is_first_call=*/edit.result_id == created_id);
}

// With `replaces_head`, this starts again whenever another inode takes the name meanwhile. That needs a new result,
// because each continues the histories of the tree that it is to replace.
Result<PathConditions> publish_parts(EditCall& call, std::span<const Part> parts) {
  metadata::Edit& edit = call.edit;
  std::optional<Inode> target = TRY(call.find_inode(edit.target));
  for (const CallContext context = call.make_context();;) {
    Result<PathConditions> path = publish_to_target(call, parts, target);
    if (!has_error_code(path, ErrorCode::kConflict) || !edit.replaces_head || context.is_expired()) return path;
    const InodeId previous_id = target.value_or(Inode()).id;
    target = TRY(call.find_inode(edit.target));
    if (target.value_or(Inode()).id == previous_id) return path;
    if (edit.result_id != 0) edit = TRY(metadata::clear_edit_result(call.etcd, edit, call.make_context()));
    if (edit.result_id != 0) return path;
  }
}

// An error must show that the outcome is unknown, because the target has changed.
Status mark_replaced_tree(const EditCall& call) {
  const metadata::Edit& edit = call.edit;
  if (!edit.replaces_head || edit.result_id == 0) return {};
  const auto mark = [&]() -> Status {
    const std::optional<Inode> replaced = TRY(call.find_inode(metadata::make_result_name(edit.id, edit.result_id)));
    if (replaced) TRY(mark_tree(call, edit, TRY(read_tree(call, replaced->id))));
    return {};
  };
  const Status status = mark();
  if (status || status.error().code == ErrorCode::kNotFound) return {};
  return make_error(ErrorCode::kUnavailable, "the replaced tree is still writable: {}", status.error().message);
}

}  // namespace

Status publish_edit(EditCall& call) {
  if (TRY(is_published(call))) return mark_replaced_tree(call);
  TRY(metadata::check_edit_is_live(call.etcd, call.edit, call.make_context()));
  const std::vector<Part> parts = TRY(settle_parts(call));
  TRY(wait_for_target_commits(call));
  const PathConditions path = TRY(publish_parts(call, parts));
  TRY(mark_replaced_tree(call));
  if (path.is_complete) return {};
  // An edit with `replaces_head` may have replaced an ancestor and not yet marked it. The update is then only in its
  // previous state.
  Status status = check_not_replaced(call, call.edit.target.parent);
  if (status || status.error().code == ErrorCode::kConflict) return status;
  return make_error(ErrorCode::kUnavailable, "cannot tell whether the edit went to a replaced tree: {}",
                    status.error().message);
}

Status add_clones(const EditCall& call, const Inode& directory, std::span<const std::string> names) {
  if (call.edit.start_sequence == 0 || call.edit.part_count != 0) {
    return make_error(ErrorCode::kInvalidArgument, "only an edit that was started with no parts can merge clones");
  }
  TRY(call.check_access(TRY(call.directory_tree.get_inode(directory.id, call.make_context())), S_IXOTH,
                        "the directory of the clones"));
  std::vector<std::string> members(names.size());
  TRY(call.mount.pool.run_parallel(names.size(), kEditConcurrency, [&](size_t index) -> Status {
    const Inode clone = TRY(call.directory_tree.lookup({directory.id, names[index]}, call.make_context()));
    if (!S_ISREG(clone.mode)) {
      return make_error(ErrorCode::kInvalidArgument, "{} is not a regular file", quote_name(names[index]));
    }
    members[index] = std::format("{:016x}{}", clone.id, names[index]);
    return call.check_access(clone, S_IROTH, quote_name(names[index]));
  }));
  return metadata::add_edit_members(call.etcd, call.edit, metadata::EditSet::kClones, members, call.make_context());
}

}  // namespace sparsefs::vfs
