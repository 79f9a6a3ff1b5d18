#include "vfs/locks/file_locks.h"

#include "base/metrics.h"
#include "base/stop_token_union.h"
#include "vfs/io_error.h"

namespace sparsefs::vfs {
namespace {

constexpr Duration kMaxPollInterval{50};
// A nonblocking call pauses for this multiple of its last try, so that a slow etcd gets fewer requests.
constexpr int kPauseFactor = 4;
constexpr int kHolderRetryDivisor = 10;
constexpr Duration kKeyDeletionTimeout{5000};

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

// A lock without a handle has been released, but stays in the table while the holder of the change mutex deletes its
// key. Waits for that, and returns whether `request` then has no local conflict.
bool wait_for_key_deletion(LockedFileTable& table, LockedFile& file, const FileLock& request, const Caller& caller) {
  const std::optional<FileLock> conflict = table.get_locks(file).find_conflict(request);
  if (conflict && conflict->handle == nullptr)
    std::ignore = file.change_mutex.lock({make_deadline(kKeyDeletionTimeout), Priority::kCommit, caller.stop_token});
  return !table.get_locks(file).find_conflict(request);
}

}  // namespace

FileLocks::FileLocks(const Environment& environment, InodeTable& inodes, FileCommitter& committer,
                     LockValidator& validator)
    : options_(environment.options),
      contexts_(environment.contexts),
      clock_(environment.services.clock),
      cluster_locks_(environment.services.cluster_locks),
      inodes_(inodes),
      committer_(committer),
      validator_(validator),
      table_{inodes},
      databases_(environment, table_),
      guard_locks_(environment, inodes),
      changer_(environment, table_, databases_, guard_locks_, committer, validator),
      releaser_(environment, table_, changer_, committer) {}

// close() returns before the RELEASE that ends its flock, so a conflict counts only once it has lasted a moment.
Status FileLocks::try_set_lock(FileHandle& handle, FileLock request, const Caller& caller) {
  TRY(committer_.check_not_stopped());
  LockedFilePointer file = request.mode
                               ? table_.get_or_add_file(handle.get_node(), databases_.choose_scope(*handle.get_node()))
                               : table_.find_file(*handle.get_node());
  if (!file) return {};
  table_.retire_reused_owner(*file, handle, request);
  LockAttempt attempt{handle, request, caller};
  const Status status = retry_until_granted(*file, attempt);
  table_.remove_if_unused(std::move(file));
  return status;
}

Status FileLocks::wait_for_lock(FileHandle& handle, FileLock request, const Caller& caller,
                                const std::stop_token& interrupt_token) {
  static auto& wait_time = get_latency_histogram("lock_wait_seconds", "Time to get a file lock in a blocking call");
  if (!request.mode) return try_set_lock(handle, request, caller);
  TRY(committer_.check_not_stopped());
  LockedFilePointer file = table_.get_or_add_file(handle.get_node(), databases_.choose_scope(*handle.get_node()));
  table_.retire_reused_owner(*file, handle, request);
  const LocalLocks locks = table_.get_locks(*file);
  const bool is_release = locks.releases_exclusive_lock(request);
  Status status;
  // flock gives up a shared lock before it waits for an exclusive one, so that two upgrades cannot deadlock.
  if (request.family == LockFamily::kFlock && request.mode == LockMode::kExclusive &&
      locks.has_lock_of_owner(request) && !locks.releases_exclusive_lock({request.family, request.owner})) {
    status = try_set_lock(handle, {request.family, request.owner}, caller);
  }

  const StopTokenUnion stop_tokens(caller.stop_token, interrupt_token);
  Caller interruptible_caller = caller;
  if (!is_release) interruptible_caller.stop_token = stop_tokens.get_token();  // No signal interrupts a flush.
  metadata::LockWait wait{.is_upgrade = table_.get_locks(*file).has_lock_of_owner(request)};
  LockAttempt attempt{handle, request, interruptible_caller, &wait};
  if (status) {
    const ScopedTimer timer(wait_time);
    status = retry_until_granted(*file, attempt);
  }
  leave_queue(wait);
  table_.remove_if_unused(std::move(file));
  if (status || !interruptible_caller.stop_token.stop_requested()) return status;
  return make_error(ErrorCode::kCancelled, "the wait for a lock was interrupted");
}

Result<std::optional<FileLock>> FileLocks::find_conflict(FileHandle& handle, const FileLock& request,
                                                         const Caller& caller) {
  KernelInode& node = *handle.get_node();
  if (LockedFilePointer file = table_.find_file(node)) {
    table_.retire_reused_owner(*file, handle, request);
    std::optional<FileLock> conflict = find_lasting_conflict(*file, request);
    if (conflict && wait_for_key_deletion(table_, *file, request, caller)) conflict.reset();
    table_.remove_if_unused(std::move(file));
    if (conflict) return conflict;
  }
  if (!request.mode || node.is_virtual() || request.is_host_local(databases_.choose_scope(node))) return std::nullopt;
  LockRange query = request.get_range();
  // SQLite would take a reader whose key covers the whole file for a writer, and not roll back a killed one's journal.
  if (query.first == kSqliteReservedOffset && query.last == query.first) query.mode = LockMode::kShared;
  const std::optional<LockRange> range = TRY(convert_io_result(cluster_locks_.find_conflict(
      table_.get_locked_inode_number(node), query, contexts_.make_caller_context(caller.stop_token))));
  return range ? std::optional(FileLock{.mode = range->mode, .first = range->first, .last = range->last})
               : std::nullopt;
}

void FileLocks::move_locked_file(KernelInode& node, const Caller& caller) {
  if (!inodes_.try_add_reference(node)) return;
  const std::vector<FileHandlePointer> handles = committer_.list_handles(node);
  const auto handle = std::ranges::find_if(handles, &FileHandle::has_requested_lock);
  if (handle != handles.end()) {
    const Status status =
        validator_.validate_base(**handle, inodes_.get_inode(node).id, /*has_lock_elsewhere=*/false, caller);
    if (!status) inodes_.get_file(node)->refuse_commits({ErrorCode::kStale, status.error().message});
  }
  inodes_.remove_reference(node);
}

void FileLocks::add_handle(FileHandle& handle) {
  if (!is_open_for_writing(handle.get_open_flags())) return guard_locks_.record_read(handle);
  if (const std::optional<ProcessTime> grant_time = guard_locks_.add_writable_handle(handle)) {
    committer_.get_discards().record_lock_holder(inodes_.get_inode(*handle.get_node()).id,
                                                 handle.get_opener().thread_id, *grant_time);
  }
  LockedFilePointer file = table_.find_file(*handle.get_node());
  if (!file) return;
  changer_.fence_opened_node(*file, handle.get_node());
  table_.remove_if_unused(std::move(file));
}

Status FileLocks::close_descriptor(FileHandle& handle, const Caller& caller, CloserStatus& closer_status,
                                   Status close_status) {
  if (handle.is_mappable() && handle.has_accessed() && !committer_.has_written(handle))
    guard_locks_.record_read(handle);
  return releaser_.close_descriptor(handle, caller, closer_status, std::move(close_status));
}

void FileLocks::release_description(FileHandle& handle) {
  LockedFilePointer file = handle.has_requested_lock() ? table_.find_file(*handle.get_node()) : nullptr;
  if (!file) return;
  table_.retire_owners(*file, handle);
  table_.remove_if_unused(std::move(file));
}

std::optional<FileLock> FileLocks::find_lasting_conflict(LockedFile& file, const FileLock& request) {
  const Deadline deadline = make_deadline(options_.release_timeout);
  MutexLock lock(table_.mutex);
  while (true) {
    const std::optional<FileLock> conflict = file.locks.find_conflict(request);
    if (!conflict || !file.may_be_released_soon(*conflict) || SteadyClock::now() >= deadline) return conflict;
    // The close by another process, such as a forked child, ends no POSIX lock.
    if (conflict->handle != nullptr && !file.closed_handles.at(conflict->handle).has_description_lock) return conflict;
    table_.lock_released.wait_until(table_.mutex, deadline);
  }
}

Status FileLocks::retry_until_granted(LockedFile& file, LockAttempt& attempt) {
  attempt.request.handle = &attempt.handle;
  attempt.handle.record_lock_request();
  const FileLock& request = attempt.request;
  if (request.mode) guard_locks_.record_request(file.inode_id, *attempt.handle.get_node(), attempt.caller.thread_id);
  const bool is_range_lock = request.mode && !request.get_range().is_whole_file();
  // The host in the way may be waiting for the owner's other ranges, as a SQLite writer waits for a reader.
  const Duration remote_timeout =
      options_.release_timeout /
      (is_range_lock && table_.get_locks(file).has_lock_of_owner(request) ? kHolderRetryDivisor : 1);
  const auto start_time = clock_.now();
  bool has_awaited_deletion = false;
  TimedMutex::Ownership turn;
  for (auto try_time = start_time; !TRY(try_change_in_turn(file, attempt, turn)); try_time = clock_.now()) {
    const auto waited_time = std::chrono::duration_cast<Duration>(clock_.now() - start_time);
    const Duration timeout = attempt.local_conflict ? options_.release_timeout : remote_timeout;
    if (attempt.wait == nullptr && waited_time >= timeout) {
      if (attempt.local_conflict && !std::exchange(has_awaited_deletion, true) &&
          wait_for_key_deletion(table_, file, request, attempt.caller)) {
        continue;
      }
      return make_error(ErrorCode::kWouldBlock, "a conflicting lock is held");
    }
    Duration pause = std::clamp(waited_time / 8, Duration(1), kMaxPollInterval);
    if (!attempt.local_conflict) {
      const auto try_duration = std::chrono::duration_cast<Duration>(clock_.now() - try_time);
      pause = std::min(std::max({pause, waited_time / 2, kPauseFactor * try_duration}), timeout - waited_time);
    }
    TRY(pause_after_conflict(file, attempt, pause));
  }
  if (is_range_lock && !is_sqlite_lock(request)) attempt.handle.record_non_sqlite_lock();
  if (is_range_lock) attempt.handle.record_range_lock();
  return {};
}

// The blocking requests of one mode that need a key for the whole file all wait for the same key, so one of them asks
// etcd. It gives up its `turn` at a local conflict.
Result<bool> FileLocks::try_change_in_turn(LockedFile& file, LockAttempt& attempt, TimedMutex::Ownership& turn) {
  const FileLock& request = attempt.request;
  const bool needs_turn = attempt.wait != nullptr && !attempt.wait->is_upgrade && !is_sqlite_lock(request) &&
                          !request.is_host_local(table_.get_scope(file));
  if (needs_turn && !turn) {
    attempt.local_conflict = table_.get_locks(file).find_conflict(request);
    if (attempt.local_conflict) return false;
    TimedMutex& mutex = request.mode == LockMode::kExclusive ? file.exclusive_turn_mutex : file.shared_turn_mutex;
    turn = TRY(mutex.lock({Deadline::max(), Priority::kCommit, attempt.caller.stop_token}));
  }
  const bool is_granted = TRY(changer_.try_change(file, attempt));
  if (attempt.local_conflict) turn = {};
  return is_granted;
}

Status FileLocks::pause_after_conflict(LockedFile& file, const LockAttempt& attempt, Duration pause) {
  const std::stop_token& stop_token = attempt.caller.stop_token;
  if (stop_token.stop_requested()) return make_error(ErrorCode::kCancelled, "the lock call was cancelled");
  if (!attempt.local_conflict) {
    if (attempt.wait != nullptr) {
      cluster_locks_.wait_for_turn(*attempt.wait, stop_token);
    } else {
      clock_.sleep_for(pause, stop_token);
    }
    return {};
  }
  if (attempt.wait != nullptr) leave_queue(*attempt.wait);  // It must not keep other hosts waiting meanwhile.
  MutexLock lock(table_.mutex);
  const FileLock& request = attempt.request;
  while (const std::optional<FileLock> conflict = file.locks.find_conflict(request)) {
    if (attempt.wait == nullptr) {
      if (!file.may_be_released_soon(*conflict)) {
        return make_error(ErrorCode::kWouldBlock, "process {} holds a conflicting lock", conflict->process_id);
      }
      table_.lock_released.wait_until(table_.mutex, make_deadline(pause));
      break;
    }
    if (stop_token.stop_requested()) break;
    const bool is_record = request.family == LockFamily::kRecord;
    if (is_record && waits_for_owner(blocking_owners_, conflict->owner, request.owner)) {
      return make_error(ErrorCode::kDeadlock, "process {} waits for the caller's lock", conflict->process_id);
    }
    const auto edge = is_record ? blocking_owners_.emplace(request.owner, conflict->owner) : blocking_owners_.end();
    table_.lock_released.wait_until(table_.mutex, make_deadline(kMaxPollInterval));
    if (is_record) blocking_owners_.erase(edge);
  }
  return {};
}

void FileLocks::leave_queue(metadata::LockWait& wait) {
  std::vector<LockKeyPointer> queue_entries;
  queue_entries.push_back(std::move(wait.queue_entry));
  cluster_locks_.release(std::move(queue_entries), contexts_.make_context().with_timeout(options_.cache_timeout));
}

}  // namespace sparsefs::vfs
