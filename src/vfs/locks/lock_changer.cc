#include "vfs/locks/lock_changer.h"

#include <spdlog/spdlog.h>

#include "metadata/records.h"
#include "vfs/flush/policy_rules.h"
#include "vfs/io_error.h"

namespace sparsefs::vfs {
namespace {

// How long an unlock waits for etcd before it leaves the deletion to the background.
constexpr Duration kReleaseTimeout{5000};

bool has_write_lock(const LocalLocks& locks) {
  return std::ranges::contains(locks.list_locks(), LockMode::kExclusive, &FileLock::mode);
}

void update_lock_state(KernelInode& node, const LocalLocks& locks) {
  node.set_only_shared_locks(!has_write_lock(locks));
  node.set_locked(!locks.list_locks().empty());
}

// Whether `owner` holds a lock that it took through a handle of another kernel inode than `node`.
bool has_lock_elsewhere(const LocalLocks& locks, const FileLock& owner, KernelInode& node) {
  return std::ranges::any_of(locks.list_locks(), [&](const FileLock& lock) {
    return lock.has_same_owner(owner) &&
           !node.get_handles().has_handle([&](const FileHandle& handle) { return &handle == lock.handle; });
  });
}

bool has_changes(const InodeState::Open& open) { return open.file && open.file->get_state().is_dirty; }

}  // namespace

LockChanger::LockChanger(const Environment& environment, LockedFileTable& table, DatabaseLocks& databases,
                         GuardLockTable& guard_locks, FileCommitter& committer, LockValidator& validator)
    : contexts_(environment.contexts),
      cluster_locks_(environment.services.cluster_locks),
      inodes_(table.inodes),
      table_(table),
      databases_(databases),
      guard_locks_(guard_locks),
      committer_(committer),
      validator_(validator) {}

Result<bool> LockChanger::try_change(LockedFile& file, LockAttempt& attempt) {
  const FileLock& request = attempt.request;
  // Checked first too, so that a conflict is reported at once while its holder's unlock is flushing.
  attempt.local_conflict = table_.get_locks(file).find_conflict(request);
  if (attempt.local_conflict) return false;
  const CallContext context{Deadline::max(), Priority::kCommit, attempt.caller.stop_token};
  auto ownership = TRY(file.change_mutex.lock(context));
  const TimedMutexLock change_lock(file.change_mutex, std::move(ownership));
  const LocalLocks previous_locks = table_.get_locks(file);
  attempt.local_conflict = previous_locks.find_conflict(request);
  if (attempt.local_conflict) return false;
  LocalLocks locks = previous_locks;
  locks.apply_request(request);
  if (locks.list_locks().size() > LocalLocks::kMaxLockCount) {
    return make_error(ErrorCode::kTooLarge, "a file can have at most {} locks on one host", LocalLocks::kMaxLockCount);
  }
  // A database trusts its shared memory while another process has it locked, but the discard has set it back.
  if (request.mode && databases_.has_revoked_mapper(file)) {
    return make_error(ErrorCode::kIo, "a holder of a lock on inode {} has lost its mapping in a discard",
                      file.inode_id);
  }
  const bool needs_key = file.inode_id != 0 && request.mode && !request.is_host_local(file.scope);
  if (needs_key && !TRY(try_lock_in_cluster(file, attempt, locks))) return false;
  if (request.mode == LockMode::kExclusive && previous_locks.list_locks().empty()) {
    FileCommitter::write_back_unlocked_stores(attempt.handle, attempt.caller);
  }
  Status flushed;
  Status earlier_writes;
  if (previous_locks.releases_exclusive_lock(request)) {
    guard_locks_.record_unlocking_thread(file.inode_id, attempt.caller.thread_id);
    if (!committer_.has_only_foreign_edit(attempt.handle, attempt.caller)) {
      flushed = flush_changes(attempt.handle, attempt.caller);
    }
    if (flushed) flushed = flush_nodes(list_other_fenced_nodes(file, attempt.handle), attempt.caller);
    // A database recovers by itself from the loss of a file whose ranges it locks.
    if (flushed && !attempt.handle.has_taken_range_lock() && file.inode_id != 0) {
      earlier_writes = committer_.get_discards().check_unlock(
          file.inode_id, attempt.caller.thread_id, table_.get_lock_time(file), committer_.has_written(attempt.handle));
    }
  }
  if (is_building_table(previous_locks)) {
    inodes_.get_locks().record_table_init(*attempt.handle.get_node());
  }
  apply_change(file, {request}, !flushed);
  TRY(flushed);
  TRY(earlier_writes);
  // Holders of ranges may work at the same time.
  const auto key = file.grant.keys.find({LockMode::kExclusive});
  if (request.mode == LockMode::kExclusive && key != file.grant.keys.end() && !is_sqlite_lock(request)) {
    guard_locks_.record_grant(file.inode_id, *key->second, attempt.handle, attempt.caller.thread_id,
                              make_lock_owner_id(attempt.handle.get_node()->get_id(), request.family, request.owner));
  }
  return true;
}

Result<bool> LockChanger::try_lock_in_cluster(LockedFile& file, LockAttempt& attempt, const LocalLocks& locks) {
  const FileLock& request = attempt.request;
  const LockScope scope = TRY(
      convert_io_result(DatabaseLocks::widen_scope(file.scope, attempt.handle, request, attempt.caller.stop_token)));
  KernelInode& node = *attempt.handle.get_node();
  const bool is_table_lock = databases_.is_table_lock(node, request);
  const bool is_blocking = attempt.wait != nullptr;
  if (is_table_lock && request.mode == LockMode::kShared && is_blocking && !attempt.is_first_of_handle)
    TRY(check_table_not_remote(node));
  const bool had_fencing_key = !file.fencing_key.empty();
  Result<bool> is_granted = try_extend_grant(file, attempt, locks.get_cluster_range(request, scope));
  if (is_table_lock && request.mode == LockMode::kExclusive && is_granted && (*is_granted || !is_blocking))
    inodes_.get_locks().set_table_remote(node, !*is_granted);
  // A connection locks the database only once, so no later call would show it the writes to another kernel inode.
  if (is_granted.value_or(false) && (scope == LockScope::kSingleHost || is_table_lock) &&
      has_open_visibility(inodes_.get_inode(*attempt.handle.get_node()).policy) &&
      !inodes_.get_locks().try_make_current(attempt.handle.get_node())) {
    is_granted = make_error(ErrorCode::kStale, "this host has opened the database in inode {} again", file.inode_id);
  }
  if (!is_granted.value_or(false)) {
    // Returns a key that was acquired for the request. No lock was granted under that one, so no change depends on it.
    apply_change(file, {}, /*has_failed_flush=*/had_fencing_key);
    return has_error_code(is_granted, ErrorCode::kDeadlock) ? is_granted : convert_io_result(is_granted);
  }
  MutexLock lock(table_.mutex);
  file.scope = scope;
  return true;
}

// If its nonblocking write lock is refused, LMDB assumes a table in shared memory, and joins it under a blocking read
// lock through the same descriptor. Its mutex would then admit a writer on each host.
Status LockChanger::check_table_not_remote(KernelInode& node) {
  const InodeState state = inodes_.get_state(node);
  if (!state.open.is_table_remote || node.is_locked()) return {};
  spdlog::warn(
      "refused a lock on {} (inode {}): another host has this LMDB database open. To share it, close it everywhere and "
      "run `sparsefs policy set DIRECTORY locks=lmdb`",
      metadata::quote_name(state.last_name.name), state.inode.id);
  return make_error(ErrorCode::kUnsupported, "another host uses the reader table in inode {}", state.inode.id);
}

Result<bool> LockChanger::try_extend_grant(LockedFile& file, LockAttempt& attempt, const LockRange& range) {
  LockGrant& grant = file.grant;
  const KernelInodePointer& node = attempt.handle.get_node();
  // After a pause, this request can precede the heartbeat that finds the key of the earlier holders lost.
  if (grant.covers(range) && !grant.is_revoked() && !table_.get_locks(file).has_lock_of_owner(attempt.request)) {
    TRY(cluster_locks_.refresh_holder(*grant.keys.begin()->second->get_holder(),
                                      contexts_.make_caller_context(attempt.caller.stop_token)));
  }
  if (!grant.covers(range) && !grant.is_revoked()) {
    LockKeyPointer key = TRY(cluster_locks_.try_acquire(file.inode_id, range, attempt.wait,
                                                        contexts_.make_caller_context(attempt.caller.stop_token)));
    if (!grant.is_revoked()) {
      if (!key) return false;
      grant.keys[range] = std::move(key);
      file.validated_nodes.clear();
    }
  }
  if (grant.is_revoked())
    return make_error(ErrorCode::kStale, "this host has lost its lock on inode {}", file.inode_id);

  TRY(attempt.handle.check_usable());
  const bool becomes_exclusive = file.fencing_key.empty() && !grant.find_exclusive_key().empty();
  bool had_several_fenced_nodes = false;
  {
    MutexLock lock(table_.mutex);
    if (becomes_exclusive) file.fencing_key = grant.find_exclusive_key();
    had_several_fenced_nodes = file.had_several_fenced_nodes;
  }
  const InodeState state = inodes_.get_state(*node);
  const InodeState::Open& open = state.open;
  // With commit=fsync, no close commits the truncation of a shell's lock file. If this handle has emptied the file
  // before its first lock call, nothing of an earlier holder is left. A later truncation may depend on a lost lock.
  const auto is_emptied_lock_file = [&] {
    return node->get_commit_policy() == metadata::CommitPolicy::kFsync && attempt.is_first_of_handle &&
           open.file->get_state().size == 0 && committer_.has_written(attempt.handle);
  };
  if (!open.lock_key.empty() && open.lock_key != file.fencing_key && has_changes(open) && !is_emptied_lock_file()) {
    return make_error(ErrorCode::kStale, "inode {} has changes that were made under an earlier lock", file.inode_id);
  }
  // Another node of the file may have committed under this grant.
  const bool may_be_behind =
      has_open_visibility(state.inode.policy) && (file.validated_nodes.size() > 1 || had_several_fenced_nodes);
  if (may_be_behind || !file.validated_nodes.contains(node->get_id())) {
    TRY(validator_.validate_base(attempt.handle, file.inode_id,
                                 has_lock_elsewhere(table_.get_locks(file), attempt.request, *node), attempt.caller));
  }
  file.validated_nodes.insert(node->get_id());
  inodes_.get_locks().set_lock_key(*node, file.fencing_key);
  std::vector<KernelInodePointer> writable_nodes;
  if (becomes_exclusive) writable_nodes = committer_.list_writable_nodes(file.inode_id);
  MutexLock lock(table_.mutex);
  fence_node(file, node);
  for (const KernelInodePointer& writable_node : writable_nodes) {
    if (!has_changes(inodes_.get_state(*writable_node).open)) fence_node(file, writable_node);
  }
  return true;
}

void LockChanger::fence_opened_node(LockedFile& file, const KernelInodePointer& node) {
  MutexLock lock(table_.mutex);
  fence_node(file, node);
}

void LockChanger::fence_node(LockedFile& file, const KernelInodePointer& node) {
  const InodeState::Open open = inodes_.get_state(*node).open;
  if (file.fencing_key.empty() || (!open.lock_key.empty() && open.lock_key != file.fencing_key && has_changes(open)))
    return;
  inodes_.get_locks().set_lock_key(*node, file.fencing_key);
  update_lock_state(*node, file.locks);  // A first lock counts only after write_back_unlocked_stores().
  file.fenced_nodes.insert(node);
  file.had_several_fenced_nodes |= file.fenced_nodes.size() > 1;
  std::erase_if(file.fenced_nodes, [&](const KernelInodePointer& other) {
    if (inodes_.get_file(*other)) return false;
    other->set_locked(false);
    return true;
  });
}

std::vector<KernelInodePointer> LockChanger::list_other_fenced_nodes(LockedFile& file, const FileHandle& handle) {
  std::vector<KernelInodePointer> nodes;
  MutexLock lock(table_.mutex);
  const LocalLocks& locks = file.locks;
  const auto is_holder = [&](const FileHandle& other) { return locks.has_exclusive_lock_through(&other); };
  for (const KernelInodePointer& node : file.fenced_nodes) {
    if (node == handle.get_node() || inodes_.get_state(*node).open.lock_key != file.fencing_key) continue;
    if (!is_holder(handle) || !node->get_handles().has_handle(is_holder)) nodes.push_back(node);
  }
  return nodes;
}

Status LockChanger::flush_nodes(std::span<const KernelInodePointer> nodes, const Caller& caller) {
  for (const KernelInodePointer& node : nodes) TRY(committer_.flush_node(*node, caller));
  return {};
}

Status LockChanger::flush_changes(FileHandle& handle, const Caller& caller) {
  if (Status status = handle.check_usable(); !status) {
    return handle.has_lost_changes() || handle.may_have_writable_mapping() ? status : Status();
  }
  const bool may_have_changes =
      handle.get_file()->get_state().is_dirty || handle.get_node()->get_page_cache().may_have_cached_pages();
  return may_have_changes ? committer_.flush_file(handle, caller) : Status();
}

void LockChanger::apply_change(LockedFile& file, std::initializer_list<FileLock> requests, bool has_failed_flush,
                               bool was_holder_idle) {
  LocalLocks locks = table_.get_locks(file);
  for (const FileLock& request : requests) locks.apply_request(request);
  was_holder_idle &= !file.had_failed_flush;
  if (!file.fencing_key.empty() && has_failed_flush && requests.size() > 0) file.had_failed_flush = true;
  const CallContext context = contexts_.make_context().with_timeout(kReleaseTimeout);
  std::vector<LockKeyPointer> released_keys =
      file.grant.reduce_keys(locks.list_cluster_ranges(file.scope), cluster_locks_, file.inode_id, context);
  if (std::ranges::contains(released_keys, file.fencing_key, &metadata::LockKey::get_key)) {
    replace_fencing_key(file, has_failed_flush, was_holder_idle, context);
  }
  if (!file.grant.keys.contains({LockMode::kExclusive})) guard_locks_.record_release(file.inode_id);
  const bool has_write_range = file.grant.has_write_range();
  {
    MutexLock lock(table_.mutex);  // Before the release admits another writer.
    file.had_write_range = has_write_range || (file.had_write_range && !file.fencing_key.empty());
  }
  cluster_locks_.release(std::move(released_keys), context);
  MutexLock lock(table_.mutex);
  if (file.locks.list_locks().empty()) file.lock_time = SteadyClock::now();
  for (const FileLock& request : requests) file.locks.apply_request(request);  // Owners may have changed meanwhile.
  for (const KernelInodePointer& node : file.list_all_nodes()) update_lock_state(*node, file.locks);
  table_.lock_released.notify_all();
}

void LockChanger::replace_fencing_key(LockedFile& file, bool has_failed_flush, bool was_holder_idle,
                                      const CallContext& context) {
  std::string previous_key;
  std::set<KernelInodePointer> nodes;
  {
    MutexLock lock(table_.mutex);
    previous_key = std::exchange(file.fencing_key, file.grant.find_exclusive_key());
    nodes = file.list_all_nodes();
    if (file.fencing_key.empty()) {
      for (const KernelInodePointer& node : std::exchange(file.fenced_nodes, {}))
        node->set_locked(file.nodes.contains(node));
      file.had_several_fenced_nodes = false;
    }
  }
  const bool keeps_previous_key =
      file.fencing_key.empty() && (std::exchange(file.had_failed_flush, false) || has_failed_flush);
  for (const KernelInodePointer& node : nodes) {
    const InodeState state = inodes_.get_state(*node);
    const InodeState::Open& open = state.open;
    if (open.lock_key != previous_key) continue;
    // The truncation of an empty lock file has no byte that could overwrite the next holder's.
    const overlay::FileState contents = open.file->get_state();
    // Nor have the rows of a logger that uses no lock, which go to the end of the head.
    const bool is_unlocked_append =
        !open.has_lock_requests && !node->has_positioned_writes() && !contents.overwrites_committed_bytes &&
        choose_conflict_policy(state.inode.policy, open.conflict_policy) == metadata::ConflictPolicy::kAppend;
    if (keeps_previous_key && contents.is_dirty && !is_unlocked_append &&
        (contents.size > 0 || contents.committed_size > 0)) {
      inodes_.get_locks().record_lock_release(*node, was_holder_idle);
      if (open.file->get_state().is_dirty) continue;  // Otherwise a discard has overtaken the call.
    }
    validator_.replace_lock_key(*node, file.fencing_key, context);
  }
}

}  // namespace sparsefs::vfs
