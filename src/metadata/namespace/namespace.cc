#include "metadata/namespace/namespace.h"

#include <sys/stat.h>
#include <unistd.h>

#include <climits>
#include <ranges>

#include "base/metrics.h"
#include "base/thread_pool.h"
#include "etcd/compaction_retry.h"
#include "metadata/edit/edit_names.h"
#include "metadata/filesystem_binding.h"
#include "metadata/format_version.h"
#include "metadata/history/history.h"
#include "metadata/history/retention.h"
#include "metadata/keys.h"
#include "metadata/namespace/link_parents.h"
#include "metadata/namespace/namespace_transaction.h"
#include "metadata/namespace/path_read.h"
#include "metadata/namespace/policy_inheritance.h"
#include "net/retry.h"

namespace sparsefs::metadata {
namespace {

// An entry needs up to two gets, so one transaction reads the inodes of this many.
constexpr size_t kEntriesPerTransaction = etcd::kMaxOperationCount / 2;
constexpr size_t kMaxPathStepCount = 16;
constexpr size_t kListingConcurrency = 8;
constexpr size_t kPrefetchThreadCount = 8;
// Waiters cost a write and delay commits, but a file that is committed to continuously would starve an update without.
constexpr size_t kAttemptsBeforeWaiters = 2;
// A mount of an earlier format version deletes waiters at once under a `conflict` policy, and could starve the update.
constexpr uint64_t kMinRemovalWaiterFormatVersion = 4;
constexpr size_t kMaxOrderedAttemptsBeforeUpgrade = 6;
// The kernel holds a mount-wide lock during the move of a directory, so maintenance finishes a longer propagation.
constexpr Duration kRenamePropagationTimeout{5000};

Status initialize_filesystem(etcd::KeyValueStore& etcd, const CallContext& context) {
  const Timestamp now = get_wall_time();
  const Inode root{.id = kRootInodeId,
                   .mode = S_IFDIR | 0755,
                   .uid = getuid(),
                   .gid = getgid(),
                   .atime = now,
                   .ctime = now,
                   .parent = kRootInodeId};
  TRY(etcd.execute({{etcd::require_absent(keys::kFormat)},
                    {etcd::Put{keys::kFormat, encode_format_version(kMinWritableFormatVersion)},
                     make_attributes_put(root), make_mtime_put(root.id, now, now), make_retention_put({})}},
                   context));
  return {};
}

Result<Inode> plan_create(NamespaceTransaction& transaction, const EntryName& name, const Inode& prototype,
                          InodeId id) {
  const Inode parent = TRY(transaction.require_free_name(name));
  const Timestamp now = transaction.get_time();
  Inode inode{.id = id,
              .mode = prototype.mode,
              .uid = prototype.uid,
              .gid = prototype.gid,
              .link_count = 1,
              .device = prototype.device,
              .atime = now,
              .mtime = now,
              .symlink_target = prototype.symlink_target};
  inode.policy = compute_inherited_policy(inode, parent.policy);
  if (const auto reference = parent.extended_attributes.find(kReferenceAttribute);
      reference != parent.extended_attributes.end()) {
    inode.extended_attributes.insert(*reference);
  }
  if ((parent.mode & S_ISGID) != 0) inode.gid = parent.gid;
  if (S_ISDIR(inode.mode)) {
    inode.mode |= parent.mode & S_ISGID;
    inode.link_count = 2;
    inode.parent = parent.id;
    transaction.add_write(etcd::Put{keys::format_subdirectory(parent.id, id)});
  }
  if (S_ISREG(inode.mode)) transaction.add_write(etcd::Put{keys::format_head(id), encode_commit({.inode_id = id})});
  transaction.add_write(make_mtime_put(id, now, now));
  transaction.set_guard_locks(inode, prototype.head.guard_locks);
  transaction.put_attributes(inode);
  transaction.put_entry(name, inode);
  return inode;
}

Status add_lock_conditions(NamespaceTransaction& transaction, const std::vector<Inode>& inodes,
                           const CallerLocks& locks) {
  for (const Inode& inode : inodes) transaction.require_no_new_holder(inode, locks.held_locks);
  if (!locks.make_fence) return {};
  for (etcd::Compare& condition : TRY(locks.make_fence(inodes))) transaction.add_condition(std::move(condition));
  return {};
}

Result<Inode> plan_removal(NamespaceTransaction& transaction, const EntryName& name, bool expects_directory,
                           const RemovalCheck& check, const CallerLocks& locks) {
  if (check) TRY(transaction.prefetch({name}, {name.parent}));
  Inode inode = TRY(transaction.get_named_inode(name));
  if (check) TRY(check(TRY(transaction.get_inode(name.parent)), name, inode));
  if (S_ISDIR(inode.mode) && !expects_directory)
    return make_error(ErrorCode::kIsDirectory, "{} is a directory", quote_name(name.name));
  if (!S_ISDIR(inode.mode) && expects_directory)
    return make_error(ErrorCode::kNotDirectory, "{} is not a directory", quote_name(name.name));
  transaction.order_before_commits(inode);
  TRY(add_lock_conditions(transaction, {inode}, locks));
  TRY(replace_link_parent(transaction, inode, name.parent, 0));
  TRY(transaction.drop_link(inode));
  transaction.delete_entry(name);
  transaction.mark_as_removal();
  return inode;
}

// The collection of an edit removes all that is in it, with no check of permissions. Only a publication can change the
// directory of an edit. And only a publication ends the working policy of a tree.
Status check_directory_move(NamespaceTransaction& transaction, const Inode& directory, InodeId destination_id) {
  const InodeId edit_id = TRY(transaction.require_outside(directory.id, destination_id));
  if (edit_id == 0 && find_reference_directory(directory))
    return make_error(ErrorCode::kUnsupported, "directory {} cannot be moved out of its edit", directory.id);
  if (edit_id == 0 || edit_id == destination_id) return {};
  const InodeId source_edit_id = TRY(transaction.require_outside(directory.id, directory.parent));
  if (source_edit_id == edit_id || source_edit_id == directory.parent) return {};
  return make_error(ErrorCode::kUnsupported, "directory {} cannot be moved into {}", directory.id,
                    format_edit_name(edit_id));
}

// A file that is linked into an edit from outside must not commit the writes of a killed process for that reason.
void inherit_parent_policy(NamespaceTransaction& transaction, Inode& inode, const Inode& parent) {
  Policy policy = parent.policy;
  if (S_ISREG(inode.mode) && inode.link_count > 1 && find_reference_directory(parent) &&
      !find_reference_directory(inode)) {
    policy.commit.reset();
  }
  inherit_policy(transaction, inode, policy);
}

// Gives `inode` the name `destination` in place of one in `parent_id`. Returns true if that moves a directory to
// another parent.
Result<bool> plan_move(NamespaceTransaction& transaction, Inode& inode, InodeId parent_id,
                       const EntryName& destination) {
  const bool changes_parent = S_ISDIR(inode.mode) && inode.parent != destination.parent;
  if (changes_parent) {
    TRY(check_directory_move(transaction, inode, destination.parent));
    transaction.add_write(etcd::Delete{keys::format_subdirectory(inode.parent, inode.id)});
    transaction.add_write(etcd::Put{keys::format_subdirectory(destination.parent, inode.id)});
    inode.parent = destination.parent;
  }
  TRY(replace_link_parent(transaction, inode, parent_id, destination.parent));
  inherit_parent_policy(transaction, inode, TRY(transaction.get_inode(destination.parent)));
  transaction.put_attributes(inode);
  transaction.put_entry(destination, inode);
  return changes_parent;
}

Result<RenameResult> plan_rename(NamespaceTransaction& transaction, const EntryName& source, const EntryName& target,
                                 RenameMode mode, const RemovalCheck& check, const CallerLocks& locks) {
  const bool needs_source_parent = mode == RenameMode::kExchange || check;
  TRY(transaction.prefetch({source, target}, {target.parent, needs_source_parent ? source.parent : target.parent}));
  std::vector<InodeId> ids;
  for (const EntryName& name : {source, target}) {
    if (const auto entry = TRY(transaction.find_entry(name))) ids.push_back(entry->id);
  }
  TRY(transaction.prefetch({}, ids));
  RenameResult result{TRY(transaction.get_named_inode(source))};
  if (mode == RenameMode::kExchange || (mode == RenameMode::kReplace && TRY(transaction.find_entry(target)))) {
    result.target = TRY(transaction.get_named_inode(target));
    if (result.target->id == result.moved.id) return result;
  } else {
    TRY(transaction.require_free_name(target));
  }
  if (check) {
    TRY(check(TRY(transaction.get_inode(source.parent)), source, result.moved));
    if (result.target) TRY(check(TRY(transaction.get_inode(target.parent)), target, *result.target));
  }

  transaction.order_before_commits(result.moved);
  if (result.target) transaction.order_before_commits(*result.target);
  TRY(add_lock_conditions(
      transaction, result.target ? std::vector{result.moved, *result.target} : std::vector{result.moved}, locks));
  const RenameResult previous = result;
  transaction.set_guard_locks(result.moved, locks.held_locks);
  bool moves_directory = TRY(plan_move(transaction, result.moved, source.parent, target));
  if (mode == RenameMode::kExchange) {
    transaction.set_guard_locks(*result.target, locks.held_locks);
    moves_directory |= TRY(plan_move(transaction, *result.target, target.parent, source));
  } else {
    transaction.delete_entry(source);
  }
  if (mode == RenameMode::kReplace && result.target) {
    if (S_ISDIR(result.moved.mode) && !S_ISDIR(result.target->mode)) {
      return make_error(ErrorCode::kNotDirectory, "{} is not a directory", quote_name(target.name));
    }
    if (!S_ISDIR(result.moved.mode) && S_ISDIR(result.target->mode)) {
      return make_error(ErrorCode::kIsDirectory, "{} is a directory", quote_name(target.name));
    }
    TRY(replace_link_parent(transaction, *result.target, target.parent, 0));
    TRY(transaction.drop_link(*result.target, S_ISREG(result.moved.mode) ? result.moved.id : 0, target));
  }
  if (moves_directory) transaction.add_write(etcd::Put{keys::kDirectoryMove});
  result.changes_directory_policy =
      moves_directory && (result.moved.policy != previous.moved.policy ||
                          result.target.value_or(Inode()).policy != previous.target.value_or(Inode()).policy);
  return result;
}

Result<Inode> plan_policy_change(NamespaceTransaction& transaction, InodeId id, const PolicyValues& values,
                                 uint32_t caller_uid) {
  Inode inode = TRY(transaction.get_inode(id));
  if (!S_ISDIR(inode.mode)) return make_error(ErrorCode::kNotDirectory, "a policy can only be set on a directory");
  if (caller_uid != 0 && caller_uid != inode.uid) {
    return make_error(ErrorCode::kPermissionDenied, "only the owner (uid {}) or root may set the policy, not uid {}",
                      inode.uid, caller_uid);
  }
  transaction.record_inode_change(id);
  // A lower retention removes revisions, which may be the only way to free a full store.
  if (std::ranges::all_of(values, [](const auto& entry) { return entry.first.starts_with("keep_"); })) {
    transaction.mark_as_removal();
  }
  if (find_reference_directory(inode)) {
    set_published_policy(inode, TRY(assign_policy_values(get_published_policy(inode), values)));
  } else {
    inode.own_policy = TRY(assign_policy_values(inode.own_policy, values));
    Policy parent_policy;
    if (id != kRootInodeId) parent_policy = TRY(transaction.get_inode(inode.parent)).policy;
    inherit_policy(transaction, inode, parent_policy);
  }
  transaction.put_attributes(inode);
  return inode;
}

Result<Inode> plan_attribute_change(NamespaceTransaction& transaction, InodeId id, const AttributeChange& change,
                                    const InodeCheck& check) {
  Inode inode = TRY(transaction.get_inode(id));
  if (check) TRY(check(inode));
  TRY(apply_attribute_change(inode, change));
  transaction.record_inode_change(id);
  transaction.put_attributes(inode);
  if (change.mtime) transaction.add_write(make_mtime_put(id, *change.mtime, inode.ctime));
  return inode;
}

// The gets of the inode that a directory entry names.
class InodeRead {
 public:
  InodeRead(etcd::Transaction& transaction, const EntryRecord& entry, etcd::Sequence revision)
      : id_(entry.id), inode_keys_(transaction.add_get(make_inode_get(id_, revision))) {
    if (entry.is_directory) subdirectories_ = transaction.add_get(make_subdirectory_count(id_, revision));
  }

