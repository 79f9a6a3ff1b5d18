#include "vfs/flush/file_committer.h"

#include "metadata/edit/edit_names.h"
#include "vfs/flush/crashed_writes.h"
#include "vfs/io_error.h"

namespace sparsefs::vfs {
namespace {

Status make_unknown_closer_error(const Caller& caller) {
  return make_error(ErrorCode::kIo,
                    "/proc does not show whether thread {} closes the file or was killed, so it counts as killed",
                    caller.thread_id);
}

}  // namespace

FileCommitter::FileCommitter(const Environment& environment, InodeTable& inodes)
    : processes_(environment.services.processes), shared_{environment, inodes} {}

void FileCommitter::report_crashed_writes() { mark_crashed_writes(shared_); }

Status FileCommitter::discard_failed_changes(KernelInode& node, std::optional<ThreadId> opener_id,
                                             const CallContext& context) {
  const auto controller = find_controller(node);
  return controller ? controller->discard_failed_changes(opener_id, context) : Status{};
}

Status FileCommitter::check_abandoned_changes(KernelInode& node, const Caller& caller) {
  const auto controller = find_controller(node);
  return controller ? controller->check_abandoned_changes(caller) : Status{};
}

Status FileCommitter::detect_unsynced_close(KernelInode& node, FirstSaveAction action) {
  const auto controller = find_controller(node);
  return controller ? controller->get_inspector().detect_unsynced_close(action) : Status{};
}

// The last RELEASE may be on its way. The timeout is short, because a flush that delays the discard may need the
// caller's inode lock.
Status FileCommitter::prepare_publication(KernelInode& node, FirstSaveAction action, const Caller& caller) {
  const Environment& environment = shared_.environment;
  if (const auto controller = find_controller(node)) controller->remove_key_of_refused_change(caller);
  TRY(check_abandoned_changes(node, caller));
  TRY(detect_unsynced_close(node, action));
  const CallContext context = environment.contexts.make_caller_context(caller.stop_token);
  return discard_failed_changes(node, std::nullopt, context.with_timeout(environment.options.resolution_timeout));
}

void FileCommitter::wait_for_unsynced_discard(KernelInode& node) {
  if (const auto controller = find_controller(node)) controller->wait_for_unsynced_discard();
}

bool FileCommitter::has_failed_changes(KernelInode& node) {
  const auto controller = find_controller(node);
  return controller && controller->has_failed_changes();
}

bool FileCommitter::may_need_discard(KernelInode& node) {
  const auto controller = find_controller(node);
  if (!controller) return false;
  return node.get_commit_policy() == metadata::CommitPolicy::kFsync ||
         !controller->get_inspector().wait_for_dying_writers(/*includes_logs=*/false, {Deadline()}) ||
         controller->has_failed_changes();
}

bool FileCommitter::has_written(FileHandle& handle) {
  return handle.get_flush_controller().query_handle(handle, [](const FlushState& state, HandleId handle_id) {
    return state.has_handle(handle_id) && state.writers.handles.at(handle_id).change_flush != 0;
  });
}

Status FileCommitter::wait_until_draft_is_saved(InodeId inode_id, const CallContext& context) {
  return shared_.drafts.wait_until_saved(inode_id, context);
}

bool FileCommitter::is_publishing_first_save(KernelInode& node) {
  const auto controller = find_controller(node);
  return controller && controller->get_executor().query_observed_state([](const FlushState& state) {
    return state.file.is_publication_due && state.writers.handles.empty() && state.close.is_flushing();
  });
}

void FileCommitter::record_truncation_to_zero(KernelInode& node, const Caller& caller) {
  shared_.discards.remove_entry(shared_.inodes.get_inode(node).id);
  if (const auto controller = find_controller(node)) controller->get_executor().marker.remove_first_save(caller);
}

void FileCommitter::write_back_unlocked_stores(FileHandle& handle, const Caller& caller) {
  const auto may_be_mapped = [&](const FileHandle& other) { return &other != &handle && other.is_mappable(); };
  if (handle.get_node()->get_handles().has_handle(may_be_mapped)) {
    handle.get_flush_controller().write_back_pages(caller.stop_token);
  }
}

bool FileCommitter::has_only_foreign_edit(FileHandle& handle, const Caller& caller) {
  if (!handle.check_usable() || !handle.get_file()->get_state().is_dirty || has_failed_changes(handle)) return false;
  const ProcessIdentity process{processes_.get_process_status(caller.thread_id).id};
  // No request shows the stores to an inherited mapping of cached pages.
  return handle.get_flush_controller().has_only_foreign_edit(handle, process) &&
         !processes_.has_writable_mapping(process.id, shared_.inodes.get_inode(*handle.get_node()).id).value_or(false);
}

metadata::CommitPolicy FileCommitter::get_commit_policy_for_open(KernelInode& node) {
  const auto controller = find_controller(node);
  const InodeState state = shared_.inodes.get_state(node);
  if (controller && controller->count_writable_handles() > 0 && !is_journal_name(state.last_name.name)) {
    return node.get_commit_policy();
  }
  return state.inode.policy.commit.value_or(metadata::CommitPolicy::kClose);
}

void FileCommitter::record_other_descriptors(FileHandle& handle) {
  FlushController& controller = handle.get_flush_controller();
  // A discard usually gives the file another kernel inode.
  const auto has_revoked_handle_of_file = [&](const auto& other) {
    return other->get_executor().handles.count_revoked_handles() > 0 &&
           shared_.inodes.get_inode(*other->get_node()).id == shared_.inodes.get_inode(*handle.get_node()).id;
  };
  if (controller.count_writable_handles() > 1 ||
      (shared_.revoked_handle_count > 0 && std::ranges::any_of(list_controllers(), has_revoked_handle_of_file))) {
    controller.get_inspector().record_other_descriptors(handle);
  }
}

void FileCommitter::add_handle(const FileHandlePointer& handle) {
  const KernelInodePointer& node = handle->get_node();
  {
    MutexLock lock(mutex_);
    if (controllers_.size() > cleanup_threshold_) {
      std::erase_if(controllers_, [](const auto& entry) { return entry.second.expired(); });
      cleanup_threshold_ = 2 * controllers_.size();
    }
    std::shared_ptr<FlushController> controller = controllers_[node->get_id()].lock();
    if (!controller) controllers_[node->get_id()] = controller = std::make_shared<FlushController>(shared_, node);
    handle->set_flush_controller(std::move(controller));
  }
  handle->get_flush_controller().add_handle(handle);
  // Nobody waits for the rows of a working copy, and a commit in the middle of a chunk prevents its reuse.
  if (node->get_commit_policy() == metadata::CommitPolicy::kAlways &&
      !metadata::is_working_copy(shared_.inodes.get_inode(*node))) {
    periodic_commits_.add_file(handle->get_flush_controller().shared_from_this(),
                               (handle->get_open_flags() & O_EXCL) != 0);
  }
}

void FileCommitter::release_handle(FileHandle& handle) { handle.get_flush_controller().release_handle(handle); }

FileHandlePointer FileCommitter::find_opened_handle(KernelInode& node, ThreadId thread_id) {
  const auto controller = find_controller(node);
  return controller ? controller->get_executor().handles.find_opened_handle(thread_id) : nullptr;
}

std::vector<FileHandlePointer> FileCommitter::list_handles(KernelInode& node) {
  const auto controller = find_controller(node);
  return controller ? controller->get_executor().handles.list_handles() : std::vector<FileHandlePointer>();
}

void FileCommitter::exempt_from_flush(FileHandle& handle) { handle.get_flush_controller().exempt_from_flush(handle); }

Status FileCommitter::sync_file(FileHandle& handle, const Caller& caller) {
  FlushController& controller = handle.get_flush_controller();
  const bool is_retired = handle.has_retired_generation();
  if (is_retired) {
    controller.write_back_pages(caller.stop_token);
  } else if (TornWriteDetector::take_torn_synchronous_write(handle, caller)) {
    controller.record_killed_thread(handle, {processes_.get_process_status(caller.thread_id).id},
                                    processes_.get_current_time());
    return make_error(ErrorCode::kIo, "a synchronous write() ended before its last byte");
  }
  return controller.flush_file(&handle, caller, is_retired ? CutMode::kUseBarrier : CutMode::kInodeIsLocked,
                               metadata::CommitKind::kSync);
}

Status FileCommitter::sync_and_close(FileHandle& handle, const Caller& caller) {
  return handle.get_flush_controller().sync_and_close(handle, caller);
}

Status FileCommitter::flush_file(FileHandle& handle, const Caller& caller) {
  handle.get_flush_controller().write_back_pages(caller.stop_token);
  return handle.get_flush_controller().flush_file(&handle, caller, CutMode::kUseBarrier, metadata::CommitKind::kClose);
}

Status FileCommitter::flush_node(KernelInode& node, const Caller& caller) {
  const auto controller = find_controller(node);
  if (!controller || !shared_.inodes.try_add_reference(node)) return {};
  controller->write_back_pages(caller.stop_token);
  Status status = controller->flush_file(nullptr, caller, CutMode::kUseBarrier, metadata::CommitKind::kClose);
  shared_.inodes.remove_reference(node);
  return status;
}

std::vector<KernelInodePointer> FileCommitter::list_writable_nodes(InodeId id) {
  std::vector<KernelInodePointer> nodes;
  for (const auto& controller : list_controllers()) {
    if (controller->count_writable_handles() > 0 && shared_.inodes.get_inode(*controller->get_node()).id == id) {
      nodes.push_back(controller->get_node());
    }
  }
  return nodes;
}

Status FileCommitter::flush_for_rename(KernelInode& node, const Caller& caller) {
  const auto controller = find_controller(node);
  if (!controller || !shared_.inodes.try_add_reference(node)) return {};
  const auto is_writable = [](const FileHandle& handle) { return is_open_for_writing(handle.get_open_flags()); };
  // Not write_back_pages(): the barrier helper looks the file up in the root directory, which a rename may have locked.
  Status status;
  if (node.get_handles().has_handle(is_writable) && node.get_page_cache().may_have_cached_pages()) {
    KernelCache& kernel_cache = shared_.environment.services.kernel_cache;
    kernel_cache.invalidate_pages(node, kWholeFile);
    status = kernel_cache.wait_for_writebacks(node, {Deadline::max(), Priority::kCommit, caller.stop_token});
  }
  if (status) status = controller->flush_file(nullptr, caller, CutMode::kInodeIsLocked, metadata::CommitKind::kClose);
  shared_.inodes.remove_reference(node);
  return status;
}

Status FileCommitter::close_descriptor(FileHandle& handle, const Caller& caller, CloserStatus& closer_status) {
  const Status stop_status = is_open_for_writing(handle.get_open_flags()) ? check_not_stopped() : Status();
  const Status status = run_close(handle, caller, closer_status);
  handle.mark_inactive();
  return status ? stop_status : status;
}

// Each handle's own FLUSH follows, and is then like that of a duplicate.
void FileCommitter::close_remaining_files(const Caller& caller, CloserStatus& closer_status) {
  for (const auto& controller : list_controllers()) {
    const ProcessId process_id = closer_status.get_process_status().id;
    if (const auto mapped_handle = controller->reference_held_handle(process_id, /*includes_unseen_stores=*/true)) {
      if (mapped_handle->is_mappable()) controller->write_back_pages({});
      shared_.inodes.remove_reference(*controller->get_node());
    }
    const FileHandlePointer handle = controller->reference_held_handle(process_id, /*includes_unseen_stores=*/false);
    if (!handle) continue;
    std::ignore = run_close(*handle, caller, closer_status);  // An exit sees no error.
    shared_.inodes.remove_reference(*handle->get_node());
  }
}

Status FileCommitter::run_close(FileHandle& handle, const Caller& caller, CloserStatus& closer_status) {
  FlushController& controller = handle.get_flush_controller();
  const bool is_tracked = controller.query_handle(handle, std::mem_fn(&FlushState::has_handle));
  if (is_open_for_writing(handle.get_open_flags()) &&
      (!is_tracked || shared_.inodes.is_superseded(*handle.get_node()))) {
    for (const KernelInodePointer& node : list_writable_nodes(shared_.inodes.get_inode(*handle.get_node()).id)) {
      const auto other = is_tracked && node == handle.get_node() ? nullptr : find_controller(*node);
      if (other) {
        other->get_executor().lock_and_send_event(events::OtherDescriptorClosed{closer_status.get_process_status().id});
      }
    }
  }
  if (!is_tracked) return handle.check_usable();
  const ProcessStatus status = closer_status.get_process_status();
  ClosingProcess closer{
      .process = {status.id, caller.lock_owner}, .phase = status.phase, .signal_number = status.signal_number};
  const bool needs_fsync = handle.get_node()->get_commit_policy() == metadata::CommitPolicy::kFsync;
  if (status.phase != ProcessPhase::kRunning || needs_fsync) closer.end_time = processes_.get_current_time();
  if (torn_writes_.take_torn_write(*handle.get_node(), caller)) {
    controller.record_killed_thread(handle, closer.process, processes_.get_current_time());
  }
  if (status.phase != ProcessPhase::kKilled) controller.remove_key_of_refused_change(caller);
  const CloseFacts facts = controller.begin_close(handle, closer, caller);
  // An unknown closer matches every opener, so its death counts only if it has written, or was the last holder.
  if (closer_status.is_death_assumed() && facts.role == ProcessRole::kOpener) {
    TRY(controller.close_without_flush(handle, closer, CloseAction::kIgnore));
    return facts.is_dirty ? make_unknown_closer_error(caller) : Status();
  }
  const CloseAction action = choose_close_action(facts, [&] { return has_duplicate(handle, closer, caller); });
  if (action != CloseAction::kCommit) {
    // The changes that a synced writer finds are another process's, whose commit may overtake the announcement.
    const bool may_own_changes = facts.handle_has_changes || facts.handle_may_have_stores ||
                                 controller.get_executor().query_state([&](const FlushState& state) {
                                   return has_active_writer(state, closer.process.id);
                                 });
    const bool leaves_writes =
        needs_fsync && may_own_changes &&
        (facts.role == ProcessRole::kWriter || (facts.role == ProcessRole::kOpener && facts.handle_may_have_stores));
    Status announcement = leaves_writes ? controller.save_unsynced_close(handle, closer, caller) : Status();
    TRY(controller.close_without_flush(handle, closer, action));
    if (closer_status.is_death_assumed() && action == CloseAction::kRecordDeath)
      return make_unknown_closer_error(caller);
    return announcement;
  }
  Status result = controller.commit_close(handle, closer, caller, CutMode::kUseBarrier);
  if (result) return {};
  // A process that was killed during its close will flush no duplicate.
  const bool may_flush_again = closer.process.id != kUnknownProcess && !caller.stop_token.stop_requested();
  controller.discard_after_failed_close(handle, closer.process, caller,
                                        may_flush_again && has_own_duplicate(handle, closer, caller));
  return result;
}

// /proc shows the file of a descriptor but not its handle, so the closer's other handles are subtracted.
bool FileCommitter::has_own_duplicate(FileHandle& handle, const ClosingProcess& closer, const Caller& caller) {
  if (closer.phase != ProcessPhase::kRunning) return false;
  const auto descriptor_count =
      processes_.count_writable_descriptors(caller.thread_id, shared_.inodes.get_inode(*handle.get_node()).id);
  return !descriptor_count ||
         handle.get_flush_controller().query_handle(handle, [&](const FlushState& state, HandleId handle_id) {
           return *descriptor_count > count_other_open_handles(state, handle_id, closer.process);
         });
}

bool FileCommitter::has_duplicate(FileHandle& handle, const ClosingProcess& closer, const Caller& caller) {
  if (has_own_duplicate(handle, closer, caller)) return true;
  return handle.get_flush_controller().count_writable_handles() == 1 &&
         processes_.has_inheriting_descendant(closer.process.id, shared_.inodes.get_inode(*handle.get_node()).id);
}

std::function<bool()> FileCommitter::watch_changes(KernelInode& node) {
  const auto controller = find_controller(node);
  if (!controller) return [] { return false; };
  const FlushNumber change_flush =
      controller->get_executor().query_state([](const FlushState& state) { return state.writers.change_flush; });
  return [controller, change_flush] {
    return controller->get_executor().query_state(
        [&](const FlushState& state) { return state.is_pending(change_flush); });
  };
}

void FileCommitter::run_after_pending_tasks(KernelInode& node, std::function<void()> callback) {
  const auto controller = find_controller(node);
  controller ? controller->get_executor().tasks.run_when_idle(std::move(callback)) : callback();
}

void FileCommitter::run_after_all_tasks(SteadyClock::time_point min_start_time, std::function<void()> callback) {
  auto controllers = list_controllers();
  std::erase_if(controllers, [&](const auto& controller) {
    return controller->get_executor().tasks.get_last_start_time() < min_start_time;
  });
  const auto count_down = [remaining_count = std::make_shared<std::atomic<size_t>>(controllers.size() + 1),
                           callback = std::make_shared<std::function<void()>>(std::move(callback))] {
    if (--*remaining_count == 0) (*callback)();
  };
  for (const auto& controller : controllers) controller->get_executor().tasks.run_when_idle(count_down);
  count_down();
}

void FileCommitter::stop_files(bool is_connected) {
  shared_.is_stopped = true;
  for (const auto& controller : list_controllers()) controller->stop_file(is_connected);
}

bool FileCommitter::is_idle() {
  const auto has_no_task = [](const auto& controller) { return controller->get_executor().tasks.is_idle(); };
  return periodic_commits_.is_idle() && std::ranges::all_of(list_controllers(), has_no_task) &&
         shared_.drafts.is_idle();
}

void FileCommitter::wait_until_idle(Deadline deadline) {
  for (const auto& controller : list_controllers()) controller->wait_until_idle(deadline);
  shared_.drafts.wait_until_idle(deadline);
  shared_.discards.store_closer_results();
}

std::vector<std::shared_ptr<FlushController>> FileCommitter::list_controllers() {
  std::vector<std::shared_ptr<FlushController>> controllers;
  MutexLock lock(mutex_);
  for (const auto& [id, weak_controller] : controllers_) {
    if (auto controller = weak_controller.lock()) controllers.push_back(std::move(controller));
  }
  return controllers;
}

std::shared_ptr<FlushController> FileCommitter::find_controller(KernelInode& node) {
  MutexLock lock(mutex_);
  const auto found = controllers_.find(node.get_id());
  return found == controllers_.end() ? nullptr : found->second.lock();
}

}  // namespace sparsefs::vfs
