#include "vfs/locks/file_locks.h"

#include "base/metrics.h"
#include "base/stop_token_union.h"
#include "vfs/flush/policy_rules.h"
#include "vfs/io_error.h"

namespace sparsefs::vfs {
namespace {

constexpr Duration kMaxPollInterval{50};
constexpr Duration kPollIntervalPerQueuedRequest{5};
constexpr Duration kMaxQueuedPollInterval{1000};
// How long an unlock waits for etcd before it leaves the deletion to the background.
constexpr Duration kReleaseTimeout{5000};

bool holds_any_lock(const LocalLocks& locks, const FileLock& owner) {
  return std::ranges::any_of(locks.list_locks(), [&](const FileLock& lock) { return lock.has_same_owner(owner); });
}

bool has_exclusive_lock(const LocalLocks& locks, const FileHandle& handle) {
  return std::ranges::any_of(locks.list_locks(), [&](const FileLock& lock) {
    return lock.handle == &handle && lock.mode == LockMode::kExclusive;
  });
}

// With `commit=fsync`, a close that releases a lock may be that of an interrupted save.
bool is_flushed_by_close(const FileHandle& handle) {
  return handle.get_node()->get_commit_policy() != metadata::CommitPolicy::kFsync;
}

// Whether `owner` waits, directly or through other owners, for `target`.
bool waits_for_owner(const std::multimap<uint64_t, uint64_t>& blocking_owners, uint64_t owner, uint64_t target) {
  std::set<uint64_t> visited{owner};
  for (std::vector<uint64_t> pending{owner}; !pending.empty();) {
    auto [edge, last] = blocking_owners.equal_range(pending.back());
    for (pending.pop_back(); edge != last; ++edge) {
      if (visited.insert(edge->second).second) pending.push_back(edge->second);
    }
  }
  return visited.contains(target);
}

}  // namespace

FileLocks::FileLocks(const Environment& environment, InodeTable& inodes, FileCommitter& committer,
                     LockValidator& validator)
    : options_(environment.options),
      contexts_(environment.contexts),
      clock_(environment.services.clock),
      cluster_locks_(environment.services.cluster_locks),
      processes_(environment.services.processes),
      inodes_(inodes),
      committer_(committer),
      validator_(validator) {}

// close() returns before the RELEASE that ends its flock, so a conflict counts only once it has lasted a moment.
Status FileLocks::try_set_lock(FileHandle& handle, FileLock request, const Caller& caller) {
  LockedFilePointer file = request.mode ? get_or_add_file(handle.get_node()) : find_file(*handle.get_node());
  if (!file) return {};
  Attempt attempt{handle, request, caller};
  const Status status = retry_until_granted(*file, attempt, clock_.now() + options_.release_timeout);
  remove_if_unused(std::move(file));
  return status;
}

Status FileLocks::wait_for_lock(FileHandle& handle, FileLock request, const Caller& caller,
                                const std::stop_token& interrupt_token) {
  static auto& wait_time = get_latency_histogram("lock_wait_seconds", "Time to get a file lock in a blocking call");
  if (!request.mode) return try_set_lock(handle, request, caller);
  LockedFilePointer file = get_or_add_file(handle.get_node());
  const LocalLocks locks = get_locks(*file);
  const bool is_release = locks.releases_exclusive_lock(request);
  Status status;
  // flock gives up a shared lock before it waits for an exclusive one, so that two upgrades cannot deadlock.
  if (request.family == LockFamily::kFlock && request.mode == LockMode::kExclusive && holds_any_lock(locks, request) &&
      !locks.releases_exclusive_lock({request.family, request.owner})) {
    status = try_set_lock(handle, {request.family, request.owner}, caller);
  }

  const StopTokenUnion stop_tokens(caller.stop_token, interrupt_token);
  Caller interruptible_caller = caller;
  if (!is_release) interruptible_caller.stop_token = stop_tokens.get_token();  // No signal interrupts a flush.
  metadata::LockWait wait{.is_upgrade = holds_any_lock(get_locks(*file), request)};
  Attempt attempt{handle, request, interruptible_caller, &wait};
  if (status) {
    const ScopedTimer timer(wait_time);
    status = retry_until_granted(*file, attempt, Deadline::max());
  }
  leave_queue(wait);
  remove_if_unused(std::move(file));
  if (status || !interruptible_caller.stop_token.stop_requested()) return status;
  return make_error(ErrorCode::kCancelled, "the wait for a lock was interrupted");
}

Result<std::optional<FileLock>> FileLocks::find_conflict(FileHandle& handle, const FileLock& request,
                                                         const Caller& caller) {
  KernelInode& node = *handle.get_node();
  if (LockedFilePointer file = find_file(node)) {
    const std::optional<FileLock> conflict = get_locks(*file).find_conflict(request);
    remove_if_unused(std::move(file));
    if (conflict) return conflict;
  }
  if (!request.mode || node.is_virtual()) return std::nullopt;
  const std::optional<LockMode> mode = TRY(convert_io_result(cluster_locks_.find_conflict(
      get_locked_inode_number(node), *request.mode, contexts_.make_caller_context(caller.stop_token))));
  return mode ? std::optional(FileLock{.mode = mode}) : std::nullopt;
}

Status FileLocks::close_descriptor(FileHandle& handle, const Caller& caller, Status close_status) {
  LockedFilePointer file = find_file(*handle.get_node());
  if (!file) return close_status;
  const FileLock unlock{LockFamily::kRecord, caller.lock_owner};
  const LocalLocks locks = get_locks(*file);
  const ProcessStatus process = processes_.get_process_status(caller.thread_id);
  // An exit closes descriptors in the order of their numbers, and the lock may protect the files that come later.
  if (process.phase != ProcessPhase::kRunning &&
      (locks.releases_exclusive_lock(unlock) || has_exclusive_lock(locks, handle)))
    committer_.close_remaining_files(process.id, caller);
  // A process that is killed during this request leaves commits running too.
  const bool is_killed = process.phase == ProcessPhase::kKilled || caller.stop_token.stop_requested();
  const bool is_idle = !is_killed && close_status && committer_.has_only_foreign_edit(handle, caller);
  const bool may_flush = !is_killed && !is_idle && is_flushed_by_close(handle);
  if (may_flush && close_status && locks.releases_exclusive_lock(unlock)) close_status = flush_changes(handle, caller);
  const CloseOutcome outcome = is_killed                   ? CloseOutcome::kKilled
                               : is_idle                   ? CloseOutcome::kIdle
                               : close_status && may_flush ? CloseOutcome::kSucceeded
                                                           : CloseOutcome::kFailed;
  if (std::ranges::contains(locks.list_locks(), &handle, &FileLock::handle)) {
    MutexLock lock(mutex_);
    ClosedHandle& closed_handle = file->closed_handles[&handle];
    closed_handle = {outcome, closed_handle.had_killed_process || is_killed};
  }
  if (!holds_any_lock(locks, unlock)) {
    remove_if_unused(std::move(file));
    return close_status;
  }
  const auto is_selected = [&](const FileLock& lock) { return lock.has_same_owner(unlock); };
  std::function<void()> release_locks = detach_locks(std::move(file), is_selected, outcome);
  if (outcome == CloseOutcome::kSucceeded || is_idle) {
    release_locks();
  } else if (is_killed) {
    committer_.run_after_all_tasks(std::move(release_locks));
  } else {
    committer_.run_after_pending_tasks(*handle.get_node(), std::move(release_locks));
  }
  return close_status;
}

void FileLocks::release_handle(FileHandle& handle) {
  const KernelInodePointer node = handle.get_node();
  LockedFilePointer file = find_file(*node);
  if (!file) return committer_.release_handle(handle);
  ClosedHandle closed_handle;  // The kernel sends no FLUSH after a failed page writeback.
  {
    MutexLock lock(mutex_);
    if (const auto closed = file->closed_handles.extract(&handle)) closed_handle = closed.mapped();
  }
  CloseOutcome outcome = committer_.has_failed_changes(handle) ? CloseOutcome::kFailed : closed_handle.outcome;
  const auto is_selected = [&](const FileLock& lock) { return lock.handle == &handle; };
  const LocalLocks locks = get_locks(*file);
  // The close of a handle that wrote was a flush already, but a mapping may have outlived it.
  const bool needs_flush = !committer_.has_written(handle) || node->get_page_cache().may_have_cached_pages();
  if (has_exclusive_lock(locks, handle) && outcome == CloseOutcome::kSucceeded && needs_flush &&
      !flush_changes(handle, {.stop_token = contexts_.get_stop_token()})) {
    outcome = CloseOutcome::kFailed;
  }
  if (std::ranges::none_of(locks.list_locks(), is_selected)) {
    remove_if_unused(std::move(file));
    return committer_.release_handle(handle);
  }
  std::function<void()> release_locks = detach_locks(std::move(file), is_selected, outcome);
  committer_.release_handle(handle);
  // The lock may protect other files, whose commits on behalf of a killed process must precede the next holder's.
  if (closed_handle.had_killed_process) return committer_.run_after_all_tasks(std::move(release_locks));
  committer_.run_after_pending_tasks(*node, std::move(release_locks));
}

bool FileLocks::is_idle() {
  MutexLock lock(mutex_);
  return std::ranges::all_of(files_, [](const auto& entry) { return entry.second.use_count() == 1; });
}

InodeId FileLocks::get_locked_inode_number(KernelInode& node) {
  const struct stat attributes = inodes_.describe_node(node).attributes;
  const InodeId replacement_id = inodes_.get_state(node).open.replacement_id.value_or(0);
  return replacement_id != 0 && attributes.st_size == 0 ? replacement_id : attributes.st_ino;
}

FileLocks::LockedFilePointer FileLocks::find_file(KernelInode& node) {
  MutexLock lock(mutex_);
  const auto found = file_ids_.find(node.get_id());
  return found == file_ids_.end() ? nullptr : files_.at(found->second);
}

FileLocks::LockedFilePointer FileLocks::get_or_add_file(const KernelInodePointer& node) {
  inodes_.record_lock_request(*node);
  const InodeId inode_number = get_locked_inode_number(*node);
  MutexLock lock(mutex_);
  LockedFilePointer& file = files_[file_ids_.emplace(node->get_id(), inode_number).first->second];
  if (!file) file = std::make_shared<LockedFile>(node->is_virtual() ? 0 : inode_number);
  file->nodes.insert(node);
  return file;
}

// Pointers are copied from the table and dropped only under the mutex, so their count is exact here.
void FileLocks::remove_if_unused(LockedFilePointer file) {
  MutexLock lock(mutex_);
  if (file.use_count() == 2 && file->locks.list_locks().empty()) {
    files_.erase(file_ids_.at((*file->nodes.begin())->get_id()));
    for (const KernelInodePointer& node : file->nodes) file_ids_.erase(node->get_id());
  }
  file.reset();
}

LocalLocks FileLocks::get_locks(LockedFile& file) {
  MutexLock lock(mutex_);
  return file.locks;
}

Status FileLocks::retry_until_granted(LockedFile& file, Attempt& attempt, Deadline deadline) {
  attempt.request.handle = &attempt.handle;
  attempt.handle.record_lock_request();
  const auto start_time = clock_.now();
  while (!TRY(try_change(file, attempt))) {
    if (clock_.now() >= deadline) return make_error(ErrorCode::kWouldBlock, "a conflicting lock is held");
    const size_t queue_position = attempt.wait != nullptr ? attempt.wait->queue_position : 0;
    const auto waited_time = std::chrono::duration_cast<Duration>(clock_.now() - start_time);
    const Duration pause = std::clamp(waited_time / 8, Duration(1), kMaxPollInterval) +
                           std::min<Duration>(kPollIntervalPerQueuedRequest * queue_position, kMaxQueuedPollInterval);
    TRY(pause_after_conflict(file, attempt, pause));
  }
  const FileLock& request = attempt.request;
  if (request.mode && (request.first > 0 || request.last < kMaxLockOffset)) attempt.handle.record_range_lock();
  return {};
}

Status FileLocks::pause_after_conflict(LockedFile& file, const Attempt& attempt, Duration pause) {
  const std::stop_token& stop_token = attempt.caller.stop_token;
  if (stop_token.stop_requested()) return make_error(ErrorCode::kCancelled, "the lock call was cancelled");
  if (!attempt.local_conflict) {
    clock_.sleep_for(pause, stop_token);
    return {};
  }
  if (attempt.wait != nullptr) leave_queue(*attempt.wait);  // It must not keep other hosts waiting meanwhile.
  MutexLock lock(mutex_);
  const FileLock& request = attempt.request;
  while (const std::optional<FileLock> conflict = file.locks.find_conflict(request)) {
    if (attempt.wait == nullptr) {
      if (conflict->handle != nullptr && !file.closed_handles.contains(conflict->handle)) {
        return make_error(ErrorCode::kWouldBlock, "process {} holds a conflicting lock", conflict->process_id);
      }
      lock_released_.wait_until(mutex_, make_deadline(pause));
      break;
    }
    if (stop_token.stop_requested()) break;
    const bool is_record = request.family == LockFamily::kRecord;
    if (is_record && waits_for_owner(blocking_owners_, conflict->owner, request.owner)) {
      return make_error(ErrorCode::kDeadlock, "process {} waits for the caller's lock", conflict->process_id);
    }
    const auto edge = is_record ? blocking_owners_.emplace(request.owner, conflict->owner) : blocking_owners_.end();
    lock_released_.wait_until(mutex_, make_deadline(kMaxPollInterval));
    if (is_record) blocking_owners_.erase(edge);
  }
  return {};
}

void FileLocks::leave_queue(metadata::LockWait& wait) {
  std::vector<LockKeyPointer> queue_entries;
  queue_entries.push_back(std::move(wait.queue_entry));
  cluster_locks_.release(std::move(queue_entries), contexts_.make_context().with_timeout(options_.cache_timeout));
}

Result<bool> FileLocks::try_change(LockedFile& file, Attempt& attempt) {
  const FileLock& request = attempt.request;
  // Checked first too, so that a conflict is reported at once while its holder's unlock is flushing.
  attempt.local_conflict = get_locks(file).find_conflict(request);
  if (attempt.local_conflict) return false;
  const CallContext context{Deadline::max(), Priority::kCommit, attempt.caller.stop_token};
  const auto change_lock = TRY(lock_unless_expired(file.change_mutex, context));
  const LocalLocks previous_locks = get_locks(file);
  attempt.local_conflict = previous_locks.find_conflict(request);
  if (attempt.local_conflict) return false;
  LocalLocks locks = previous_locks;
  locks.apply_request(request);
  if (locks.list_locks().size() > kMaxLockCount) {
    return make_error(ErrorCode::kTooLarge, "a file can have at most {} locks on one host", kMaxLockCount);
  }
  if (file.inode_id != 0 && request.mode) {
    const Result<bool> is_granted = try_extend_grant(file, attempt);
    if (!is_granted.value_or(false)) {
      apply_change(file, {}, /*has_failed_flush=*/true);  // Returns a key that was acquired for the request.
      return has_error_code(is_granted, ErrorCode::kDeadlock) ? is_granted : convert_io_result(is_granted);
    }
  }
  if (request.mode == LockMode::kExclusive && previous_locks.list_locks().empty()) {
    FileCommitter::write_back_unlocked_stores(attempt.handle, attempt.caller);
  }
  const bool needs_flush = previous_locks.releases_exclusive_lock(request) &&
                           !committer_.has_only_foreign_edit(attempt.handle, attempt.caller);
  const Status flushed = needs_flush ? flush_changes(attempt.handle, attempt.caller) : Status();
  apply_change(file, {request}, !flushed);
  TRY(flushed);
  return true;
}

Result<bool> FileLocks::try_extend_grant(LockedFile& file, const Attempt& attempt) {
  Grant& grant = file.grant;
  const KernelInodePointer& node = attempt.handle.get_node();
  const auto is_revoked = [&] {
    return (grant.shared_key && grant.shared_key->is_revoked()) ||
           (grant.exclusive_key && grant.exclusive_key->is_revoked());
  };
  const LockMode mode = attempt.request.mode.value_or(LockMode::kShared);
  LockKeyPointer& key = mode == LockMode::kShared ? grant.shared_key : grant.exclusive_key;
  if (!key && !grant.exclusive_key && !is_revoked()) {
    key = TRY(cluster_locks_.try_acquire(file.inode_id, mode, attempt.wait,
                                         contexts_.make_caller_context(attempt.caller.stop_token)));
    if (!key && !is_revoked()) return false;
    grant.validated_nodes.clear();
  }
  if (is_revoked()) return make_error(ErrorCode::kStale, "this host has lost its lock on inode {}", file.inode_id);

  TRY(attempt.handle.check_usable());
  const std::string exclusive_key = grant.exclusive_key ? grant.exclusive_key->get_key() : "";
  const InodeState state = inodes_.get_state(*node);
  const InodeState::Open& open = state.open;
  if (!open.lock_key.empty() && open.lock_key != exclusive_key && open.file->get_state().is_dirty) {
    return make_error(ErrorCode::kStale, "inode {} has changes that were made under an earlier lock", file.inode_id);
  }
  // Another node of the file may have committed under this grant.
  const bool may_be_behind = has_open_visibility(state.inode.policy) && grant.validated_nodes.size() > 1;
  if (may_be_behind || !grant.validated_nodes.contains(node->get_id())) {
    TRY(validator_.validate_base(attempt.handle, file.inode_id, attempt.caller));
  }
  grant.validated_nodes.insert(node->get_id());
  inodes_.set_lock_key(*node, exclusive_key);
  return true;
}

Status FileLocks::flush_changes(FileHandle& handle, const Caller& caller) {
  if (!handle.check_usable()) return {};
  const bool may_have_changes =
      handle.get_file()->get_state().is_dirty || handle.get_node()->get_page_cache().may_have_cached_pages();
  return may_have_changes ? committer_.flush_file(handle, caller) : Status();
}

void FileLocks::apply_change(LockedFile& file, std::initializer_list<FileLock> requests, bool has_failed_flush) {
  LocalLocks locks = get_locks(file);
  for (const FileLock& request : requests) locks.apply_request(request);
  const std::optional<LockMode> mode = locks.get_strongest_mode();
  Grant& grant = file.grant;
  if (grant.exclusive_key && has_failed_flush && requests.size() > 0) grant.had_failed_flush = true;
  std::vector<LockKeyPointer> released_keys;
  const CallContext context = contexts_.make_context().with_timeout(kReleaseTimeout);
  // If the shared key cannot be added, the exclusive one goes on covering the shared locks.
  if (mode == LockMode::kShared && grant.exclusive_key && !grant.shared_key) {
    auto shared_key = cluster_locks_.try_acquire(file.inode_id, LockMode::kShared, nullptr, context);
    if (shared_key && !grant.exclusive_key->is_revoked()) grant.shared_key = *std::move(shared_key);
  }
  if (grant.exclusive_key && (!mode || (mode == LockMode::kShared && grant.shared_key))) {
    has_failed_flush |= std::exchange(grant.had_failed_flush, false);
    std::set<KernelInodePointer> nodes;
    {
      MutexLock lock(mutex_);
      nodes = file.nodes;
    }
    for (const KernelInodePointer& node : nodes) {
      const InodeState::Open open = inodes_.get_state(*node).open;
      if (open.lock_key != grant.exclusive_key->get_key()) continue;
      if (has_failed_flush && open.file->get_state().is_dirty) {
        inodes_.record_lock_release(*node);
        if (open.file->get_state().is_dirty) continue;  // Otherwise a discard has overtaken the call.
      }
      validator_.clear_lock_key(*node, context);
    }
    released_keys.push_back(std::move(grant.exclusive_key));
  }
  if (!mode) released_keys.push_back(std::move(grant.shared_key));
  cluster_locks_.release(std::move(released_keys), context);
  MutexLock lock(mutex_);
  for (const FileLock& request : requests) file.locks.apply_request(request);  // Owners may have changed meanwhile.
  for (const KernelInodePointer& node : file.nodes) node->set_locked(!file.locks.list_locks().empty());
  lock_released_.notify_all();
}

std::function<void()> FileLocks::detach_locks(LockedFilePointer file,
                                              const std::function<bool(const FileLock&)>& is_selected,
                                              CloseOutcome outcome) {
  uint64_t owner = 0;
  std::set<KernelInodePointer> unflushed_nodes;
  {
    MutexLock lock(mutex_);
    owner = ++detached_owner_count_;  // The kernel's owners are random 64-bit numbers.
    file->locks.transfer_locks(is_selected, owner);
    if (outcome == CloseOutcome::kFailed || outcome == CloseOutcome::kKilled) unflushed_nodes = file->nodes;
  }
  // A restarted job can write before the release, and those writes are not the holder's.
  std::vector<std::function<bool()>> watchers;
  watchers.reserve(unflushed_nodes.size());
  for (const KernelInodePointer& node : unflushed_nodes) watchers.push_back(committer_.watch_changes(*node));
  return [this, file = std::move(file), owner, watchers = std::move(watchers)]() mutable {
    {
      const std::lock_guard change_lock(file->change_mutex);
      apply_change(*file, {{LockFamily::kFlock, owner}, {LockFamily::kRecord, owner}},
                   std::ranges::any_of(watchers, [](const auto& has_pending_change) { return has_pending_change(); }));
    }
    remove_if_unused(std::move(file));
  };
}

}  // namespace sparsefs::vfs