  Result<Inode> decode_result(const etcd::TransactionResult& result) const {
    const uint64_t subdirectory_count = subdirectories_ ? result.get_count(*subdirectories_) : 0;
    return TRY(decode_inode(id_, result.get_keys(inode_keys_), subdirectory_count)).inode;
  }

 private:
  InodeId id_;
  etcd::ResultHandle inode_keys_;
  std::optional<etcd::ResultHandle> subdirectories_;
};

// Reads the inodes of `entries`, which are at most kEntriesPerTransaction keys of one directory, at `revision`.
Result<std::vector<DirectoryEntry>> read_entry_inodes(etcd::KeyValueStore& etcd,
                                                      std::span<const etcd::KeyValue> entries, etcd::Sequence revision,
                                                      const CallContext& context) {
  etcd::Transaction transaction;
  std::vector<InodeRead> reads;
  for (const etcd::KeyValue& entry : entries) reads.emplace_back(transaction, TRY(decode_entry(entry)), revision);
  const auto result = TRY(etcd.execute(transaction, context));

  std::vector<DirectoryEntry> page;
  for (const auto& [entry, read] : std::views::zip(entries, reads)) {
    Result<Inode> inode = read.decode_result(result);
    // An entry from before format version 4 has no checksum.
    if (has_error_code(inode, ErrorCode::kNotFound)) {
      return make_error(ErrorCode::kCorrupt, "the entry {} is corrupt: {}", quote_name(entry.key),
                        inode.error().message);
    }
    page.push_back({entry.key.substr(keys::kEntries.size() + keys::kNumberLength + 1), TRY(std::move(inode))});
  }
  return page;
}

template <typename Value>
struct Applied {
  Value value;
  AppliedUpdate update;
};

}  // namespace

Status apply_attribute_change(Inode& inode, const AttributeChange& change) {
  if (change.permissions) inode.mode = (inode.mode & S_IFMT) | (*change.permissions & ALLPERMS);
  if (change.clears_set_id_bits) inode.mode &= ~get_cleared_set_id_bits(inode.mode);
  inode.uid = change.uid.value_or(inode.uid);
  inode.gid = change.gid.value_or(inode.gid);
  inode.atime = change.atime.value_or(inode.atime);
  if (change.extended_attribute) {
    TRY(apply_extended_attribute_change(inode.extended_attributes, *change.extended_attribute));
  }
  return {};
}

struct Namespace::State {
  // Plans an update and applies it, again for as long as a concurrent update invalidates what the plan read.
  template <typename Value>
  Result<Applied<Value>> apply_plan(const std::function<Result<Value>(NamespaceTransaction&)>& plan,
                                    const CallContext& context) {
    static auto& conflicts = get_counter("namespace_conflicts", "Namespace updates planned again after a conflict");
    net::Backoff backoff;
    for (size_t attempt = 0;; ++attempt) {
      NamespaceTransaction transaction(etcd, hints, context);
      Result<Value> value = plan(transaction);
      if (value) {
        TRY(transaction.require_no_replacement(/*revokes_marks=*/attempt > 0));
        Update update = transaction.take_update();
        if (update.writes.empty()) return Applied<Value>{*std::move(value)};
        const bool is_ordered =
            attempt < kMaxOrderedAttemptsBeforeUpgrade || etcd.get_format_version() >= kMinRemovalWaiterFormatVersion;
        if (auto applied = TRY(apply_before_later_commits(etcd, applier, std::move(update),
                                                          is_ordered ? transaction.get_ordered_files() : OrderedFiles(),
                                                          attempt >= kAttemptsBeforeWaiters, context))) {
          transaction.record_success(applied->sequence);
          return Applied<Value>{*std::move(value), *std::move(applied)};
        }
      } else if (value.error().code != ErrorCode::kConflict) {
        return std::unexpected(std::move(value).error());
      }
      conflicts.Increment();
      if (!backoff.wait(context)) return make_error(ErrorCode::kUnavailable, "timeout in a contended namespace update");
    }
  }

