#include "vfs/flush/commit_router.h"

#include "metadata/edit/edit_names.h"
#include "metadata/history/unsynced_writes.h"
#include "vfs/flush/death_rules.h"
#include "vfs/flush/policy_rules.h"
#include "vfs/inode/handle.h"
#include "vfs/locks/file_locks.h"

namespace sparsefs::vfs {

CommitRouter::CommitRouter(const Environment& environment, InodeTable& inodes, NameLocks& name_locks,
                           FileLocks& file_locks)
    : options_(environment.options),
      directory_tree_(environment.services.directory_tree),
      session_(environment.services.session),
      cluster_locks_(environment.services.cluster_locks),
      kernel_cache_(environment.services.kernel_cache),
      inodes_(inodes),
      name_locks_(name_locks),
      file_locks_(file_locks) {}

overlay::CommitFunction CommitRouter::make_commit_function(const KernelInodePointer& node) {
  return [this, weak_node = std::weak_ptr(node)](metadata::CommitRequest& request, const CallContext& context) {
    const KernelInodePointer open_node = weak_node.lock();
    return open_node ? send_commit(open_node, request, context) : make_error(ErrorCode::kCancelled, "file closed");
  };
}

// Holds the name's mutex, because a local rename over the file would otherwise look like a remote one, and the commit
// would replace the file that was just moved into place.
Result<metadata::CommitResult> CommitRouter::send_commit(const KernelInodePointer& node,
                                                         metadata::CommitRequest& request, const CallContext& context) {
  while (!context.is_expired()) {
    request.fallback_name = inodes_.get_names().get_commit_name(*node);
    const auto name_lock = TRY(name_locks_.lock_name(request.fallback_name, context));
    if (inodes_.get_names().get_commit_name(*node) != request.fallback_name) continue;
    const InodeState state = inodes_.get_state(*node);
    const InodeState::Open& open = state.open;
    metadata::Policy policy = state.inode.policy;
    policy.conflict = choose_conflict_policy(policy, open.conflict_policy);
    request.guarded_name = policy.conflict == metadata::ConflictPolicy::kRefuse ? open.opened_name : EntryName();
    const ConflictFacts facts{
        .policy = policy,
        .is_append = request.is_append && !node->has_positioned_writes(),
        .is_moved_append = request.is_moved_append,
        .is_under_range_lock =
            !open.lock_key.empty() && node->get_handles().has_handle(&FileHandle::has_taken_range_lock),
        .may_have_concurrent_writer = file_locks_.get_databases().may_have_concurrent_writer(*node, context.stop_token),
        .was_emptied = open.file && open.file->get_state().was_emptied,
        .is_truncating_creation = open.is_truncating_creation,
        .has_unflushed_truncation = open.unflushed_truncation_count > 0,
        .has_appending_handle = node->get_handles().has_handle(&FileHandle::is_appending),
        .is_in_edit = metadata::find_reference_directory(state.inode).has_value()};
    request.conflict = choose_conflict_action(facts);
    request.is_rewrite = is_rewrite(facts);
    request.replaces_only_rewrite = is_later_concurrent_save(facts);
    // A refusal would revoke the mappings of the other readers, and no host depends on another's table.
    if (!request.is_draft && open.has_lock_requests &&
        file_locks_.get_databases().choose_scope(*node) == LockScope::kReaderTable) {
      request.conflict = metadata::ConflictPolicy::kReplace;
      if (request.kind == metadata::CommitKind::kBackground) request.kind = metadata::CommitKind::kClose;
    }
    if (!request.is_draft && open.file &&
        file_locks_.get_databases().has_stale_reader_table(*node, context.stop_token)) {
      auto error =
          make_error(ErrorCode::kStale, "inode {} is newer than this host's LMDB reader table", state.inode.id);
      open.file->refuse_commits(error.error());  // Also after the table's locks are released.
      request.conflict = metadata::ConflictPolicy::kRefuse;
      return error;
    }
    request.is_unconfirmed = node->get_commit_policy() == metadata::CommitPolicy::kFsync &&
                             request.kind == metadata::CommitKind::kBackground &&
                             !request.published_draft_key.empty() &&
                             metadata::can_store_unconfirmed_head(directory_tree_.get_etcd());
    request.requires_no_write_lock =
        open.is_lock_released && (open.was_holder_idle || request.is_unconfirmed) && !request.is_draft;
    request.lock_key = request.requires_no_write_lock ? "" : open.lock_key;
    if (request.requires_no_write_lock && request.conflict == metadata::ConflictPolicy::kReplace)
      request.conflict = metadata::ConflictPolicy::kRefuse;
    GuardLockTable& guards = file_locks_.get_guard_locks();
    request.guard_locks = guards.list_commit_locks(*node);
    for (metadata::GuardLock& lock : request.guard_locks) {
      // An append keeps every byte of its base.
      if (request.is_append && state.inode.head.revision.size > 0) lock.read_sequence = state.inode.head.get_order();
    }
    request.own_file_lock = request.lock_key.empty() ? std::nullopt : guards.find_own_file_lock(state.inode.id);
    if (request.own_file_lock) request.guard_locks = guards.remove_replaced_file_locks(request.guard_locks, *node);
    request.fallback_permissions = state.get_authorized_permissions();
    if (open.file) request.mtime = open.file->get_state().commit_mtime;
    // The truncation of a lock file must not reach the next holder's file.
    const bool is_empty = request.revision.size == 0;
    if (is_empty && open.has_lock_requests) request.fallback_name = {};
    if (is_empty && state.inode.head.revision.size == 0) std::erase_if(request.guard_locks, metadata::is_own_file_lock);
    const bool is_unlocked_journal =
        !request.is_draft && open.file && open.lock_key.empty() && is_journal_name(state.last_name.name);
    auto result = is_unlocked_journal ? commit_journal(state, request, context) : session_.commit(request, context);
    inodes_.record_commit(node, request, result);
    if (result) kernel_cache_.invalidate_attributes(*node);  // The ctime has changed.
    if (result && !open.guard_locks.empty()) guards.record_commit(*node);
    if (!is_empty || !has_error_code(result, ErrorCode::kStale)) return result;
    // It succeeds if another host has removed the file, because it has no byte to lose.
    const Inode base = inodes_.get_inode(*node);
    if ((open.has_lock_requests || base.head.revision.size == 0) &&
        has_error_code(directory_tree_.get_inode(base.id, context), ErrorCode::kNotFound)) {
      return metadata::CommitResult{base.id, base.head.sequence};
    }
    return result;
  }
  return make_error(ErrorCode::kUnavailable, "no commit within io_timeout = {}", options_.io_timeout);
}

Result<metadata::CommitResult> CommitRouter::commit_journal(const InodeState& state, metadata::CommitRequest& request,
                                                            const CallContext& context) {
  std::optional<DatabaseLock> database_lock = file_locks_.get_databases().find_database_lock(state.last_name);
  while (true) {
    request.lock_key = database_lock ? database_lock->key : "";
    auto result = session_.commit(request, context);
    if (!database_lock || !has_error_code(result, ErrorCode::kStale)) return result;
    if (TRY(file_locks_.get_databases().is_lost(*database_lock, context))) break;
    // Each change of SQLite's locks replaces the key, and the commit may be that of another connection or a timer.
    database_lock = file_locks_.get_databases().find_database_lock(state.last_name);
    if (database_lock && database_lock->key == request.lock_key) return result;
    if (context.is_expired())
      return make_error(ErrorCode::kUnavailable, "no commit within io_timeout = {}", options_.io_timeout);
  }
  // With `synchronous=NORMAL` the changes complete confirmed transactions, and SQLite ignores the result of close().
  // They are still valid if no other host has changed the database or this file.
  request.conflict = metadata::ConflictPolicy::kRefuse;
  Result<metadata::CommitResult> result = make_error(
      ErrorCode::kStale, "another host has taken the lock on the database in inode {}", database_lock->inode_id);
  if (LockKeyPointer key = TRY(file_locks_.get_databases().try_reacquire_key(*database_lock, context))) {
    request.lock_key = key->get_key();
    result = session_.commit(request, context);
    std::vector<LockKeyPointer> keys;
    keys.push_back(std::move(key));
    cluster_locks_.release(std::move(keys), context);
  }
  // Also after the release of the lost lock: an exec closes the database first.
  if (has_error_code(result, ErrorCode::kStale)) state.open.file->refuse_commits(result.error());
  return result;
}

}  // namespace sparsefs::vfs
