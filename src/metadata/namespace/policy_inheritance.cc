#include "metadata/namespace/policy_inheritance.h"

#include <sys/stat.h>

#include <ranges>

#include "base/context_factory.h"
#include "metadata/edit/edit_names.h"
#include "metadata/edit/lineage.h"
#include "metadata/history/unsynced_writes.h"
#include "metadata/keys.h"
#include "metadata/namespace/link_parents.h"
#include "metadata/namespace/namespace_transaction.h"
#include "net/retry.h"

namespace sparsefs::metadata {
namespace {

// The directory needs one condition, and each entry two.
// With the largest extended attributes, the update of a page and its log record must fit in etcd's 1.5 MiB.
constexpr uint64_t kPageSize = 40;

class PolicyPropagator {
 public:
  PolicyPropagator(etcd::KeyValueStore& etcd, const CallContext& context, Deadline deadline)
      : etcd_(etcd), contexts_(context), deadline_(deadline) {}

  Status update_directories() {
    while (true) {
      const std::vector<etcd::KeyValue> markers = TRY(read_page(std::string(keys::kPolicyUpdates), ""));
      if (markers.empty()) return {};
      for (const etcd::KeyValue& marker : markers) {
        TRY(update_directory(TRY(keys::parse_number(marker.key, keys::kPolicyUpdates))));
        // A later change has put the marker again, and needs another pass.
        TRY(etcd_.execute({{etcd::require_mod_revision(marker.key, marker.mod_revision)}, {etcd::Delete{marker.key}}},
                          make_context()));
      }
    }
  }

  Status update_entry(const EntryName& name) {
    TRY(update_entries({name}));
    return {};
  }

 private:
  CallContext make_context() const {
    CallContext context = contexts_.make_context();
    context.deadline = std::min(context.deadline, deadline_);
    return context;
  }

  // Returns the first keys under `prefix` that follow `prefix + after`.
  Result<std::vector<etcd::KeyValue>> read_page(const std::string& prefix, const std::string& after) {
    const CallContext context = make_context();
    TRY(check_context(context, "passing a policy down"));
    etcd::Get page = etcd::make_prefix_get(prefix);
    page.key += after + '\0';
    page.limit = kPageSize;
    etcd::Transaction read;
    const auto page_keys = read.add_get(page);
    const auto result = TRY(etcd_.execute(read, context));
    return result.get_keys(page_keys);
  }

  // An entry that is created or renamed meanwhile inherits the policy in its own transaction.
  Status update_directory(InodeId id) {
    const std::string prefix = keys::format_prefix(keys::kEntries, id);
    for (std::string after;;) {
      const std::vector<etcd::KeyValue> entries = TRY(read_page(prefix, after));
      if (entries.empty()) return {};
      std::vector<EntryName> names;
      names.reserve(entries.size());
      for (const etcd::KeyValue& entry : entries) names.push_back({id, entry.key.substr(prefix.size())});
      // The other directories of a file are conditions too, which would not fit into the update of a page.
      for (const EntryName& name : TRY(update_entries(names))) TRY(update_entry(name));
      if (names.size() < kPageSize) return {};
      after = names.back().name;
    }
  }

  // Returns the names of the files that may keep a key for another directory, unless `names` has only one.
  Result<std::vector<EntryName>> update_entries(const std::vector<EntryName>& names) {
    const CallContext context = make_context();
    for (net::Backoff backoff;;) {
      auto status = try_update_entries(names, context);
      if (!has_error_code(status, ErrorCode::kConflict)) return status;
      if (!backoff.wait(context)) return make_error(ErrorCode::kUnavailable, "timeout: {}", status.error().message);
    }
  }

  Result<std::vector<EntryName>> try_update_entries(const std::vector<EntryName>& names, const CallContext& context) {
    const InodeId parent_id = names.front().parent;
    EntryHints hints;
    NamespaceTransaction transaction(etcd_, hints, context);
    TRY(transaction.prefetch(names));
    std::map<InodeId, EntryName> names_by_id;  // Hard links share one.
    for (const EntryName& name : names) {
      if (const auto entry = TRY(transaction.find_entry(name))) names_by_id.emplace(entry->id, name);
    }
    std::vector<EntryName> linked_names;
    if (names_by_id.empty()) return linked_names;  // The directory may be gone too.
    auto read_ids = names_by_id | std::views::keys | std::ranges::to<std::vector>();
    read_ids.push_back(parent_id);
    TRY(transaction.prefetch({}, read_ids));
    const Policy parent_policy = TRY(transaction.get_inode(parent_id)).policy;
    for (const auto& [id, name] : names_by_id) {
      Inode inode = TRY(transaction.get_inode(id));
      const Policy previous_policy = inode.policy;
      inherit_policy(transaction, inode, parent_policy);
      if (names.size() == 1) {
        TRY(drop_unset_policy_keys(transaction, inode));
      } else if (!inode.link_parents.empty() && inode.policy != parent_policy) {
        linked_names.push_back(name);
      }
      const bool loses_fsync =
          previous_policy.commit == CommitPolicy::kFsync && inode.policy.commit != CommitPolicy::kFsync;
      if (loses_fsync && S_ISREG(inode.mode) && inode.head.revision.size == 0 && can_store_unconfirmed_head(etcd_)) {
        inode.extended_attributes[kFormerFsyncAttribute] = "";
      }
      if (inode.policy != previous_policy) transaction.add_write(make_attributes_put(inode));
    }
    Update update = transaction.take_update();
    if (update.writes.empty()) return linked_names;
    const etcd::Transaction write{std::move(update.conditions), std::move(update.writes)};
    if (TRY(etcd_.execute(write, context)).succeeded) return linked_names;
    return make_error(ErrorCode::kConflict, "the entries of directory {} changed during a policy update", parent_id);
  }

  etcd::KeyValueStore& etcd_;
  const ContextFactory contexts_;
  const Deadline deadline_;
};

}  // namespace

Policy compute_inherited_policy(const Inode& inode, const Policy& parent_policy) {
  if (S_ISDIR(inode.mode)) return merge_policies(inode.own_policy, parent_policy);
  if (!S_ISREG(inode.mode)) return {};
  return inode.link_count > 1 ? merge_policies(parent_policy, inode.policy) : parent_policy;
}

bool inherit_policy(NamespaceTransaction& transaction, Inode& inode, const Policy& parent_policy) {
  const Policy policy = compute_inherited_policy(inode, parent_policy);
  if (std::exchange(inode.policy, policy) == policy) return false;
  // It may have left an edit.
  if (inode.extended_attributes.erase(kReferenceAttribute) > 0) clear_lineage_id(inode);
  if (S_ISREG(inode.mode)) inode.extended_attributes.erase(kWorkingCopyAttribute);
  if (S_ISDIR(inode.mode)) transaction.add_write(etcd::Put{keys::format_policy_update(inode.id)});
  return true;
}

Status update_entry_policy(etcd::KeyValueStore& etcd, const EntryName& name, const CallContext& context) {
  return PolicyPropagator(etcd, context, context.deadline).update_entry(name);
}

Status propagate_policies(etcd::KeyValueStore& etcd, const CallContext& context, Deadline deadline) {
  return PolicyPropagator(etcd, context, deadline).update_directories();
}

}  // namespace sparsefs::metadata
