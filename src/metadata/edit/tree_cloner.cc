#include "metadata/edit/tree_cloner.h"

#include <sys/stat.h>

#include <ranges>

#include "base/hash.h"
#include "metadata/keys.h"
#include "metadata/namespace/namespace_transaction.h"
#include "metadata/namespace/policy_inheritance.h"
#include "net/retry.h"

namespace sparsefs::metadata {
namespace {

constexpr size_t kConcurrency = 16;
// A file needs six writes, and the others are for the lease and the request slot.
constexpr size_t kMaxWriteCount = etcd::kMaxOperationCount - 2;
constexpr size_t kGroupSize = kMaxWriteCount / 6;

struct NewInode {
  EntryName name;
  Inode inode;
  const CloneRequest* request = nullptr;
  size_t index = 0;  // Among the entries of `request`.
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

void add_tree(const CloneRequest& request, ClonePlan& plan) {
  std::vector<std::pair<InodeId, Policy>> clones;  // By entry.
  std::map<InodeId, NewLink> first_links;          // By the ID of the source.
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
    clones.emplace_back(inode.id, inode.policy);
    if (const auto [first, is_new] = first_links.emplace(entry.inode.id, NewLink{inode.id, name}); !is_new) {
      plan.links.push_back({first->second.id, name, first->second.name});
    } else {
      (S_ISDIR(inode.mode) ? plan.directories : plan.others).push_back({name, inode, &request, clones.size() - 1});
    }
  }
}

// The state of one call of TreeCloner::clone_trees().
struct GroupWriter {
  // Compaction and a synced mark rewrite a history entry, so each attempt reads it again.
  Result<Update> plan_creation(const NewInode& created, const CallContext& context) const {
    const CloneRequest& request = *created.request;
    const std::string& history_key = request.tree.entries[created.index].history_key;
    EntryHints hints;
    NamespaceTransaction transaction(etcd, hints, context);
    if (S_ISREG(created.inode.mode) && !request.predecessor_ids.empty() &&
        request.predecessor_ids[created.index] != 0) {
      const Result<Inode> predecessor = transaction.get_inode(request.predecessor_ids[created.index]);
      if (!has_error_code(predecessor, ErrorCode::kNotFound)) {
        TRY(transaction.copy_history(TRY(predecessor).id, created.inode.id, predecessor->get_permissions()));
      }
    }
    Update update = transaction.take_update();
    HistoryEntry entry = commit;
    entry.head = {.revision = created.inode.head.revision, .is_synced = true};
    if (entry.head.revision.root && history_key.empty()) {
      std::ranges::copy(request.tree.retention_conditions, std::back_inserter(update.conditions));
    } else if (entry.head.revision.root) {
      const auto stored = TRY(etcd.get(history_key, context));
      if (!stored) {
        return make_error(ErrorCode::kStale, "{} was changed or removed while it was cloned",
                          request.tree.format_path(created.index));
      }
      entry.head.revision = TRY(decode_commit(*stored)).entry.head.revision;
      update.conditions.push_back(etcd::require_mod_revision(history_key, stored->mod_revision));
    }
    const bool has_commit = entry.head.revision.size > 0 || !history_key.empty();
    add_creation_writes(created.name, created.inode, update.writes, has_commit ? &entry : nullptr);
    return update;
  }

  // Creates as many of the first `inodes` as fit into one transaction. Returns their number, or 0 after a conflict.
  Result<size_t> create_first_inodes(std::span<const NewInode> inodes, const CallContext& context) const {
    Update batch{{etcd::require_present(lease_key)}};
    size_t count = 0;
    for (const NewInode& created : inodes) {
      Result<Update> update = plan_creation(created, context);
      if (has_error_code(update, ErrorCode::kConflict)) return 0;
      if (!update) return std::unexpected(update.error());
      if (count > 0 && batch.writes.size() + update->writes.size() > kMaxWriteCount) break;
      std::ranges::move(update->conditions, std::back_inserter(batch.conditions));
      std::ranges::move(update->writes, std::back_inserter(batch.writes));
      ++count;
      if (created.request->needs_distinct_sequences && S_ISREG(created.inode.mode)) break;
    }
    if (TRY(applier.apply(std::move(batch), context))) return count;
    etcd::Transaction check{inodes.front().request->tree.retention_conditions};
    check.conditions.push_back(etcd::require_present(lease_key));
    if (TRY(etcd.execute(check, context)).succeeded) return 0;
    return make_error(ErrorCode::kNotFound, "the edit has ended, or its source snapshot has been deleted");
  }

  Status create_inodes(std::span<const NewInode> inodes) const {
    const CallContext context = contexts.make_context();
    for (net::Backoff backoff; !inodes.empty();) {
      const size_t count = TRY(create_first_inodes(inodes, context));
      if (count == 0 && !backoff.wait(context)) TRY(check_context(context, "cloning files that keep changing"));
      inodes = inodes.subspan(count);
    }
    return {};
  }

  etcd::KeyValueStore& etcd;
  UpdateApplier& applier;
  const std::string& lease_key;
  const HistoryEntry& commit;
  const ContextFactory& contexts;
};

}  // namespace

void add_creation_writes(const EntryName& name, const Inode& inode, std::vector<etcd::Operation>& writes,
                         const HistoryEntry* commit) {
  writes.emplace_back(etcd::Put{keys::format_entry(name), encode_entry({inode.id, S_ISDIR(inode.mode)})});
  writes.emplace_back(make_attributes_put(inode));
  writes.emplace_back(make_mtime_put(inode.id, inode.mtime, inode.ctime));
  if (S_ISDIR(inode.mode)) writes.emplace_back(etcd::Put{keys::format_subdirectory(name.parent, inode.id)});
  if (!S_ISREG(inode.mode)) return;
  const CommitRecord record =
      commit == nullptr ? CommitRecord{inode.id} : CommitRecord{inode.id, generate_random_id(), *commit};
  writes.emplace_back(etcd::Put{keys::format_head(inode.id), encode_commit(record)});
  if (commit == nullptr) return;
  writes.emplace_back(etcd::Put{keys::format_history_entry(inode.id, record.commit_id), encode_commit(record)});
  writes.emplace_back(etcd::Put{keys::format_change(inode.id)});
}

Status TreeCloner::clone_trees(std::span<const CloneRequest> requests, const std::string& lease_key,
                               const HistoryEntry& commit, const ContextFactory& contexts) {
  ClonePlan plan;
  for (const CloneRequest& request : requests) add_tree(request, plan);
  const GroupWriter writer{directory_tree_.get_etcd(), applier_, lease_key, commit, contexts};
  for (const auto group : std::span(plan.directories) | std::views::chunk(kGroupSize)) TRY(writer.create_inodes(group));
  const auto groups = std::span(plan.others) | std::views::chunk(kGroupSize);
  TRY(pool_.run_parallel(groups.size(), kConcurrency,
                         [&](size_t index) { return writer.create_inodes(groups[index]); }));
  for (const NewLink& link : plan.links) {
    TRY(directory_tree_.link(link.id, link.name, contexts.make_context(), link.first_name));
  }
  return {};
}

}  // namespace sparsefs::metadata
