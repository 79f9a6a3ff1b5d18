#include "metadata/edit/tree_cloner.h"

#include <sys/stat.h>

#include <ranges>

#include "base/hash.h"
#include "etcd/compaction_retry.h"
#include "metadata/edit/edit_names.h"
#include "metadata/edit/lineage.h"
#include "metadata/history/history_copy.h"
#include "metadata/history/unsynced_writes.h"
#include "metadata/keys.h"
#include "metadata/namespace/policy_inheritance.h"
#include "net/retry.h"

namespace sparsefs::metadata {
namespace {

constexpr size_t kConcurrency = 16;
// A file needs six writes, and the others are for the lease and the request slot.
constexpr size_t kMaxWriteCount = etcd::kMaxOperationCount - 2;
constexpr size_t kGroupSize = kMaxWriteCount / 6;
// Of the unsynced writes of one file. One key is enough to fail its next confirmation.
constexpr size_t kMaxInheritedKeyCount = 64;
constexpr std::string_view kCloneCommitPrefix = "clone-";

struct NewInode {
  EntryName name;
  Inode inode;
  const CloneRequest* request = nullptr;
  size_t index = 0;                        // Among the entries of `request`.
  const TreeEntry* predecessor = nullptr;  // In `request`.
};

struct NewLink {
  InodeId id = 0;
  EntryName name;
  EntryName first_name;
};

struct ClonePlan {
  std::vector<NewInode> directories;  // Each after its parent.
  std::vector<NewInode> others;
  std::vector<NewLink> links;
};

// A working copy remembers the lineages of its source. A result continues only those of the tree that it replaces.
void set_lineage(const CloneRequest& request, const std::set<InodeId>& replaced_lineage_ids, const Inode& source,
                 const TreeEntry* predecessor, Inode& clone) {
  clear_lineage_id(clone);
  if (!request.needs_distinct_sequences || replaced_lineage_ids.contains(get_lineage_id(source))) {
    set_lineage_id(clone, get_lineage_id(source));
  } else if (S_ISDIR(clone.mode) && predecessor != nullptr) {
    set_lineage_id(clone, get_lineage_id(predecessor->inode));
  }
}

void add_tree(const CloneRequest& request, ClonePlan& plan) {
  std::vector<std::pair<InodeId, Policy>> clones;  // By entry.
  std::map<InodeId, NewLink> first_links;          // By the ID of the source.
  const std::vector<const TreeEntry*> predecessors = match_entries(request.tree, request.predecessor);
  std::set<InodeId> replaced_lineage_ids;
  for (const TreeEntry& entry : request.predecessor.entries) {
    // A file that was moved out of a working copy must not join the lineage of that copy's source.
    if (!find_reference_directory(entry.inode) || find_reference_directory(request.predecessor.entries.front().inode))
      replaced_lineage_ids.insert(get_lineage_id(entry.inode));
  }
  for (const TreeEntry& entry : request.tree.entries) {
    const bool is_top = clones.empty();
    const EntryName name = is_top ? request.name : EntryName{clones[entry.parent_index].first, entry.name};
    Inode inode = entry.inode;
    inode.id = is_top ? request.top_id : generate_inode_id();
    inode.link_count = 1;
    inode.link_parents.clear();
    inode.parent = S_ISDIR(inode.mode) ? name.parent : 0;
    inode.head = {inode.head.revision};
    inode.ctime = get_wall_time();
    inode.policy = compute_inherited_policy(inode, is_top ? request.parent_policy : clones[entry.parent_index].second);
    set_lineage(request, replaced_lineage_ids, entry.inode, predecessors[clones.size()], inode);
    clones.emplace_back(inode.id, inode.policy);
    if (const auto [first, is_new] = first_links.emplace(entry.inode.id, NewLink{inode.id, name}); !is_new) {
      plan.links.push_back({first->second.id, name, first->second.name});
    } else {
      const size_t index = clones.size() - 1;
      (S_ISDIR(inode.mode) ? plan.directories : plan.others)
          .push_back({name, inode, &request, index, predecessors[index]});
    }
  }
}

// A file of a working copy has this commit ID until its first write. Such commits share their sequences.
std::string format_clone_commit_id(etcd::Sequence source_sequence, InodeId source_id) {
  return std::format("{}{}-{}", kCloneCommitPrefix, source_sequence, source_id);
}

std::string get_commit_id(const TreeEntry& entry) { return entry.history_key.substr(entry.history_key.rfind('/') + 1); }

// Whether the source of `created` has had no write since it was cloned from the present head of the predecessor.
bool is_unchanged(const NewInode& created) {
  const TreeEntry& source = created.request->tree.entries[created.index];
  const Inode& predecessor = created.predecessor->inode;
  const std::string commit_id = get_commit_id(source);
  // Compaction may have changed the revision of the predecessor. A snapshot has that commit in an earlier inode.
  return commit_id == format_clone_commit_id(predecessor.head.sequence, predecessor.id) ||
         (commit_id.starts_with(std::format("{}{}-", kCloneCommitPrefix, predecessor.head.sequence)) &&
          source.inode.head.revision == predecessor.head.revision);
}

struct Creation {
  Update update;
  std::vector<EntryCopy> remaining_copies;  // Of a history that does not fit into `update`.
  bool has_new_sequence = true;
};

// The state of one call of TreeCloner::clone_trees().
struct GroupWriter {
  // Compaction rewrites a history entry, so each attempt reads it again.
  Result<CommitRecord> plan_commit(const NewInode& created, Update& update, const CallContext& context) const {
    const TreeState& tree = created.request->tree;
    const TreeEntry& source = tree.entries[created.index];
    Head head = source.inode.head;
    if (head.revision.root && source.history_key.empty()) {
      std::ranges::copy(tree.retention_conditions, std::back_inserter(update.conditions));
    } else if (head.revision.root) {
      const auto stored = TRY(etcd.get(source.history_key, context));
      if (!stored) {
        return make_error(ErrorCode::kStale, "{} was changed or removed while it was cloned",
                          tree.format_path(created.index));
      }
      head = TRY(decode_commit(*stored)).entry.head;
      update.conditions.push_back(etcd::require_mod_revision(source.history_key, stored->mod_revision));
    }
    CommitRecord record{created.inode.id,
                        created.request->needs_distinct_sequences
                            ? generate_random_id()
                            : format_clone_commit_id(head.sequence, source.inode.id),
                        commit};
    record.entry.head = {.revision = head.revision, .is_synced = true};
    return record;
  }

