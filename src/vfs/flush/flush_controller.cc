#include "vfs/flush/flush_controller.h"

namespace sparsefs::vfs {

using metadata::CommitPolicy;

std::unexpected<Error> FlushController::make_stopped_error() {
  return make_error(ErrorCode::kIo, "the mount is shutting down");
}

FlushController::FlushController(Shared& shared, KernelInodePointer node)
    : shared_(shared),
      options_(shared.environment.options),
      services_(shared.environment.services),
      inodes_(shared.inodes),
      node_(std::move(node)),
      io_(shared.environment, inodes_, *node_),
      tasks_(shared.pool, inodes_, *node_),
      writers_(state_, options_.max_tracked_process_count) {}

void FlushController::add_handle(const FileHandlePointer& handle) {
  const bool is_writable = is_open_for_writing(handle->get_open_flags());
  const ProcessIdentity opener = is_writable ? identify_writer(handle->get_opener()) : ProcessIdentity{};
  handles_.add_handle(handle);
  MutexLock lock(mutex_);
  if (is_writable && writers_.get_handle_count() == 0) {
    node_->set_commit_policy(inodes_.get_inode(*node_).policy.commit.value_or(CommitPolicy::kClose));
  }
  if (is_writable) writers_.add_handle(*handle, opener);
  handle->mark_active();
}

void FlushController::release_handle(FileHandle& handle) {
  handle.mark_inactive();
  handles_.remove_handle(handle);
  record_ring_deaths();
  {
    MutexLock lock(mutex_);
    if (!handle.check_usable()) return;
    if (writers_.has_handle(handle)) release_writable_handle(handle);
  }
  inodes_.remove_reference(*node_);
}

void FlushController::release_writable_handle(FileHandle& handle) {
  const auto file = handle.get_file();
  const ReleaseAction action =
      choose_release_action(writers_.get_release_facts(handle, has_failure(), may_miss_close_));
  if (action == ReleaseAction::kRecordDeath) record_death(get_death_policy(handle));
  if (action == ReleaseAction::kRecordFailedClose) state_.record_failure(ClosePhase::kCloseFailed);
  if (action == ReleaseAction::kRecordUnsyncedClose) state_.record_failure(ClosePhase::kUnsynced);
  writers_.remove_handle(handle);
  state_changed_.notify_all();
  if (action == ReleaseAction::kCommit) start_commit(file->take_cut());
  if (action == ReleaseAction::kCommitIfNoWriteRuns) {
    if (auto cut = file->try_take_cut(kUnknownThread)) start_commit(*std::move(cut));
  }
  start_resolution();
}

void FlushController::exempt_from_flush(FileHandle& handle) {
  MutexLock lock(mutex_);
  if (!writers_.has_handle(handle) || writers_.has_pending_change(handle)) return;
  release_writable_handle(handle);
}

Status FlushController::begin_change(FileHandle& handle, const Caller& caller, ChangeKind kind) {
  for (std::optional<ProcessId> process_id;; process_id = identify_writer(caller).id) {
    const bool is_ring_writer = process_id && watch_ring_writer(handle, caller.thread_id, *process_id);
    MutexLock lock(mutex_);
    if (is_ring_writer) ring_writers_.insert(*process_id);
    TRY(handle.check_usable());
    if (is_stopped_) return make_stopped_error();
    if (process_id && process_by_thread_.size() >= options_.max_tracked_process_count) process_by_thread_.clear();
    if (process_id) process_by_thread_[{caller.thread_id, caller.lock_owner}] = *process_id;
    const auto found = process_by_thread_.find({caller.thread_id, caller.lock_owner});
    if (found == process_by_thread_.end()) continue;
    const ProcessIdentity process{found->second, caller.lock_owner};
    // A read-only handle gets here through O_TRUNC.
    if (!writers_.has_handle(handle)) writers_.add_handle(handle, process);
    // A job that was restarted with an inherited descriptor sends no open.
    if (state_.get_phase() == ClosePhase::kAbandoned && writers_.get_role(process) == ProcessRole::kInheritor) {
      return make_failed_writer_error();
    }
    if (process_id) record_first_write(handle);  // Each discard clears `process_by_thread_`.
    writers_.record_change(handle, process, kind);
    record_author(handle);
    node_->set_positioned_writes(writers_.has_positioned_write());
    handle.mark_active();
    return {};
  }
}

Result<RunningChange> FlushController::begin_truncation(FileHandle& handle, const Caller& caller) {
  {
    MutexLock lock(mutex_);
    TRY(handle.check_usable());
    ++running_change_count_;
  }
  RunningChange change([this] {
    MutexLock lock(mutex_);
    end_running_change();
  });
  TRY(begin_change(handle, caller, ChangeKind::kTruncation));
  return change;
}

Result<RunningChange> FlushController::begin_writeback(FileHandle& handle) {
  MutexLock lock(mutex_);
  TRY(handle.check_usable());
  if (is_stopped_) return make_stopped_error();
  if (!writers_.has_pending_writeback()) record_first_write(handle);
  writers_.record_writeback(handle);
  record_author(handle);
  ++running_change_count_;
  return RunningChange([this, &handle] {
    MutexLock end_lock(mutex_);
    writers_.record_writeback(handle);  // A flush that began meanwhile may have taken its cut before the stores.
    end_running_change();
  });
}

bool FlushController::has_pending_writeback() {
  return query_writers(std::mem_fn(&WriterTable::has_pending_writeback));
}

void FlushController::record_first_write(FileHandle& handle) {
  shared_.discards.record_write(get_inode_id(), handle.get_file()->get_state().committed_size == 0);
}

void FlushController::record_author(const FileHandle& handle) {
  if (!handle.get_author() || handle.get_author() == last_author_) return;
  last_author_ = handle.get_author();
  handle.get_file()->set_author(*last_author_);
}

void FlushController::end_running_change() {
  if (--running_change_count_ == 0 && std::exchange(is_resolution_postponed_, false)) start_resolution();
}

void FlushController::record_failed_writeback() {
  node_->mark_kernel_size_unknown();
  MutexLock lock(mutex_);
  may_miss_close_ = true;
  // Stores that follow the stop are not part of what it saves.
  if (!is_stopped_ && writers_.record_failed_writeback()) state_.record_failure(ClosePhase::kWritebackFailed);
}

Status FlushController::flush_file(const FileHandle* handle, const Caller& caller, CutMode mode, CommitKind kind) {
  Result<Flush> flush = begin_flush(handle, kind, caller);
  // No discard can come between this check and the cut, because a flush is running.
  Status status = kind == CommitKind::kSync && !node_->is_virtual()
                      ? shared_.discards.take_error(get_inode_id(), caller.thread_id)
                      : Status();
  if (!flush) return std::unexpected(flush.error());
  if (status) status = run_flush(*flush, caller, mode);
  MutexLock lock(mutex_);
  end_flush(*flush, status);
  return status;
}

void FlushController::run_periodic_commit() {
  bool may_have_stores = false;
  {
    MutexLock lock(mutex_);
    if (node_->get_commit_policy() != CommitPolicy::kAlways || writers_.get_handle_count() == 0 || is_stopped_) return;
    may_have_stores = std::ranges::any_of(writers_.list_handles(), &FileHandle::is_mappable);
    inodes_.copy_reference(*node_);
  }
  if (may_have_stores) io_.write_back_pages();
  if (inodes_.get_file(*node_)->get_state().is_dirty && !has_failed_changes()) {
    std::ignore = flush_file(nullptr, {}, CutMode::kUseBarrier, CommitKind::kClose);
  }
  inodes_.remove_reference(*node_);
}

Status FlushController::sync_and_close(FileHandle& handle, const Caller& caller) {
  Status status = commit_close(handle, {.process = identify_writer(caller), .caller = caller}, CutMode::kInodeIsLocked);
  // As settle_failed_close(), but the discard may need the caller's inode lock, so this does not wait for it.
  MutexLock lock(mutex_);
  if (!status && state_.get_phase() != ClosePhase::kAbandoned) request_discard();
  return status;
}

// RELEASE may be late, because an idle child can hold the handle, and another handle must not adopt the changes.
void FlushController::settle_failed_close(FileHandle& handle, const Closer& closer, bool is_still_held) {
  {
    MutexLock lock(mutex_);
    if (is_still_held && writers_.has_handle(handle)) return writers_.record_duplicate(handle, closer.process);
    if (state_.get_phase() == ClosePhase::kAbandoned) return;
    request_discard();
  }
  tasks_.wait_for_resolutions({make_deadline(options_.resolution_timeout)});
}

FileHandlePointer FlushController::reference_held_handle(ProcessId process_id) {
  MutexLock lock(mutex_);
  FileHandlePointer handle = handles_.find_handle(writers_.find_held_handle(process_id));
  if (handle) inodes_.copy_reference(*node_);
  return handle;
}

CloseFacts FlushController::get_close_facts(FileHandle& handle, const Closer& closer) {
  if (closer.phase != ProcessPhase::kKilled) record_ring_deaths();
  MutexLock lock(mutex_);
  if (closer.phase != ProcessPhase::kKilled) std::ignore = wait_for_classification(closer.caller.stop_token);
  if (!writers_.has_handle(handle)) return {.role = ProcessRole::kInheritor};
  writers_.begin_close(handle, closer.process);
  return writers_.get_close_facts(handle, closer.process, closer.phase);
}

Status FlushController::close_without_flush(FileHandle& handle, const Closer& closer, CloseAction action) {
  const bool is_killed = closer.phase == ProcessPhase::kKilled;
  {
    MutexLock lock(mutex_);
    TRY(handle.check_usable());
    if (!writers_.has_handle(handle)) return {};
    if (is_killed) last_kill_time_ = closer.end_time;
    if (node_->get_commit_policy() == CommitPolicy::kFsync)
      release_deadline_ = make_deadline(options_.resolution_timeout);
    if (action == CloseAction::kRecordDeath) {
      writers_.record_failed_writer(handle, closer.process, /*is_ending=*/true);
      record_death(get_death_policy(handle, closer.process));
    } else if (action == CloseAction::kDefer) {
      writers_.record_deferred_close(handle);
    } else if (action != CloseAction::kRefuse) {
      writers_.record_ignored_close(handle, is_killed);
    }
    record_close(handle, closer, state_.get_epoch(),
                 /*covers_all_handles=*/action != CloseAction::kIgnore && action != CloseAction::kDefer);
  }
  if (action == CloseAction::kConfirm) return shared_.discards.take_writer_error(get_inode_id(), closer.process.id);
  if (action == CloseAction::kIgnore || action == CloseAction::kDefer) return {};
  // Whoever waits for this process should find the outcome, but an outage must not keep a killed process alive.
  tasks_.wait_until_idle(shared_.process_registry.get_exit_deadline(closer.process.id));
  MutexLock lock(mutex_);
  if (action == CloseAction::kRefuse || (!is_killed && has_failure())) return make_failed_writer_error();
  return {};
}

Status FlushController::commit_close(FileHandle& handle, const Closer& closer, CutMode mode) {
  Result<Flush> flush = begin_flush(&handle, CommitKind::kClose, closer.caller);
  Status status = flush.and_then([&](const Flush&) {
    return shared_.discards.take_writer_error(get_inode_id(), closer.process.id, closer.phase);
  });
  const bool has_discard_error = flush && !status;
  if (status) status = run_flush(*flush, closer.caller, mode);
  MutexLock lock(mutex_);
  if (!writers_.has_handle(handle) || (!flush && is_stopped_)) {
    if (flush) end_flush(*flush, status);
    return status;
  }
  const FlushGeneration epoch = flush ? flush->epoch : state_.get_epoch();
  // The process ended during a close that it had asked for.
  const bool is_cancelled = !status && !has_discard_error && closer.caller.stop_token.stop_requested();
  const bool continues_flush = is_cancelled && flush && flush->cut;
  if (continues_flush) {
    continue_flush({epoch, CommitKind::kBackground, flush->file, std::move(flush->cut)});
  } else if (is_cancelled) {
    record_death(DeathPolicy::kCommitAtOnce);
  } else if (!status) {
    const bool is_exiting = closer.phase != ProcessPhase::kRunning;
    writers_.record_failed_writer(handle, closer.process, is_exiting);
    state_.record_failure(ClosePhase::kCloseFailed);
    is_discard_requested_ = false;  // Until settle_failed_close() knows whether the closer holds a duplicate.
    // An exit sees no error.
    if (has_discard_error && is_exiting) record_unreported_failure(closer.end_time, state_.get_epoch());
  }
  if (flush && !continues_flush) end_flush(*flush, status);
  record_close(handle, closer, epoch, /*covers_all_handles=*/true);
  return status;
}

void FlushController::record_close(FileHandle& handle, const Closer& closer, FlushGeneration epoch,
                                   bool covers_all_handles) {
  const bool is_exiting = closer.phase != ProcessPhase::kRunning;
  for (FileHandle* closed_handle : is_exiting&& covers_all_handles ? writers_.list_handles() : std::vector{&handle}) {
    writers_.record_close(*closed_handle, closer.process, is_exiting, epoch);
  }
  process_by_thread_.clear();
  start_resolution();
}

void FlushController::stop_file(bool is_connected) {
  MutexLock lock(mutex_);
  is_stopped_ = writers_.get_handle_count() == 0;
  if (is_stopped_) return;
  start_task([this, is_connected] {
    if (is_connected) io_.write_back_pages();
    if (is_connected && io_.run_at_barrier([&] { record_stop(is_connected, /*may_have_torn_write=*/false); })) return;
    // An abort may have cut a write() short, unless every handle had been closed.
    record_stop(is_connected, /*may_have_torn_write=*/node_->has_active_handles());
  });
}

void FlushController::record_stop(bool is_connected, bool may_have_torn_write) {
  MutexLock lock(mutex_);
  is_stopped_ = true;
  if (may_have_torn_write) state_.record_failure(ClosePhase::kCloseFailed);
  DeathPolicy policy =
      node_->get_commit_policy() == CommitPolicy::kFsync ? DeathPolicy::kAbandon : DeathPolicy::kCommitAtOnce;
  for (FileHandle* handle : writers_.list_affected_handles()) {
    // An unmount drops the RELEASE that would commit the stores of a handle whose descriptors were closed.
    if (!is_connected && writers_.has_pending_writeback() && !writers_.has_unclosed_process(*handle)) continue;
    if (!may_have_torn_write) policy = std::min(policy, get_death_policy(*handle));
  }
  record_death(policy);
}

void FlushController::wait_until_idle(Deadline deadline) {
  tasks_.wait_until_idle(deadline);  // A flush can begin until the stop is recorded, and its end can start a task.
  {
    MutexLock lock(mutex_);
    while (state_.is_flushing() && state_changed_.wait_until(mutex_, deadline)) {
    }
  }
  tasks_.wait_until_idle(deadline);
}

ProcessIdentity FlushController::identify_writer(const Caller& caller) {
  const ProcessId process_id = services_.processes.get_process_status(caller.thread_id).id;
  shared_.discards.record_writer(get_inode_id(), process_id);
  return {process_id, caller.lock_owner};
}

}  // namespace sparsefs::vfs
