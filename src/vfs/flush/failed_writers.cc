// How a FlushController finds and classifies deaths, and discards what they and failed closes leave.

#include "vfs/flush/flush_controller.h"

namespace sparsefs::vfs {

using metadata::CommitPolicy;

std::unexpected<Error> FlushController::make_failed_writer_error() {
  return make_error(ErrorCode::kIo, "the file has unsynced changes of a writer that was killed or whose close failed");
}

void FlushController::record_killed_thread(FileHandle& handle, ProcessIdentity process, ProcessTime time) {
  MutexLock lock(mutex_);
  if (!writers_.has_handle(handle)) return;
  last_kill_time_ = time;
  const DeathPolicy policy = get_death_policy(handle, process);
  if (policy <= DeathPolicy::kProtectCheckpoint) record_death(policy);
}

DeathPolicy FlushController::get_death_policy(FileHandle& handle, ProcessIdentity process) {
  return choose_death_policy(node_->get_commit_policy(), inodes_.get_state(*node_).last_name.name,
                             writers_.describe_handles(handle, process));
}

void FlushController::record_death(DeathPolicy policy) {
  const Death death{policy, state_.get_epoch(), last_kill_time_};
  std::vector<overlay::Edit> edits;
  if (policy == DeathPolicy::kProtectCheckpoint) edits = inodes_.get_file(*node_)->list_edits();
  for (overlay::Edit& edit : edits) edit.is_base_cut_by_sync |= deaths_.has_sync_cut(edit.base_change);
  start_task([this, death, id = deaths_.add_death(death), edits = std::move(edits),
              is_file_locked = has_lock_holder()]() mutable {
    const auto protected_base =
        death.policy == DeathPolicy::kAbandon ? DeathTable::kEveryBase : io_.find_protected_base(edits, is_file_locked);
    edits.clear();  // The barrier may wait for a write that needs their staging space.
    {
      MutexLock lock(mutex_);
      deaths_.classify_death(id, protected_base);
      decide_deaths();
      start_resolution();
      if (try_commit_after_death(death, CutMode::kUseBarrier)) return;
    }
    commit_at_barrier(death);
  });
}

// The lock of an earlier killed writer outlasts its handle until its commit has ended.
bool FlushController::has_lock_holder() {
  return node_->is_locked() && (std::ranges::any_of(writers_.list_handles(), &FileHandle::has_requested_lock) ||
                                node_->get_handles().has_handle(&FileHandle::has_requested_lock));
}

// io_uring leaves a write to one of its own threads, unless the handle has O_NONBLOCK.
bool FlushController::watch_ring_writer(const FileHandle& handle, ThreadId thread_id, ProcessId process_id) {
  if (process_id == kUnknownProcess) return false;
  const bool may_use_ring =
      (handle.get_open_flags() & O_NONBLOCK) != 0 ||
      (thread_id != process_id && services_.processes.get_thread_name(thread_id).starts_with("iou-"));
  if (may_use_ring) services_.processes.watch_exit(process_id);
  return may_use_ring;
}

void FlushController::record_ring_deaths() {
  std::set<ProcessId> process_ids;
  {
    MutexLock lock(mutex_);
    process_ids = ring_writers_;
  }
  for (const ProcessId process_id : process_ids) {
    const bool was_killed = services_.processes.was_killed(process_id);
    const ProcessTime time = was_killed ? services_.processes.get_current_time() : ProcessTime();
    MutexLock lock(mutex_);
    FileHandle* handle = writers_.find_held_handle(process_id);
    if (handle == nullptr) {
      ring_writers_.erase(process_id);
      process_by_thread_.clear();  // Its next write must add it again.
    } else if (was_killed && writers_.has_active_writer(process_id)) {
      const Closer closer{.process = {process_id}, .phase = ProcessPhase::kKilled};
      last_kill_time_ = time;
      writers_.record_failed_writer(*handle, closer.process, /*is_ending=*/true);
      record_death(get_death_policy(*handle, closer.process));
      record_close(*handle, closer, state_.get_epoch(), /*covers_all_handles=*/true);
    }
  }
}

void FlushController::decide_deaths() {
  for (const Death& death : deaths_.decide_deaths()) {
    state_.record_failure(ClosePhase::kAbandoned, death.epoch);
    is_discard_requested_ = false;  // That of an earlier failed close. A waiting open repeats its own.
    record_unreported_failure(death.time, death.epoch);
  }
  state_changed_.notify_all();
}

void FlushController::commit_at_barrier(const Death& death) {
  const Status status = io_.run_at_barrier([&] {
    record_torn_writes();
    MutexLock lock(mutex_);
    try_commit_after_death(death, CutMode::kInodeIsLocked);
  });
  MutexLock lock(mutex_);
  if (status || !state_.is_pending(death.epoch)) return;
  state_.record_failure(ClosePhase::kCloseFailed, death.epoch);
  record_unreported_failure(death.time, death.epoch);
  start_resolution();
}

// Decides at the instant of the cut, so that the commit has no part of a save that began after the death.
bool FlushController::try_commit_after_death(const Death& death, CutMode mode) {
  if (death.policy == DeathPolicy::kAbandon || state_.get_phase() != ClosePhase::kNormal) return true;
  const bool may_have_writer = writers_.get_handle_count() > 0 && !is_stopped_;
  const bool is_left_to_writer = death.policy != DeathPolicy::kCommitAtOnce && writers_.has_active_writer();
  if (may_have_writer && (is_left_to_writer || !state_.is_pending(death.epoch))) return true;
  auto cut = try_take_cut(*inodes_.get_file(*node_), kUnknownThread, may_have_writer ? mode : CutMode::kInodeIsLocked);
  if (!cut) return false;
  start_commit(*std::move(cut));
  return true;
}

Status FlushController::wait_for_classification(const std::stop_token& stop_token) {
  while (deaths_.has_unclassified_death()) {
    if (stop_token.stop_requested()) return make_failed_writer_error();
    state_changed_.wait_until(mutex_, make_deadline(kStopPollInterval));
  }
  return {};
}

void FlushController::wait_for_last_release() {
  MutexLock lock(mutex_);
  while (SteadyClock::now() < release_deadline_) {
    const std::vector<FileHandle*> handles = writers_.list_handles();
    if (handles.empty() || std::ranges::any_of(handles, &FileHandle::is_active) ||
        !handles.front()->get_file()->get_state().is_dirty)
      return;
    state_changed_.wait_until(mutex_, release_deadline_);
  }
}

void FlushController::record_torn_writes() {
  PartialWriteTable& writes = node_->get_partial_writes();
  for (const ThreadId thread_id : writes.list_threads()) {
    if (!services_.processes.is_thread_ending(thread_id)) continue;  // It got a short count.
    const FileHandlePointer handle = handles_.find_handle(writes.take_write(thread_id).value_or(PartialWrite{}).handle);
    if (handle) record_killed_thread(*handle, {}, services_.processes.get_current_time());
  }
}

// On another thread, because the invalidation of pages can wait for the caller's request.
void FlushController::start_resolution() {
  if (state_.get_phase() == ClosePhase::kNormal || state_.is_flushing()) return;
  start_task([this] { resolve_failure(); }, FileTasks::Kind::kResolution);
}

void FlushController::resolve_failure() {
  const bool needs_fsync = node_->get_commit_policy() == CommitPolicy::kFsync;
  const ProcessTime close_time = needs_fsync ? services_.processes.get_current_time() : ProcessTime();
  const auto file = inodes_.get_file(*node_);
  {
    MutexLock lock(mutex_);
    is_resolution_postponed_ = running_change_count_ > 0 && !is_stopped_;
    if (is_resolution_postponed_ || state_.is_flushing()) return;
    const bool is_requested = std::exchange(is_discard_requested_, false);
    state_changed_.notify_all();
    const ClosePhase phase = state_.get_phase();
    const bool is_abandoned = phase == ClosePhase::kAbandoned;
    const std::vector<FileHandle*> affected_handles =
        is_abandoned ? writers_.list_handles() : writers_.list_affected_handles();
    // The last RELEASE of these handles settles the changes, unless an open comes first.
    const bool may_be_flushed =
        is_requested ? !is_abandoned && writers_.has_active_writer() : !affected_handles.empty();
    const FailureAction resolution = state_.resolve(file->get_state(), may_be_flushed && !is_stopped_);
    if (state_.get_phase() != ClosePhase::kNormal) return;
    const std::optional<ProcessTime> failure_time = std::exchange(unreported_failure_time_, std::nullopt);
    if (resolution != FailureAction::kDiscard) return;

    DraftSaver::Discard discard{get_inode_id(), io_.describe_file(), phase};
    const InodeState node_state = inodes_.get_state(*node_);
    if (node_state.inode.policy.conflict == metadata::ConflictPolicy::kRefuse)
      discard.fallback_name = node_state.last_name;
    if (failure_time) {
      shared_.discards.record_discard(discard.inode_id, *failure_time);
    } else if (phase == ClosePhase::kUnsynced) {
      discard.on_saved = shared_.discards.record_unsynced_close(discard.inode_id, node_state.last_name.parent,
                                                                file->get_state(), close_time);
    } else if (needs_fsync) {  // No close has reported the failure.
      shared_.discards.record_discard(discard.inode_id, close_time);
    }
    process_by_thread_.clear();
    // First, so that a read which finds the changes gone also finds its handle revoked.
    for (FileHandle* handle : affected_handles) handle->mark_revoked();
    shared_.drafts.save_draft(std::move(discard), file->discard_changes());
    inodes_.get_locks().clear_released_lock_key(*node_);
    node_->mark_kernel_size_unknown();
    for (FileHandle* handle : affected_handles) {
      handle->mark_inactive();
      writers_.remove_handle(*handle);
      inodes_.remove_reference(*node_);
    }
  }
  services_.kernel_cache.invalidate_pages(*node_, kWholeFile);
}

Status FlushController::settle_failed_changes(std::optional<ThreadId> opener_id, const CallContext& context) {
  record_ring_deaths();
  wait_for_last_release();
  const ProcessId process_id =
      opener_id && has_failed_changes() ? services_.processes.get_process_status(*opener_id).id : kUnknownProcess;
  {
    MutexLock lock(mutex_);
    if (process_id != kUnknownProcess && writers_.has_active_writer(process_id)) return {};
    request_discard();
    while (deaths_.has_unclassified_death() || state_.get_phase() == ClosePhase::kAbandoned ||
           (is_discard_requested_ && !state_.is_flushing())) {
      if (context.is_expired()) return make_failed_writer_error();
      state_changed_.wait_until(mutex_, make_deadline(kStopPollInterval));
      if (state_.get_phase() == ClosePhase::kAbandoned) request_discard();
    }
  }
  // A task's reference keeps the file at its old base, which an open must not get.
  if (!tasks_.wait_for_resolutions(context) && opener_id) return make_failed_writer_error();
  return {};
}

void FlushController::request_discard() {
  if (state_.get_phase() == ClosePhase::kNormal || std::exchange(is_discard_requested_, true)) return;
  if (writers_.get_handle_count() > 0) start_resolution();
}

Status FlushController::check_abandoned_changes(const Caller& caller) {
  record_ring_deaths();
  MutexLock lock(mutex_);
  TRY(wait_for_classification(caller.stop_token));
  if (state_.get_phase() != ClosePhase::kAbandoned) return {};
  for (FileHandle* handle : writers_.list_handles()) {
    if (writers_.has_unclosed_process(*handle)) return make_failed_writer_error();
  }
  return {};
}

bool FlushController::has_failed_changes() {
  MutexLock lock(mutex_);
  return has_failure();
}

}  // namespace sparsefs::vfs
