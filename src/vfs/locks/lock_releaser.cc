#include "vfs/locks/lock_releaser.h"

namespace sparsefs::vfs {
namespace {

constexpr size_t kMaxMapperCount = 256;

// With `commit=fsync`, a close that releases a lock may be that of an interrupted save.
bool is_flushed_by_close(const KernelInodePointer& node) {
  return node->get_commit_policy() != metadata::CommitPolicy::kFsync;
}

bool may_have_other_stores(FileHandle& handle) {
  KernelInode& node = *handle.get_node();
  return node.get_page_cache().may_have_cached_pages() && node.get_handles().has_handle([&](const FileHandle& other) {
    return &other != &handle && other.is_mappable();
  });
}

}  // namespace

LockReleaser::LockReleaser(const Environment& environment, LockedFileTable& table, LockChanger& changer,
                           FileCommitter& committer)
    : contexts_(environment.contexts),
      processes_(environment.services.processes),
      inodes_(table.inodes),
      table_(table),
      changer_(changer),
      committer_(committer) {}

Status LockReleaser::close_descriptor(FileHandle& handle, const Caller& caller, CloserStatus& closer_status,
                                      Status close_status) {
  LockedFilePointer file = table_.find_file(*handle.get_node());
  if (!file) return close_status;
  const FileLock unlock{LockFamily::kRecord, caller.lock_owner};
  const LocalLocks locks = table_.get_locks(*file);
  const ProcessStatus process = closer_status.get_process_status();
  const bool has_handle_lock = std::ranges::contains(locks.list_locks(), &handle, &FileLock::handle);
  const bool excludes_other_hosts =
      locks.releases_exclusive_lock(unlock) || locks.has_exclusive_lock_through(&handle) ||
      (table_.get_scope(*file) == LockScope::kSingleHost && (has_handle_lock || locks.has_lock_of_owner(unlock)));
  // An exit closes descriptors in the order of their numbers, and the lock may protect the files that come later.
  const bool closes_all_files = process.phase != ProcessPhase::kRunning && excludes_other_hosts;
  if (closes_all_files) committer_.close_remaining_files(caller, closer_status);
  // A process that is killed during this request leaves commits running too, and so does the stop of the mount.
  const bool is_killed =
      process.phase == ProcessPhase::kKilled || caller.stop_token.stop_requested() || !committer_.check_not_stopped();
  const bool waits_for_all_files = is_killed || closes_all_files;
  const std::vector<KernelInodePointer> other_nodes = changer_.list_other_fenced_nodes(*file, handle);
  const bool is_idle = close_status && committer_.has_only_foreign_edit(handle, caller);
  const bool may_flush = !is_killed && (is_idle || is_flushed_by_close(handle.get_node())) &&
                         std::ranges::all_of(other_nodes, is_flushed_by_close);
  if (may_flush && close_status && locks.releases_exclusive_lock(unlock)) {
    if (!is_idle) close_status = changer_.flush_changes(handle, caller);
    if (close_status) close_status = changer_.flush_nodes(other_nodes, caller);
  }
  const bool is_wal_database = table_.get_scope(*file) == LockScope::kSingleHost;
  const bool releases_database_lock = is_wal_database ? locks.has_lock_of_owner(unlock)
                                                      : locks.releases_exclusive_lock(unlock) &&
                                                            std::ranges::any_of(locks.list_locks(), is_sqlite_lock);
  if (releases_database_lock && !waits_for_all_files) {
    const Status log_status = flush_database_log(*handle.get_node(), is_wal_database ? "-wal" : "-journal", caller);
    if (close_status) close_status = log_status;
  }
  CloseOutcome outcome = is_killed ? CloseOutcome::kKilled : CloseOutcome::kFailed;
  if (close_status && (may_flush || (is_idle && other_nodes.empty()))) {
    outcome = is_idle ? CloseOutcome::kIdle : CloseOutcome::kSucceeded;
  }
  if (has_handle_lock) {
    record_close(*file, handle, caller, process,
                 {outcome, waits_for_all_files, close_status && !is_killed && other_nodes.empty()});
  }
  if (!locks.has_lock_of_owner(unlock)) {
    table_.remove_if_unused(std::move(file));
    return close_status;
  }
  const auto is_selected = [&](const FileLock& lock) { return lock.has_same_owner(unlock); };
  const auto lock_time = table_.get_lock_time(*file);
  std::function<void()> release_locks = detach_locks(std::move(file), handle, is_selected, outcome);
  if (waits_for_all_files || !other_nodes.empty()) {
    committer_.run_after_all_tasks(lock_time, std::move(release_locks));
  } else if (outcome != CloseOutcome::kFailed) {
    release_locks();
  } else {
    committer_.run_after_pending_tasks(*handle.get_node(), std::move(release_locks));
  }
  return close_status;
}

void LockReleaser::record_close(LockedFile& file, FileHandle& handle, const Caller& caller,
                                const ProcessStatus& process, const ClosedHandle& close) {
  const bool is_exclusive = table_.get_locks(file).has_exclusive_lock_through(&handle);
  const bool may_be_mapped = is_exclusive && may_keep_mapping(handle, caller, process);
  const bool is_file_clean = is_exclusive && close.was_file_clean && !handle.get_file()->get_state().is_dirty &&
                             !may_have_other_stores(handle);
  MutexLock lock(table_.mutex);
  ClosedHandle& closed_handle = file.closed_handles.try_emplace(&handle, ClosedHandle{.mapper_ids = {}}).first->second;
  closed_handle.outcome = close.outcome;
  closed_handle.had_killed_process |= close.had_killed_process;
  closed_handle.was_file_clean = is_file_clean;
  for (const FileLock& held_lock : file.locks.list_locks()) {
    if (held_lock.handle != &handle || held_lock.family != LockFamily::kRecord || held_lock.owner == caller.lock_owner)
      continue;
    const bool is_closers_lock = process.id != kUnknownProcess && held_lock.process_id == process.id;
    closed_handle.has_description_lock |= is_closers_lock || process.id == kUnknownProcess;
    if (is_closers_lock) file.description_owners[&handle] = held_lock.owner;
  }
  std::set<ProcessId>& mapper_ids = closed_handle.mapper_ids;
  // No close removes kUnknownProcess.
  if (may_be_mapped) mapper_ids.insert(mapper_ids.size() < kMaxMapperCount ? process.id : kUnknownProcess);
  if (is_exclusive && !may_be_mapped) mapper_ids.erase(process.id);
}

// An exit or an exec ends every mapping, and an exec would delay the read of them.
bool LockReleaser::may_keep_mapping(FileHandle& handle, const Caller& caller, const ProcessStatus& process) {
  if (process.id == kUnknownProcess) return true;
  if (process.phase != ProcessPhase::kRunning || processes_.is_in_exec(caller.thread_id)) return false;
  return processes_.has_mapping(process.id, inodes_.get_inode(*handle.get_node()).id).value_or(true);
}

void LockReleaser::release_handle(FileHandle& handle) {
  const KernelInodePointer node = handle.get_node();
  LockedFilePointer file = table_.find_file(*node);
  if (!file) return committer_.release_handle(handle);
  ClosedHandle closed_handle;  // The kernel sends no FLUSH after a failed page writeback.
  {
    MutexLock lock(table_.mutex);
    closed_handle = file->closed_handles[&handle];
  }
  // close() returns before RELEASE. Unless a mapping has kept the handle, later changes were not made under its lock.
  const bool is_unused = closed_handle.was_file_clean && closed_handle.mapper_ids.empty() && !handle.is_active() &&
                         !handle.may_have_writable_mapping();
  CloseOutcome outcome = is_unused ? CloseOutcome::kIdle : closed_handle.outcome;
  if (committer_.has_failed_changes(handle)) outcome = CloseOutcome::kFailed;
  const auto is_selected = [&](const FileLock& lock) { return lock.handle == &handle; };
  const LocalLocks locks = table_.get_locks(*file);
  // The close of a handle that wrote was a flush already, but a mapping may have outlived it.
  const bool needs_flush = !committer_.has_written(handle) || !closed_handle.mapper_ids.empty() ||
                           node->get_page_cache().may_have_cached_pages();
  const auto other_nodes =
      is_unused ? std::vector<KernelInodePointer>() : changer_.list_other_fenced_nodes(*file, handle);
  if (locks.has_exclusive_lock_through(&handle) &&
      (outcome == CloseOutcome::kSucceeded || outcome == CloseOutcome::kIdle)) {
    const Caller caller{.stop_token = contexts_.get_stop_token()};
    const bool is_flushed =
        (outcome == CloseOutcome::kIdle || !needs_flush || changer_.flush_changes(handle, caller)) &&
        std::ranges::all_of(other_nodes, is_flushed_by_close) && changer_.flush_nodes(other_nodes, caller);
    if (!is_flushed) outcome = CloseOutcome::kFailed;
  }
  if (std::ranges::none_of(locks.list_locks(), is_selected)) {
    forget_closed_handle(*file, handle);
    table_.remove_if_unused(std::move(file));
    return committer_.release_handle(handle);
  }
  const auto lock_time = table_.get_lock_time(*file);
  LockedFile& locked_file = *file;  // `release_locks` keeps it.
  std::function<void()> release_locks = detach_locks(std::move(file), handle, is_selected, outcome);
  forget_closed_handle(locked_file, handle);
  committer_.release_handle(handle);
  // The lock may protect other files, whose commits on behalf of a killed process must precede the next holder's.
  if (closed_handle.had_killed_process || !other_nodes.empty())
    return committer_.run_after_all_tasks(lock_time, std::move(release_locks));
  committer_.run_after_pending_tasks(*node, std::move(release_locks));
}

void LockReleaser::forget_closed_handle(LockedFile& file, const FileHandle& handle) {
  MutexLock lock(table_.mutex);
  file.closed_handles.erase(&handle);
  file.description_owners.erase(&handle);
}

Status LockReleaser::flush_database_log(KernelInode& database, const std::string& suffix, const Caller& caller) {
  const EntryName name = inodes_.get_state(database).last_name;
  const KernelInodePointer log = inodes_.get_names().find_bound_open_node({name.parent, name.name + suffix});
  return log && is_flushed_by_close(log) ? committer_.flush_node(*log, caller) : Status();
}

std::function<void()> LockReleaser::detach_locks(LockedFilePointer file, FileHandle& handle,
                                                 const std::function<bool(const FileLock&)>& is_selected,
                                                 CloseOutcome outcome) {
  uint64_t owner = 0;
  std::set<KernelInodePointer> unflushed_nodes;
  {
    MutexLock lock(table_.mutex);
    owner = ++table_.index.detached_owner_count;  // The kernel's owners are random 64-bit numbers.
    file->locks.transfer_locks(is_selected, owner);
    if (outcome == CloseOutcome::kFailed || outcome == CloseOutcome::kKilled) unflushed_nodes = file->list_all_nodes();
  }
  // A restarted job can write before the release, and those writes are not the holder's.
  std::vector<std::function<bool()>> watchers;
  watchers.reserve(unflushed_nodes.size());
  for (const KernelInodePointer& node : unflushed_nodes) watchers.push_back(committer_.watch_changes(*node));
  if (outcome != CloseOutcome::kKilled || committer_.has_written(handle)) unflushed_nodes.clear();
  return [this, file = std::move(file), owner, watchers = std::move(watchers),
          nodes = std::move(unflushed_nodes)]() mutable {
    const bool was_holder_idle = !nodes.empty() && std::ranges::none_of(nodes, [&](const KernelInodePointer& node) {
      return committer_.has_failed_changes(*node);
    });
    {
      LockedFile& locked_file = *file;
      const TimedMutexLock change_lock(locked_file.change_mutex, locked_file.change_mutex.lock_without_deadline());
      changer_.apply_change(
          locked_file, {{LockFamily::kFlock, owner}, {LockFamily::kRecord, owner}},
          std::ranges::any_of(watchers, [](const auto& has_pending_change) { return has_pending_change(); }),
          was_holder_idle);
    }
    table_.remove_if_unused(std::move(file));
  };
}

}  // namespace sparsefs::vfs