  // Replaces `record` by the head `inherited` of the predecessor.
  void inherit_head(const NewInode& created, const HistoryEntry& inherited, CommitRecord& record,
                    Update& update) const {
    const format::Revision revision = record.entry.head.revision;
    record = {created.inode.id, format_inherited_commit_id(inherited.head.sequence), inherited};
    record.entry.head.revision = revision;
    record.entry.head.guard_locks.clear();
    inherit_unsynced_writes(created, update);
  }

  // Those of a directory are the marks of a rollback.
  void inherit_unsynced_writes(const NewInode& created, Update& update) const {
    const Inode& predecessor = created.predecessor->inode;
    const auto [begin, end] = unsynced_writes.equal_range(predecessor.id);
    const auto is_current = [&](const UnsyncedWrite& write) {
      return write.base_sequence == predecessor.head.sequence;
    };
    for (UnsyncedWrite write : std::ranges::subrange(begin, end) | std::views::values | std::views::filter(is_current) |
                                   std::views::take(kMaxInheritedKeyCount)) {
      write.inode_id = created.inode.id;
      write.directory_id = S_ISDIR(predecessor.mode) ? created.inode.id : created.name.parent;
      update.writes.emplace_back(make_unsynced_write_put(write));
    }
  }

  // Returns the entries that the new file must get beside its head `record`.
  Result<std::vector<EntryCopy>> plan_history(const NewInode& created, CommitRecord& record, Creation& creation,
                                              const CallContext& context) const {
    const Inode& predecessor = created.predecessor->inode;
    const std::vector<StoredHistoryEntry> history =
        TRY(etcd::retry_while_compacted(context, [&] { return read_history(etcd, predecessor.id, 0, context); }));
    etcd::Sequence sequence = created.request->predecessor.sequence;
    for (const StoredHistoryEntry& stored : history) sequence = std::max(sequence, stored.entry.head.sequence);
    const auto head = std::ranges::find_if(history, [](const auto& stored) { return stored.entry.was_head; });
    const bool keeps_head =
        is_unchanged(created) && head != history.end() && head->key == created.predecessor->history_key;
    const std::string head_commit_id = get_commit_id(*created.predecessor);
    const bool has_shared_sequence = head_commit_id.starts_with(kCloneCommitPrefix);
    // The outer edit of a nested one must still see that the file is unchanged.
    if (keeps_head && has_shared_sequence && is_working_copy(created.inode)) record.commit_id = head_commit_id;
    std::optional<Permissions> permissions = predecessor.get_permissions();
    if (!keeps_head || has_shared_sequence) return plan_history_copy(history, created.inode.id, sequence, permissions);

    inherit_head(created, head->entry, record, creation.update);
    creation.has_new_sequence = false;
    if (permissions == created.inode.get_permissions()) permissions.reset();
    std::vector<EntryCopy> copies;
    for (auto draft = history.begin(); draft != head; ++draft) {
      copies.push_back({*draft, {.segment_id = created.inode.id}});
    }
    std::ranges::move(plan_history_copy({head + 1, history.end()}, created.inode.id, sequence, permissions),
                      std::back_inserter(copies));
    return copies;
  }