  etcd::KeyValueStore& etcd;
  UpdateApplier applier{etcd};
  ThreadPool listing_pool{"listing", kListingConcurrency};
  EntryHints hints;
};

Namespace::Namespace(std::unique_ptr<State> state)
    : state_(std::move(state)), prefetch_pool_("listing-ahead", kPrefetchThreadCount) {}

Namespace::~Namespace() = default;

etcd::KeyValueStore& Namespace::get_etcd() { return state_->etcd; }

Result<std::unique_ptr<Namespace>> Namespace::open(etcd::KeyValueStore& etcd, const CallContext& context) {
  TRY(check_filesystem_not_lost(etcd, context));
  if (!TRY(etcd.get(keys::kFormat, context))) TRY(initialize_filesystem(etcd, context));
  TRY(raise_format_version(etcd, context));
  return std::unique_ptr<Namespace>(new Namespace(std::make_unique<State>(etcd)));
}

Result<Inode> Namespace::lookup(const EntryName& name, const CallContext& context) {
  TRY(validate_name(name.name));
  return etcd::retry_while_compacted(context, [&] { return read_entry(name, context); });
}

Result<Inode> Namespace::read_entry(const EntryName& name, const CallContext& context) {
  const std::optional<EntryRecord> hint = state_->hints.find_hint(name);
  etcd::Transaction read;
  const auto entry = read.add_get({keys::format_entry(name)});
  const auto hinted_inode = hint.transform([&](const EntryRecord& record) { return InodeRead(read, record, 0); });
  const auto result = TRY(state_->etcd.execute(read, context));
  const std::vector<etcd::KeyValue>& entries = result.get_keys(entry);
  if (entries.empty()) return make_error(ErrorCode::kNotFound, "{} does not exist", quote_name(name.name));
  if (hint && hint->id == TRY(decode_entry(entries.front())).id) return hinted_inode->decode_result(result);
  Inode inode = TRY(read_entry_inodes(state_->etcd, entries, result.revision, context)).front().inode;
  state_->hints.set_hint(name, inode);
  return inode;
}

std::vector<PathStep> Namespace::predict_path(const EntryName& first_name, std::span<const std::string> next_names) {
  std::vector<PathStep> steps;
  for (EntryName name = first_name;;) {
    const EntryHint hint = state_->hints.find_hint(name).value_or(EntryHint());
    steps.push_back({name, hint.id, hint.is_directory, hint.may_be_regular});
    if (!hint.is_directory || steps.size() > next_names.size() || steps.size() == kMaxPathStepCount) return steps;
    name = {hint.id, next_names[steps.size() - 1]};
  }
}

Result<PathInodes> Namespace::read_path(std::span<const PathStep> steps, Session* session, const CallContext& context) {
  AttachedRead read;
  const PathRead path_read(read.transaction, steps, state_->hints, /*is_in_update=*/session != nullptr);
  PathInodes path;
  if (session != nullptr) {
    auto head = session->pin_head_and_read(steps.back().inode_id, {&steps.back().name, 1}, read, context);
    if (has_error_code(head, ErrorCode::kUnavailable)) return std::unexpected(head.error());
    if (head && read.result) path.pinned_head = *std::move(head);
  }
  if (!read.result) read.result = TRY(state_->etcd.execute(read.transaction, context));
  path.inodes = path_read.decode_result(state_->etcd, *read.result, context);
  return path;
}

Result<Inode> Namespace::get_inode(InodeId id, const CallContext& context) {
  return TRY(read_inode(state_->etcd, id, 0, context)).inode;
}

Result<Inode> Namespace::create(const EntryName& name, const Inode& prototype, const CallContext& context) {
  return TRY(create_inode(generate_inode_id(), name, prototype, std::nullopt, context)).inode;
}

Result<PinnedInode> Namespace::create_and_pin(const EntryName& name, const Inode& prototype, Session& session,
                                              const CallContext& context) {
  const InodeId id = generate_inode_id();
  return create_inode(id, name, prototype, S_ISREG(prototype.mode) ? session.prepare_pin(id) : std::nullopt, context);
}

// Only the first attempt relies on the hints and carries the pin, since either may be why it fails.
Result<PinnedInode> Namespace::create_inode(InodeId id, const EntryName& name, const Inode& prototype,
                                            std::optional<PreparedPin> pin, const CallContext& context) {
  if (prototype.symlink_target.size() >= PATH_MAX) {
    return make_error(ErrorCode::kNameTooLong, "a symlink target has {} bytes, and the limit is {}",
                      prototype.symlink_target.size(), PATH_MAX - 1);
  }
  size_t attempt_count = 0;
  const auto plan = [&](NamespaceTransaction& transaction) -> Result<Inode> {
    if (++attempt_count > 1) pin.reset();
    if (attempt_count == 1) TRY(transaction.assume_free_name(name));
    if (pin) {
      for (const etcd::Compare& condition : pin->conditions) transaction.add_condition(condition);
      for (const etcd::Operation& write : pin->writes) transaction.add_write(write);
    }
    transaction.add_condition(etcd::require_absent(keys::format_attributes(id)));
    return plan_create(transaction, name, prototype, id);
  };
  auto [inode, update] = TRY(state_->apply_plan<Inode>(plan, context));
  if (S_ISREG(inode.mode)) inode.head.sequence = update.sequence;
  state_->hints.set_hint(name, inode);
  return PinnedInode{pin ? pin->activate(inode.head) : nullptr, inode};
}

Result<Inode> Namespace::link(InodeId id, const EntryName& name, const CallContext& context,
                              const EntryName& existing_name) {
  const auto plan = [&](NamespaceTransaction& transaction) -> Result<Inode> {
    TRY(transaction.prefetch({name}, {name.parent, id}));
    const Inode parent = TRY(transaction.require_free_name(name));
    Inode inode = TRY(transaction.get_inode(id));
    if (S_ISDIR(inode.mode)) return make_error(ErrorCode::kPermissionDenied, "cannot hard-link directory {}", id);
    transaction.record_inode_change(id);
    ++inode.link_count;
    if (state_->etcd.get_format_version() >= kMinLinkParentsFormatVersion)
      TRY(add_link_parent(transaction, inode, existing_name, name.parent));
    inherit_parent_policy(transaction, inode, parent);
    transaction.put_attributes(inode);
    transaction.put_entry(name, inode);
    return inode;
  };
  return TRY(state_->apply_plan<Inode>(plan, context)).value;
}

Result<Inode> Namespace::unlink(const EntryName& name, const CallContext& context, const RemovalCheck& check,
                                const CallerLocks& locks) {
  const auto plan = [&](NamespaceTransaction& transaction) {
    return plan_removal(transaction, name, false, check, locks);
  };
  return TRY(state_->apply_plan<Inode>(plan, context)).value;
}

Status Namespace::remove_directory(const EntryName& name, const CallContext& context, const RemovalCheck& check,
                                   const CallerLocks& locks) {
  const auto plan = [&](NamespaceTransaction& transaction) {
    return plan_removal(transaction, name, true, check, locks);
  };
  TRY(state_->apply_plan<Inode>(plan, context));
  return {};
}

Result<RenameResult> Namespace::rename(const EntryName& source, const EntryName& target, RenameMode mode,
                                       const CallContext& context, const RemovalCheck& check,
                                       const CallerLocks& locks) {
  const auto plan = [&](NamespaceTransaction& transaction) {
    return plan_rename(transaction, source, target, mode, check, locks);
  };
  RenameResult result = TRY(state_->apply_plan<RenameResult>(plan, context)).value;
  if (result.changes_directory_policy) {
    std::ignore = propagate_policies(state_->etcd, context, make_deadline(kRenamePropagationTimeout));
  }
  return result;
}

Result<Inode> Namespace::set_policy(InodeId id, const PolicyValues& values, uint32_t caller_uid,
                                    const CallContext& context) {
  TRY(read_format_version(state_->etcd, context));  // Refreshes the cached version.
  const uint64_t min_version = values.contains("locks") ? kMinLockPolicyFormatVersion : kMinPolicyFormatVersion;
  if (const uint64_t version = state_->etcd.get_format_version(); version < min_version) {
    return make_error(
        ErrorCode::kUnsupported,
        "a policy needs format version {}, and the cluster has {}; `sparsefs status` names the processes to upgrade",
        min_version, version);
  }
  const auto plan = [&](NamespaceTransaction& transaction) {
    return plan_policy_change(transaction, id, values, caller_uid);
  };
  Inode inode = TRY(state_->apply_plan<Inode>(plan, context)).value;
  if (const Status status = propagate_policies(state_->etcd, context); !status) {
    return make_error(status.error().code,
                      "the policy is set, and maintenance will pass it down to the remaining files: {}",
                      status.error().message);
  }
  return inode;
}

Result<Inode> Namespace::set_attributes(InodeId id, const AttributeChange& change, const CallContext& context,
                                        const InodeCheck& check) {
  const auto is_gated = [&] { return state_->etcd.get_format_version() < kMinExtendedAttributesFormatVersion; };
  if (change.extended_attribute && is_gated()) {
    TRY(read_format_version(state_->etcd, context));  // Refreshes the cached version.
    if (is_gated()) {
      return make_error(ErrorCode::kUnsupported, "extended attributes need format version {}",
                        kMinExtendedAttributesFormatVersion);
    }
  }
  // The change of an extended attribute can fail because of the attributes, so it cannot assume them.
  bool assumes_attributes = !change.extended_attribute;
  const auto plan = [&](NamespaceTransaction& transaction) -> Result<Inode> {
    const bool has_assumption = std::exchange(assumes_attributes, false);
    if (has_assumption) transaction.assume_attributes(id);
    // The plan's head, mtime and link count are not among its conditions, so they may be outdated.
    transaction.set_final_read(make_inode_get(id));
    Result<Inode> inode = plan_attribute_change(transaction, id, change, check);
    if (has_assumption && has_error_code(inode, ErrorCode::kPermissionDenied)) {
      return make_error(ErrorCode::kConflict, "the assumed attributes of inode {} may be outdated", id);
    }
    return inode;
  };
  const auto [planned, update] = TRY(state_->apply_plan<Inode>(plan, context));
  // etcd applies updates serially, so subdirectories are counted outside them.
  auto stored = S_ISDIR(planned.mode) || update.final_keys.empty()
                    ? read_inode(state_->etcd, id, update.sequence, context)
                    : decode_inode(id, update.final_keys, 0);
  if (has_error_code(stored, ErrorCode::kConflict)) return get_inode(id, context);  // That sequence is compacted.
  return TRY(std::move(stored)).inode;
}

Result<std::vector<DirectoryEntry>> Namespace::list_directory(InodeId id, const std::string& after,
                                                              const CallContext& context) {
  return etcd::retry_while_compacted(context, [&] { return read_directory_page(id, after, context); });
}

std::future<Result<std::vector<DirectoryEntry>>> Namespace::start_listing(InodeId id, std::string after,
                                                                          CallContext context) {
  std::packaged_task<Result<std::vector<DirectoryEntry>>()> task(
      [this, id, after = std::move(after), context = std::move(context)] {
        return list_directory(id, after, context);
      });
  auto page = task.get_future();
  prefetch_pool_.submit(std::move(task));
  return page;
}

Result<std::vector<DirectoryEntry>> Namespace::read_directory_page(InodeId id, const std::string& after,
                                                                   const CallContext& context) {
  etcd::Get page = etcd::make_prefix_get(keys::format_prefix(keys::kEntries, id));
  page.key += after + '\0';
  page.limit = kDirectoryPageSize;
  etcd::Transaction read;
  const auto directory = read.add_get(make_inode_get(id));
  const auto entry_keys = read.add_get(page);
  const auto result = TRY(state_->etcd.execute(read, context));
  if (!S_ISDIR(TRY(decode_inode(id, result.get_keys(directory), 0)).inode.mode)) {
    return make_error(ErrorCode::kNotDirectory, "inode {} is not a directory", id);
  }
  // etcd runs the gets of a transaction on one core, and so does the decoding of its records here.
  const auto batches = std::span(result.get_keys(entry_keys)) | std::views::chunk(kEntriesPerTransaction);
  std::vector<DirectoryEntry> entries(result.get_keys(entry_keys).size());
  TRY(state_->listing_pool.run_parallel(batches.size(), kListingConcurrency, [&](size_t index) -> Status {
    auto batch = TRY(read_entry_inodes(state_->etcd, batches[index], result.revision, context));
    std::ranges::move(batch, entries.begin() + index * kEntriesPerTransaction);
    return {};
  }));
  for (const DirectoryEntry& entry : entries) state_->hints.set_hint({id, entry.name}, entry.inode);
  return entries;
}

Result<std::vector<HistoryEntry>> Namespace::list_history(InodeId id, const CallContext& context) {
  std::vector<StoredHistoryEntry> history =
      TRY(etcd::retry_while_compacted(context, [&] { return read_history(state_->etcd, id, 0, context); }));
  if (history.empty()) TRY(get_inode(id, context));
  std::vector<HistoryEntry> entries;
  entries.reserve(history.size());
  for (StoredHistoryEntry& stored : history) entries.push_back(std::move(stored.entry));
  return entries;
}

}  // namespace sparsefs::metadata
