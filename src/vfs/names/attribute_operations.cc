#include "vfs/names/attribute_operations.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "metadata/records.h"
#include "vfs/inode/handle.h"
#include "vfs/names/permission_checker.h"

namespace sparsefs::vfs {
namespace {

// An explicit mtime, as `cp -p` sets before its close, describes the new bytes, and the old head must not get it. The
// present time may be a heartbeat that other hosts watch. With `commit=fsync`, the first save of a closed file is about
// to be discarded, and its publication takes the stored mtime.
bool is_mtime_of_unsynced_changes(KernelInode& node, overlay::OpenFile& file, const metadata::AttributeChange& change) {
  if (!change.mtime || !change.has_explicit_time || !file.get_state().is_dirty) return false;
  return node.get_commit_policy() != metadata::CommitPolicy::kFsync || file.get_state().committed_size > 0 ||
         node.get_handles().has_handle([](const FileHandle& handle) {
           return handle.is_active() && is_open_for_writing(handle.get_open_flags());
         });
}

}  // namespace

AttributeOperations::AttributeOperations(const Environment& environment, InodeTable& inodes, NameLocks& name_locks,
                                         LookupHistory& lookups)
    : options_(environment.options),
      contexts_(environment.contexts),
      clock_(environment.services.clock),
      directory_tree_(environment.services.directory_tree),
      kernel_cache_(environment.services.kernel_cache),
      barrier_(environment.services.barrier),
      processes_(environment.services.processes),
      inodes_(inodes),
      name_locks_(name_locks),
      lookups_(lookups),
      relocator_(environment, inodes) {}

Result<InodeDescription> AttributeOperations::get_attributes(KernelInode& node, const Caller& caller) {
  if (!node.is_virtual()) {
    if (node.get_id() == kRootKernelInodeId || inodes_.get_file(node)) {
      refresh_open_node(node);
      TRY(prepare_permission_check(node, caller));
    } else {
      const CallContext context = contexts_.make_caller_context(caller.stop_token);
      TRY(fetch_attributes(node, context));
      TRY(relocator_.relocate_if_moved(node, caller.thread_id, context));
    }
  } else if (std::ranges::contains(kViewDirectoryKinds, node.get_kind())) {
    TRY(refresh_view_directory(node, contexts_.make_caller_context(caller.stop_token)));
  }
  return inodes_.describe_node(node);
}

Status AttributeOperations::change_attributes(KernelInode& node, const metadata::AttributeChange& change,
                                              const Caller& caller) {
  if (node.is_virtual()) return make_error(ErrorCode::kReadOnly, "history is read-only");
  const CallContext context = contexts_.make_caller_context(caller.stop_token);
  // If a commit of all changes fails, the mtime still belongs to them. That commit needs the name's lock.
  const std::shared_ptr<overlay::OpenFile> initial_file = inodes_.get_file(node);
  const uint64_t discard_count = initial_file ? initial_file->get_discard_count() : 0;
  const bool has_commit_failed = initial_file && is_mtime_of_unsynced_changes(node, *initial_file, change) &&
                                 TRY(initial_file->resolve_sent_changes(context));
  // A commit in flight carries the older mtime, and must not land after this one.
  TimedMutex::Ownership name_lock;
  if (inodes_.get_file(node))
    name_lock = TRY(name_locks_.lock_name(inodes_.get_names().get_commit_name(node), context));
  const auto lookup = lookups_.take_record(caller.thread_id, node.get_id(), inodes_.get_inode(node).id);
  // The kernel derives this mode from the cached one, which may be outdated.
  if (PermissionChecker(processes_, caller).is_change_for_writer(inodes_.get_inode(node), change)) {
    return store_change(node, lookup, {.clears_set_id_bits = true}, caller, context);
  }
  if (const auto file = has_commit_failed ? initial_file : inodes_.get_file(node);
      has_commit_failed || (file && is_mtime_of_unsynced_changes(node, *file, change))) {
    metadata::AttributeChange other_change = change;
    other_change.mtime.reset();
    TRY(store_change(node, lookup, other_change, caller, context));
    if (file->try_set_uncommitted_mtime(*change.mtime)) return {};
    if (has_commit_failed && file->get_discard_count() != discard_count) return {};
  }
  return store_change(node, lookup, change, caller, context);
}

Status AttributeOperations::store_change(KernelInode& node, const std::optional<LookupHistory::Record>& lookup,
                                         const metadata::AttributeChange& change, const Caller& caller,
                                         const CallContext& context) {
  const InodeId inode_id = inodes_.get_inode(node).id;
  const PermissionChecker checker(processes_, caller);
  Result<Inode> inode = directory_tree_.set_attributes(
      inode_id, change, context, [&](const Inode& stored) { return checker.check_attribute_change(stored, change); });
  if (!has_error_code(inode, ErrorCode::kNotFound))
    return inodes_.record_attribute_change(node, change, std::move(inode));
  if (inodes_.get_file(node)) {
    const auto path_name = lookup && lookup->is_removed ? std::optional(lookup->name) : std::nullopt;
    return change_removed_file(node, path_name, change, caller, context);
  }
  // ESTALE makes the kernel look the name up again, but only once.
  if (!lookup || lookup->is_removed) return make_error(ErrorCode::kStale, "inode {} was removed", inode_id);
  // The file had its name during the call, so the change precedes the removal, as on a local disk.
  TRY(checker.check_attribute_change(inodes_.get_inode(node), change));
  return inodes_.record_attribute_change(node, change, std::move(inode));
}

Status AttributeOperations::change_removed_file(KernelInode& node, const std::optional<EntryName>& path_name,
                                                const metadata::AttributeChange& change, const Caller& caller,
                                                const CallContext& context) {
  const InodeState state = inodes_.get_state(node);
  const EntryName commit_name = inodes_.get_names().get_commit_name(node);
  // The next holder's lock file is another file, and with another conflict policy no commit reaches the replacement.
  const bool can_commit_by_name =
      !state.open.has_lock_requests &&
      state.inode.policy.conflict.value_or(metadata::ConflictPolicy::kReplace) == metadata::ConflictPolicy::kReplace;
  const EntryName name = path_name.value_or(can_commit_by_name ? commit_name : EntryName());
  const PermissionChecker checker(processes_, caller);
  const bool used_name = path_name || !state.open.has_writer_before_removal;
  const auto check_replacement = [&](const Inode& stored) -> Status {
    const bool follows_commits =
        S_ISREG(stored.mode) &&
        metadata::can_redirect_change(state.get_authorized_permissions(), stored.get_permissions());
    const metadata::Permissions permissions = stored.get_permissions();
    if ((follows_commits || (used_name && S_ISREG(stored.mode))) &&
        (checker.has_owner_rights(permissions) || checker.has_access(permissions, S_IWOTH))) {
      return checker.check_attribute_change(stored, change);
    }
    return make_error(ErrorCode::kStale, "inode {} was removed, and the file {} refuses the change", state.inode.id,
                      metadata::quote_name(name.name));
  };
  const auto absence = make_error(ErrorCode::kNotFound, "inode {} has no replacement", state.inode.id);
  Result<Inode> replacement = name.name.empty() ? absence : directory_tree_.lookup(name, context);
  if (replacement) {
    replacement = directory_tree_.set_attributes(replacement->id, change, context, check_replacement);
    // The name was replaced once more.
    if (has_error_code(replacement, ErrorCode::kNotFound))
      replacement = make_error(ErrorCode::kStale, "{}", replacement.error().message);
  }
  // The descriptor of a removed file keeps working, and its flush reports that its changes reach no file.
  if (!path_name && has_error_code(replacement, ErrorCode::kStale)) replacement = absence;
  if (has_error_code(replacement, ErrorCode::kNotFound)) TRY(checker.check_attribute_change(state.inode, change));
  return inodes_.record_attribute_change(node, change, std::move(replacement));
}

Result<metadata::ExtendedAttributes> AttributeOperations::get_extended_attributes(KernelInode& node,
                                                                                  const Caller& caller) {
  // The other virtual nodes copy the inode of a file or directory, but not all of its permissions.
  if (node.is_virtual() && node.get_kind() != KernelInodeKind::kSnapshotEntry) return metadata::ExtendedAttributes();
  if (!inodes_.has_cached_attributes(node, options_.cache_timeout / 2)) TRY(get_attributes(node, caller));
  metadata::ExtendedAttributes attributes = inodes_.get_inode(node).extended_attributes;
  std::erase_if(attributes, [](const auto& entry) { return !entry.first.starts_with(metadata::kUserAttributePrefix); });
  return attributes;
}

void AttributeOperations::refresh_open_node(KernelInode& node) {
  if (inodes_.has_cached_attributes(node, options_.cache_timeout / 2)) return;
  if (!fetch_attributes(node, contexts_.make_context().with_timeout(options_.cache_timeout))) {
    inodes_.extend_attributes(node);
  }
}

// The helper's SETATTR gives the kernel the permissions. It needs the inode lock, which neither of these calls holds.
// If it fails, access(2) gets the error of this request, and FileOpener checks an open.
Status AttributeOperations::prepare_permission_check(KernelInode& node, const Caller& caller) {
  static_assert(R_OK == S_IROTH && W_OK == S_IWOTH && X_OK == S_IXOTH);
  if (caller.uid == 0 || node.has_current_kernel_permissions() || !inodes_.may_have_outdated_kernel_permissions(node)) {
    return {};
  }
  const std::optional<uint32_t> mode = processes_.find_access_mode(caller.thread_id);
  if (!mode && !processes_.is_opening(caller.thread_id)) return {};
  const CallContext context = contexts_.make_caller_context(caller.stop_token).with_timeout(options_.cache_timeout);
  if (barrier_.replace_size(node.get_id(), context) || !mode) return {};
  const Inode inode = inodes_.get_inode(node);
  if (PermissionChecker(processes_, caller).has_access(inode.get_permissions(), *mode)) return {};
  return make_error(ErrorCode::kPermissionDenied, "the present mode of inode {} refuses uid {}", inode.id, caller.uid);
}

Status AttributeOperations::clear_set_id_bits(KernelInode& node, const Caller& caller) {
  if (!node.has_set_id_bits() || caller.uid == 0) return {};
  if (metadata::get_cleared_set_id_bits(inodes_.get_inode(node).mode) == 0) return {};
  TRY(change_attributes(node, {.clears_set_id_bits = true}, caller));
  kernel_cache_.invalidate_attributes(node);
  return {};
}

// The commit is not conditional on the mode, or another host's attribute changes could starve it.
Status AttributeOperations::flush_without_set_id_bits(const FileHandle& handle, const Caller& caller,
                                                      const std::function<Status()>& flush) {
  KernelInode& node = *handle.get_node();
  const Inode base = inodes_.get_inode(node);
  const uint32_t uid = handle.get_opener().uid;
  if (uid == 0 || uid == base.uid || !handle.get_file()->get_state().is_dirty) return flush();
  // An outage must not add to the timeout of the flush.
  std::ignore = clear_remote_set_id_bits(node, caller, options_.cache_timeout);
  Status status = flush();
  if (inodes_.get_inode(node).head.sequence == base.head.sequence) return status;
  if (const Status clearing = clear_remote_set_id_bits(node, caller, options_.io_timeout); !clearing) {
    spdlog::warn("inode {} may keep a set-ID bit after a write by uid {}: {}", base.id, uid, clearing.error().message);
  }
  return status;
}

Status AttributeOperations::clear_remote_set_id_bits(KernelInode& node, const Caller& caller, Duration timeout) {
  const CallContext context = contexts_.make_caller_context(caller.stop_token).with_timeout(timeout);
  TRY(fetch_attributes(node, context));
  const InodeState state = inodes_.get_state(node);
  const metadata::Permissions permissions = state.inode.get_permissions();
  // A write that follows a chmod on this host clears the bits itself.
  if (metadata::get_cleared_set_id_bits(permissions.mode) == 0 || state.open.locally_set_permissions == permissions ||
      PermissionChecker(processes_, caller).has_owner_rights(permissions)) {
    return {};
  }
  TRY(store_change(node, std::nullopt, {.clears_set_id_bits = true}, caller, context));
  kernel_cache_.invalidate_attributes(node);
  return {};
}

Status AttributeOperations::refresh_view_directory(KernelInode& node, const CallContext& context) {
  if (!inodes_.has_cached_attributes(node, options_.cache_timeout)) TRY(fetch_attributes(node, context));
  // The revisions of a replaced file outlive its inode, whose last mode this host may not have seen.
  if (node.get_kind() == KernelInodeKind::kHistoryDirectory && inodes_.get_inode(node).link_count == 0) {
    return make_error(ErrorCode::kStale, "the file was removed");
  }
  return {};
}

Status AttributeOperations::fetch_attributes(KernelInode& node, const CallContext& context) {
  const auto fetch_time = clock_.now();
  const auto inode = directory_tree_.get_inode(inodes_.get_inode(node).id, context);
  if (!inode && inode.error().code != ErrorCode::kNotFound) return std::unexpected(inode.error());
  inodes_.record_fetch(node, inode ? std::optional(*inode) : std::nullopt, fetch_time);
  return {};
}

}  // namespace sparsefs::vfs