  Result<Creation> plan_creation(const NewInode& created, const CallContext& context) const {
    Creation creation;
    Update& update = creation.update;
    CommitRecord record = TRY(plan_commit(created, update, context));
    std::vector<EntryCopy>& copies = creation.remaining_copies;
    if (S_ISREG(created.inode.mode) && created.predecessor != nullptr)
      copies = TRY(plan_history(created, record, creation, context));
    if (S_ISDIR(created.inode.mode) && created.predecessor != nullptr) inherit_unsynced_writes(created, update);
    const bool has_commit =
        record.entry.head.revision.size > 0 || !created.request->tree.entries[created.index].history_key.empty();
    add_creation_writes(created.name, created.inode, update.writes, has_commit ? &record : nullptr);
    if (const auto key = format_lineage_key(created.inode); key && !find_reference_directory(created.inode))
      update.writes.emplace_back(etcd::Put{*key});
    copies.erase(copies.begin(), copies.begin() + add_entry_copies(copies, kMaxWriteCount, update));
    return creation;
  }

  Status check_conditions(std::vector<etcd::Compare> conditions, const CallContext& context) const {
    conditions.push_back(etcd::require_present(lease_key));
    if (TRY(etcd.execute({std::move(conditions)}, context)).succeeded) return {};
    return make_error(ErrorCode::kNotFound, "the edit has ended, or its source snapshot has been deleted");
  }

  Status copy_entries(std::span<const EntryCopy> copies) const {
    // An entry needs at most two writes.
    for (const auto planned : copies | std::views::chunk(kMaxWriteCount / 2)) {
      const CallContext context = contexts.make_context();
      for (std::vector<EntryCopy> batch(planned.begin(), planned.end());;) {
        Update update{{etcd::require_present(lease_key)}};
        add_entry_copies(batch, kMaxWriteCount, update);
        if (TRY(applier.apply(std::move(update), context))) break;
        TRY(check_conditions({}, context));
        batch = TRY(refresh_entry_copies(etcd, batch, context));
        TRY(check_context(context, "copying a history that keeps changing"));
      }
    }
    return {};
  }

  // Creates as many of the first `inodes` as fit into one transaction. Returns their number, or 0 after a conflict.
  Result<size_t> create_first_inodes(std::span<const NewInode> inodes, const CallContext& context) const {
    Update batch{{etcd::require_present(lease_key)}};
    std::vector<EntryCopy> remaining_copies;
    size_t count = 0;
    for (const NewInode& created : inodes) {
      Creation creation = TRY(plan_creation(created, context));
      if (count > 0 && batch.writes.size() + creation.update.writes.size() > kMaxWriteCount) break;
      std::ranges::move(creation.update.conditions, std::back_inserter(batch.conditions));
      std::ranges::move(creation.update.writes, std::back_inserter(batch.writes));
      std::ranges::move(creation.remaining_copies, std::back_inserter(remaining_copies));
      ++count;
      if (created.request->needs_distinct_sequences && S_ISREG(created.inode.mode) && creation.has_new_sequence) break;
    }
    if (TRY(applier.apply(std::move(batch), context)))
      return copy_entries(remaining_copies).transform([&] { return count; });
    TRY(check_conditions(inodes.front().request->tree.retention_conditions, context));
    return 0;
  }

  Status create_inodes(std::span<const NewInode> inodes) const {
    while (!inodes.empty()) {
      const CallContext context = contexts.make_context();
      size_t count = 0;
      for (net::Backoff backoff; (count = TRY(create_first_inodes(inodes, context))) == 0;) {
        if (!backoff.wait(context)) TRY(check_context(context, "cloning files that keep changing"));
      }
      inodes = inodes.subspan(count);
    }
    return {};
  }

