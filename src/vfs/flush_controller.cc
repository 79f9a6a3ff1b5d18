#include "vfs/flush_controller.h"

#include <spdlog/spdlog.h>

#include "base/stop_token_union.h"
#include "vfs/holder_inspection.h"
#include "vfs/io_error.h"

namespace sparsefs::vfs {
namespace {

std::unexpected<Error> make_stopped_error() { return make_error(ErrorCode::kIo, "the mount is shutting down"); }

std::unexpected<Error> make_writeback_error() {
  return make_error(ErrorCode::kIo, "stores to a mapping of the file were lost in a failed page writeback");
}

std::unexpected<Error> make_failed_writer_error() {
  return make_error(ErrorCode::kIo, "the file has unsynced changes of a writer that was killed or whose close failed");
}

std::string_view describe_failure(ClosePhase phase) {
  if (phase == ClosePhase::kWriterDied) return "its writer was killed, or the mount is stopping";
  return phase == ClosePhase::kCloseFailed ? "its last close failed" : "a page writeback failed";
}

}  // namespace

FlushController::FlushController(Shared& shared, KernelInodePointer node)
    : shared_(shared),
      options_(shared.environment.options),
      services_(shared.environment.services),
      inodes_(shared.inodes),
      node_(std::move(node)),
      writers_(state_, options_.max_tracked_process_count) {}

void FlushController::add_handle(const FileHandlePointer& handle) {
  const bool is_writable = is_open_for_writing(handle->get_open_flags());
  const ProcessIdentity opener = is_writable ? identify_process(handle->get_opener()) : ProcessIdentity{};
  MutexLock lock(mutex_);
  handles_.push_back(handle);
  if (is_writable) writers_.add_handle(*handle, opener);
  handle->mark_active();
}

void FlushController::release_handle(FileHandle& handle) {
  handle.mark_inactive();
  {
    MutexLock lock(mutex_);
    std::erase_if(handles_, [&](const auto& other) { return other.expired() || other.lock().get() == &handle; });
    if (!handle.check_usable()) return;
    if (writers_.has_handle(handle)) release_writable_handle(handle);
  }
  inodes_.remove_reference(*node_);
}

// What is still dirty here was left by no close: stores to a mapping that outlived its descriptor, or a deferred close.
void FlushController::release_writable_handle(FileHandle& handle) {
  const bool is_last = writers_.get_handle_count() == 1;
  const bool owns_changes = writers_.has_pending_change(handle) && !writers_.has_pending_change_on_other_handle(handle);
  if (writers_.has_killed_command(handle)) state_.record_failure(ClosePhase::kWriterDied);
  // The kernel fails one close after a failed writeback by itself, and sends no FLUSH for it.
  if (may_miss_close_ && owns_changes && writers_.has_unclosed_process(handle))
    state_.record_failure(ClosePhase::kCloseFailed);
  const bool is_flush_of_living_writer = state_.get_phase() == ClosePhase::kWriterDied &&
                                         writers_.has_surviving_mapping(handle) && writers_.has_pending_writeback();
  writers_.remove_handle(handle);
  const auto file = handle.get_file();
  if (is_flush_of_living_writer) {
    start_commit(is_last ? file->take_cut() : file->try_take_cut(kUnknownThread));
  } else if (state_.get_phase() != ClosePhase::kNormal) {
    start_resolution();
  } else if (is_last && file->get_state().is_dirty) {
    start_commit(file->take_cut());
  } else if (owns_changes) {
    if (auto cut = file->try_take_cut(kUnknownThread)) start_commit(std::move(cut));
  }
}

FileHandlePointer FlushController::find_opened_handle(ThreadId thread_id) {
  FileHandlePointer newest;
  MutexLock lock(mutex_);
  for (const auto& weak_handle : handles_) {
    FileHandlePointer handle = weak_handle.lock();
    if (!handle || handle->get_opener().thread_id != thread_id || !handle->check_usable()) continue;
    // Among the handles of all unknown threads, a writable one is the more likely.
    if (thread_id == kUnknownThread && newest && writers_.has_handle(*newest) && !writers_.has_handle(*handle))
      continue;
    newest = std::move(handle);
  }
  return newest;
}

void FlushController::exempt_from_flush(FileHandle& handle) {
  MutexLock lock(mutex_);
  if (!writers_.has_handle(handle) || writers_.has_pending_change(handle)) return;
  release_writable_handle(handle);
}

Status FlushController::begin_change(FileHandle& handle, const Caller& caller, ChangeKind kind) {
  for (std::optional<ProcessId> process_id;; process_id = identify_process(caller).id) {
    MutexLock lock(mutex_);
    TRY(handle.check_usable());
    if (is_stopped_) return make_stopped_error();
    if (process_id && process_by_thread_.size() >= options_.max_tracked_process_count) process_by_thread_.clear();
    if (process_id) process_by_thread_[caller.thread_id] = *process_id;
    const auto found = process_by_thread_.find(caller.thread_id);
    if (found == process_by_thread_.end()) continue;
    const ProcessIdentity process{found->second, caller.lock_owner};
    // A read-only handle gets here through O_TRUNC.
    if (!writers_.has_handle(handle)) writers_.add_handle(handle, process);
    writers_.record_change(handle, process, kind);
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
  writers_.record_writeback(handle);
  ++running_change_count_;
  return RunningChange([this, &handle] {
    MutexLock end_lock(mutex_);
    writers_.record_writeback(handle);  // A flush that began meanwhile may have taken its cut before the stores.
    end_running_change();
  });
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

Status FlushController::flush_file(FileHandle& handle, const Caller& caller, CutMode mode) {
  FlushEpoch epoch = 0;
  {
    MutexLock lock(mutex_);
    epoch = TRY(begin_flush(handle));
  }
  Status status = commit_changes(*handle.get_file(), caller, mode);
  MutexLock lock(mutex_);
  end_flush(epoch, status);
  return status;
}

Status FlushController::flush_for_rename(const Caller& caller) {
  if (!inodes_.try_add_reference(*node_)) return {};
  wait_for_pending_resolution();
  Status status = flush_without_handle(caller);
  inodes_.remove_reference(*node_);
  return status;
}

Status FlushController::flush_without_handle(const Caller& caller) {
  bool has_writable_handle = false;
  {
    MutexLock lock(mutex_);
    has_writable_handle = writers_.get_handle_count() > 0;
  }
  // Not write_back_pages(): the barrier helper looks the file up in the root directory, which a rename may have locked.
  if (has_writable_handle && node_->get_page_cache().may_have_cached_pages()) {
    services_.kernel_cache.invalidate_pages(node_->get_id(), kWholeFile);
  }
  const auto file = inodes_.get_file(*node_);
  FlushEpoch epoch = 0;
  {
    MutexLock lock(mutex_);
    epoch = TRY(begin_flush(*file));
  }
  Status status = commit_changes(*file, caller, CutMode::kInodeIsLocked);
  MutexLock lock(mutex_);
  end_flush(epoch, status);
  return status;
}

Status FlushController::sync_and_close(FileHandle& handle, const Caller& caller) {
  return commit_close(handle, {.process = identify_process(caller), .caller = caller}, CutMode::kInodeIsLocked);
}

Status FlushController::close_descriptor(FileHandle& handle, const Caller& caller) {
  {
    MutexLock lock(mutex_);
    TRY(handle.check_usable());
    if (!writers_.has_handle(handle)) return {};
  }
  const ProcessStatus status = services_.processes.get_process_status(caller.thread_id);
  Closer closer{{status.id, caller.lock_owner}, status.phase, caller};
  // The other threads of a normal exit are ended by SIGKILL, which must not cancel its flush.
  if (status.phase == ProcessPhase::kExiting) closer.caller.stop_token = {};
  const CloseAction action = choose_close_action(handle, closer);
  if (action == CloseAction::kCommitAfterResolution) TRY(check_opener_may_commit(handle, closer));
  if (action == CloseAction::kCommit || action == CloseAction::kCommitAfterResolution) {
    return commit_close(handle, closer, CutMode::kUseBarrier);
  }
  return close_without_flush(handle, closer, action);
}

// The handle's own FLUSH follows, and is then like that of a duplicate.
void FlushController::close_held_handle(ProcessId process_id, const Caller& caller) {
  FileHandlePointer handle;
  {
    MutexLock lock(mutex_);
    const FileHandle* held_handle = writers_.find_held_handle(process_id);
    for (const auto& weak_handle : handles_) {
      if (FileHandlePointer other = weak_handle.lock(); other.get() == held_handle) handle = std::move(other);
    }
    if (!handle) return;
    inodes_.copy_reference(*node_);
  }
  if ((handle->get_open_flags() & O_ACCMODE) == O_RDWR) write_back_pages();
  std::ignore = close_descriptor(*handle, caller);  // An exit sees no error.
  inodes_.remove_reference(*node_);
}

FlushController::CloseAction FlushController::choose_close_action(FileHandle& handle, const Closer& closer) {
  ProcessRole role = ProcessRole::kInheritor;
  ClosePhase phase = ClosePhase::kNormal;
  bool has_killed_command = false;
  {
    MutexLock lock(mutex_);
    if (!writers_.has_handle(handle)) return CloseAction::kIgnore;
    role = writers_.get_role(closer.process);
    phase = state_.get_phase();
    has_killed_command = writers_.has_killed_command(handle);
  }
  const overlay::FileState file = handle.get_file()->get_state();
  if (phase != ClosePhase::kWritebackFailed && (!file.is_dirty || file.is_unlinked)) return CloseAction::kIgnore;
  if (role == ProcessRole::kInheritor && (phase != ClosePhase::kNormal || is_held_by_participant()))
    return CloseAction::kIgnore;
  if (closer.phase == ProcessPhase::kKilled) {
    const bool recovers_by_itself = shared_.process_registry.has_taken_range_lock(closer.process.id);
    return recovers_by_itself && phase != ClosePhase::kWritebackFailed ? CloseAction::kCommitInBackground
                                                                       : CloseAction::kRecordDeath;
  }
  if (phase == ClosePhase::kNormal && file.size == 0 && file.overwrites_committed_bytes) {
    if (has_duplicate(handle, closer)) return CloseAction::kDefer;
    if (has_killed_command) return CloseAction::kRecordDeath;
  }
  return phase == ClosePhase::kNormal || role == ProcessRole::kWriter ? CloseAction::kCommit
                                                                      : CloseAction::kCommitAfterResolution;
}

bool FlushController::is_held_by_participant() {
  Participants participants;
  {
    MutexLock lock(mutex_);
    participants = writers_.list_participants();
    if (writers_.has_pending_writeback() && !participants.empty()) return true;  // Possibly by a mapping alone.
  }
  return has_descriptor_holder(services_.processes, participants, inodes_.get_inode(*node_).id);
}

// /proc shows the file of a descriptor but not its handle, so the closer's other handles are subtracted.
bool FlushController::has_duplicate(FileHandle& handle, const Closer& closer) {
  size_t other_handle_count = 0;
  bool is_only_handle = false;
  {
    MutexLock lock(mutex_);
    other_handle_count = writers_.count_other_open_handles(handle, closer.process);
    is_only_handle = writers_.get_handle_count() == 1;
  }
  const InodeId inode_id = inodes_.get_inode(*node_).id;
  if (closer.phase == ProcessPhase::kRunning) {
    const auto descriptor_count = services_.processes.count_writable_descriptors(closer.process.id, inode_id);
    if (!descriptor_count || *descriptor_count > other_handle_count) return true;
  }
  return is_only_handle && services_.processes.has_inheriting_descendant(closer.process.id, inode_id);
}

Status FlushController::close_without_flush(FileHandle& handle, const Closer& closer, CloseAction action) {
  MutexLock lock(mutex_);
  TRY(handle.check_usable());
  if (!writers_.has_handle(handle)) return {};
  if (action == CloseAction::kDefer) writers_.record_deferred_close(handle);
  if (action == CloseAction::kIgnore && closer.phase == ProcessPhase::kKilled) writers_.record_killed_inheritor(handle);
  if (action == CloseAction::kCommitInBackground)
    start_commit(handle.get_file()->try_take_cut(closer.caller.thread_id));
  if (action == CloseAction::kRecordDeath) record_failure(handle, closer, ClosePhase::kWriterDied);
  record_close(handle, closer);
  if (action == CloseAction::kIgnore || action == CloseAction::kDefer) return {};
  // Whoever waits for this process should find the outcome, but an outage must not keep a killed process alive.
  wait_for_tasks(shared_.process_registry.get_exit_deadline(closer.process.id));
  if (closer.phase == ProcessPhase::kKilled) return {};
  return make_failed_writer_error();
}

// A process that has not written must not publish what a failed writer left, unless a living writer keeps it.
Status FlushController::check_opener_may_commit(FileHandle& handle, const Closer& closer) {
  MutexLock lock(mutex_);
  const bool is_resolved = wait_for_resolution(make_deadline(options_.resolution_timeout));
  TRY(handle.check_usable());
  if (state_.get_phase() == ClosePhase::kNormal || writers_.get_role(closer.process) == ProcessRole::kWriter) return {};
  if (is_resolved && !state_.is_flushing() && !writers_.has_failed_writer(handle)) return {};
  record_close(handle, closer);
  return make_failed_writer_error();
}

Status FlushController::commit_close(FileHandle& handle, const Closer& closer, CutMode mode) {
  Result<FlushEpoch> epoch;
  {
    MutexLock lock(mutex_);
    epoch = begin_flush(handle);
  }
  Status status = epoch ? commit_changes(*handle.get_file(), closer.caller, mode) : std::unexpected(epoch.error());
  MutexLock lock(mutex_);
  if (!writers_.has_handle(handle) || (!epoch && is_stopped_)) {
    if (epoch) end_flush(*epoch, status);
    return status;
  }
  if (!status && !closer.caller.stop_token.stop_requested()) {
    record_failure(handle, closer, ClosePhase::kCloseFailed);
  } else if (!status && shared_.process_registry.may_have_taken_range_lock(closer.process.id)) {
    start_commit(std::nullopt);
  } else if (!status) {
    record_failure(handle, closer, ClosePhase::kWriterDied);  // It was killed during the close, and sees no error.
  }
  if (epoch) end_flush(*epoch, status);
  record_close(handle, closer);
  if (!status) wait_for_resolution(make_deadline(options_.resolution_timeout));
  return status;
}

void FlushController::record_close(FileHandle& handle, const Closer& closer) {
  writers_.record_close(handle, closer.process, closer.phase != ProcessPhase::kRunning);
  process_by_thread_.clear();
  start_resolution();
}

void FlushController::record_failure(FileHandle& handle, const Closer& closer, ClosePhase phase) {
  writers_.record_failed_writer(handle, closer.process,
                                phase == ClosePhase::kWriterDied || closer.phase != ProcessPhase::kRunning);
  state_.record_failure(phase);
}

Result<FlushEpoch> FlushController::begin_flush(FileHandle& handle) {
  TRY(handle.check_usable());
  return begin_flush(*handle.get_file());
}

Result<FlushEpoch> FlushController::begin_flush(overlay::OpenFile& file) {
  // The caller may have seen a write fail because of the stop, so its changes are not known to be whole.
  if (is_stopped_ && file.get_state().is_dirty) return make_stopped_error();
  const std::optional<FlushEpoch> epoch = state_.begin_flush();
  if (!epoch) return make_writeback_error();
  return *epoch;
}

void FlushController::end_flush(FlushEpoch epoch, const Status& status) {
  state_.end_flush(epoch, status.has_value());
  start_resolution();
  state_changed_.notify_all();
}

Status FlushController::commit_changes(overlay::OpenFile& file, const Caller& caller, CutMode mode) {
  std::optional<overlay::Cut> cut =
      mode == CutMode::kInodeIsLocked ? file.take_cut() : file.try_take_cut(caller.thread_id);
  return commit_cut(file, std::move(cut), caller.stop_token);
}

Status FlushController::commit_cut(overlay::OpenFile& file, std::optional<overlay::Cut> cut,
                                   const std::stop_token& stop_token) {
  Status status;
  if (!cut) status = run_at_barrier([&] { cut.emplace(file.take_cut()); }, stop_token);
  if (status) {
    MutexLock lock(mutex_);
    // The writeback may have failed between begin_flush() and the cut.
    if (state_.get_phase() == ClosePhase::kWritebackFailed) status = make_writeback_error();
  }
  if (status) status = file.flush(std::move(*cut), stop_token);
  if (!status) spdlog::warn("flush of {} failed: {}", describe_file(), status.error().message);
  return convert_io_result(status);
}

Status FlushController::run_at_barrier(const std::function<void()>& action, const std::stop_token& stop_token) {
  const StopTokenUnion stop_tokens(shared_.environment.contexts.get_stop_token(), stop_token);
  // The barrier may queue behind an FSYNC, which has its own timeout, so it waits for as long as that does.
  return services_.barrier.run_between_writes(node_->get_id(), action,
                                              {Deadline::max(), Priority::kCommit, stop_tokens.get_token()});
}

void FlushController::start_commit(std::optional<overlay::Cut> cut) {
  const std::optional<FlushEpoch> epoch = state_.begin_flush();
  if (!epoch) return;
  start_task([this, epoch, cut = std::move(cut)]() mutable {
    const Status status = commit_cut(*inodes_.get_file(*node_), std::move(cut), {});
    MutexLock lock(mutex_);
    if (!status) state_.record_failure(ClosePhase::kCloseFailed);
    end_flush(*epoch, status);
  });
}

// On another thread, because reading the mappings of a process can wait for its FLUSH.
void FlushController::start_resolution() {
  if (state_.get_phase() == ClosePhase::kNormal || state_.is_flushing()) return;
  ++resolution_count_;
  start_task([this] { resolve_failure(); }, TaskKind::kResolution);
}

void FlushController::resolve_failure() {
  Participants participants;
  {
    MutexLock lock(mutex_);
    if (!is_stopped_) participants = writers_.list_participants();
  }
  const WriterInspection inspection = inspect_writers(services_.processes, participants, inodes_.get_inode(*node_).id);
  const auto file = inodes_.get_file(*node_);
  const std::string description = describe_file();
  std::unique_ptr<overlay::DiscardedChanges> changes;
  {
    MutexLock lock(mutex_);
    is_resolution_postponed_ = running_change_count_ > 0 && !is_stopped_;
    if (is_resolution_postponed_) return;
    for (const ProcessId process_id : inspection.mapping_processes) writers_.record_mapping(process_id);
    const bool has_writer = has_living_writer(writers_.list_participants(), inspection) ||
                            (inspection.may_have_unknown_mapping && writers_.has_pending_writeback());
    const std::vector<FileHandle*> affected_handles = writers_.list_affected_handles();
    const ClosePhase phase = state_.get_phase();
    const Resolution resolution = state_.resolve(file->get_state(), has_writer && !is_stopped_);
    if (resolution == Resolution::kCommit) start_commit(file->take_cut());
    if (resolution != Resolution::kDiscard) return;

    spdlog::warn("the unsynced changes to {} are not committed: {}", description, describe_failure(phase));
    (phase == ClosePhase::kWriterDied ? shared_.killed_writer_counter : shared_.lost_close_counter).Increment();
    changes = file->discard_changes();
    node_->mark_kernel_size_unknown();
    for (FileHandle* handle : affected_handles) {
      handle->mark_revoked();
      handle->mark_inactive();
      writers_.remove_handle(*handle);
      inodes_.remove_reference(*node_);
    }
  }
  if (changes) shared_.drafts.save_draft(std::move(changes), description);
  services_.kernel_cache.invalidate_pages(node_->get_id(), kWholeFile);
}

void FlushController::wait_for_pending_resolution() {
  MutexLock lock(mutex_);
  // The living writer that kept the changes may have been a mapping, whose end sends no request.
  if (writers_.get_handle_count() > 0) start_resolution();
  // The resolution may follow a RELEASE that this open has overtaken.
  const Deadline release_deadline = make_deadline(options_.release_timeout);
  while (state_.get_phase() != ClosePhase::kNormal && state_changed_.wait_until(mutex_, release_deadline)) {
  }
  wait_for_resolution(make_deadline(options_.resolution_timeout));
}

void FlushController::run_when_settled(std::function<void()> callback) {
  {
    MutexLock lock(mutex_);
    if (task_count_ > 0) {
      settled_callbacks_.push_back(std::move(callback));
      return;
    }
  }
  callback();
}

void FlushController::stop_file(bool is_connected) {
  MutexLock lock(mutex_);
  is_stopped_ = writers_.get_handle_count() == 0;
  if (is_stopped_) return;
  start_task([this, is_connected] {
    const ClosePhase phase = may_commit_at_stop() ? ClosePhase::kNormal : ClosePhase::kWriterDied;
    if (is_connected) write_back_pages();
    if (is_connected && run_at_barrier([&] { record_stop(phase); }, {})) return;
    // An abort may have cut a write() short, unless every handle had been closed.
    record_stop(node_->has_active_handles() ? ClosePhase::kCloseFailed : phase);
  });
}

void FlushController::wait_until_idle(Deadline deadline) {
  MutexLock lock(mutex_);
  while ((task_count_ > 0 || state_.is_flushing()) && state_changed_.wait_until(mutex_, deadline)) {
  }
}

// True for a writer that recovers by itself, and for stores whose mapping is gone: an unmount drops their RELEASE.
bool FlushController::may_commit_at_stop() {
  Participants participants;
  bool has_stores = false;
  {
    MutexLock lock(mutex_);
    participants = writers_.list_participants();
    has_stores = writers_.has_pending_writeback();
  }
  const auto recovers_by_itself = [&](const WriterTable::Participant& participant) {
    return shared_.process_registry.has_taken_range_lock(participant.process.id);
  };
  if (std::ranges::any_of(participants, recovers_by_itself)) return true;
  const InodeId inode_id = inodes_.get_inode(*node_).id;
  if (!has_stores || has_descriptor_holder(services_.processes, participants, inode_id)) return false;
  const WriterInspection inspection = inspect_writers(services_.processes, participants, inode_id);
  return inspection.mapping_processes.empty() && !inspection.may_have_unknown_mapping;
}

void FlushController::record_stop(ClosePhase phase) {
  MutexLock lock(mutex_);
  is_stopped_ = true;
  if (phase != ClosePhase::kNormal) state_.record_failure(phase);
  if (state_.get_phase() == ClosePhase::kNormal) start_commit(inodes_.get_file(*node_)->take_cut());
  start_resolution();
}

void FlushController::write_back_pages(const std::stop_token& stop_token) {
  if (!node_->get_page_cache().may_have_cached_pages()) return;
  const StopTokenUnion stop_tokens(shared_.environment.contexts.get_stop_token(), stop_token);
  const CallContext context{Deadline::max(), Priority::kCommit, stop_tokens.get_token()};
  if (!services_.barrier.write_back_pages(node_->get_id(), context) && !context.is_expired()) {
    services_.kernel_cache.invalidate_pages(node_->get_id(), kWholeFile);
  }
}

void FlushController::start_task(std::move_only_function<void()> task, TaskKind kind) {
  inodes_.copy_reference(*node_);
  ++task_count_;
  shared_.pool.submit([this, self = shared_from_this(), task = std::move(task), kind]() mutable {
    std::exchange(task, nullptr)();
    inodes_.remove_reference(*node_);
    std::vector<std::function<void()>> callbacks;
    {
      MutexLock lock(mutex_);
      if (kind == TaskKind::kResolution) --resolution_count_;
      if (--task_count_ == 0) callbacks.swap(settled_callbacks_);
      state_changed_.notify_all();
    }
    for (const auto& callback : callbacks) callback();
  });
}

void FlushController::wait_for_tasks(Deadline deadline) {
  while (task_count_ > 0 && state_changed_.wait_until(mutex_, deadline)) {
  }
}

bool FlushController::wait_for_resolution(Deadline deadline) {
  while (resolution_count_ > 0 && state_changed_.wait_until(mutex_, deadline)) {
  }
  return resolution_count_ == 0;
}

ProcessIdentity FlushController::identify_process(const Caller& caller) {
  return {services_.processes.get_process_status(caller.thread_id).id, caller.lock_owner};
}

std::string FlushController::describe_file() {
  const InodeState state = inodes_.get_state(*node_);
  return fmt::format("{:?} (inode {})", state.last_name.name, state.inode.id);
}

}  // namespace sparsefs::vfs