  // A link sets the mtime of its directory.
  Status restore_mtimes(const ClonePlan& plan) const {
    std::set<InodeId> ids;
    for (const NewLink& link : plan.links) ids.insert(link.name.parent);
    const auto has_link = [&](const NewInode& directory) { return ids.contains(directory.inode.id); };
    for (const auto batch : plan.directories | std::views::filter(has_link) | std::views::chunk(kMaxWriteCount)) {
      const CallContext context = contexts.make_context();
      Update update{{etcd::require_present(lease_key)}};
      for (const NewInode& directory : batch) {
        update.writes.emplace_back(make_mtime_put(directory.inode.id, directory.inode.mtime, get_wall_time()));
      }
      while (!TRY(applier.apply(update, context))) TRY(check_conditions({}, context));
    }
    return {};
  }

  etcd::KeyValueStore& etcd;
  UpdateApplier& applier;
  const std::string& lease_key;
  const HistoryEntry& commit;
  const ContextFactory& contexts;
  const std::multimap<InodeId, UnsyncedWrite> unsynced_writes;  // Those that make a confirmation of a predecessor fail.
};

Result<std::multimap<InodeId, UnsyncedWrite>> read_unsynced_writes(etcd::KeyValueStore& etcd, const ClonePlan& plan,
                                                                   const ContextFactory& contexts) {
  std::set<InodeId> all_ids;
  for (const NewInode& created : plan.directories) {
    if (created.predecessor != nullptr) all_ids.insert(created.predecessor->inode.id);
  }
  for (const NewInode& created : plan.others) {
    if (created.predecessor != nullptr && is_unchanged(created)) all_ids.insert(created.predecessor->inode.id);
  }
  std::multimap<InodeId, UnsyncedWrite> writes;
  for (const auto batch : all_ids | std::views::chunk(etcd::kMaxOperationCount)) {
    std::set<InodeId> ids;
    for (const InodeId id : batch) ids.insert(id);
    for (const UnsyncedWrite& write : TRY(list_unsynced_writes(etcd, ids, contexts.make_context()))) {
      if (write.cause == UnsyncedCause::kPolicy || write.cause == UnsyncedCause::kFailedClose)
        writes.emplace(write.inode_id, write);
    }
  }
  return writes;
}

}  // namespace

void add_creation_writes(const EntryName& name, const Inode& inode, std::vector<etcd::Operation>& writes,
                         const CommitRecord* commit) {
  writes.emplace_back(etcd::Put{keys::format_entry(name), encode_entry({inode.id, S_ISDIR(inode.mode)})});
  writes.emplace_back(make_attributes_put(inode));
  writes.emplace_back(make_mtime_put(inode.id, inode.mtime, inode.ctime));
  if (S_ISDIR(inode.mode)) writes.emplace_back(etcd::Put{keys::format_subdirectory(name.parent, inode.id)});
  if (!S_ISREG(inode.mode)) return;
  const CommitRecord record = commit == nullptr ? CommitRecord{inode.id} : *commit;
  writes.emplace_back(etcd::Put{keys::format_head(inode.id), encode_commit(record)});
  if (commit == nullptr) return;
  writes.emplace_back(etcd::Put{keys::format_history_entry(inode.id, record.commit_id), encode_commit(record)});
  writes.emplace_back(etcd::Put{keys::format_change(inode.id)});
}

Status TreeCloner::clone_trees(std::span<const CloneRequest> requests, const std::string& lease_key,
                               const HistoryEntry& commit, const ContextFactory& contexts) {
  ClonePlan plan;
  for (const CloneRequest& request : requests) add_tree(request, plan);
  etcd::KeyValueStore& etcd = directory_tree_.get_etcd();
  const GroupWriter writer{etcd,   applier_, lease_key,
                           commit, contexts, TRY(read_unsynced_writes(etcd, plan, contexts))};
  for (const auto group : std::span(plan.directories) | std::views::chunk(kGroupSize)) TRY(writer.create_inodes(group));
  const auto groups = std::span(plan.others) | std::views::chunk(kGroupSize);
  TRY(pool_.run_parallel(groups.size(), kConcurrency,
                         [&](size_t index) { return writer.create_inodes(groups[index]); }));
  for (const NewLink& link : plan.links) {
    TRY(directory_tree_.link(link.id, link.name, contexts.make_context(), link.first_name));
  }
  return writer.restore_mtimes(plan);
}

}  // namespace sparsefs::metadata
