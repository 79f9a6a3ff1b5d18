#include "vfs/flush/file_committer.h"

#include "vfs/flush/draft_publisher.h"
#include "vfs/io_error.h"

namespace sparsefs::vfs {

FileCommitter::FileCommitter(const Environment& environment, InodeTable& inodes)
    : processes_(environment.services.processes), shared_{environment, inodes} {}

Status FileCommitter::settle_failed_changes(KernelInode& node, std::optional<ThreadId> opener_id,
                                            const CallContext& context) {
  const auto controller = find_controller(node);
  return controller ? controller->settle_failed_changes(opener_id, context) : Status{};
}

Status FileCommitter::check_abandoned_changes(KernelInode& node, const Caller& caller) {
  const auto controller = find_controller(node);
  return controller ? controller->check_abandoned_changes(caller) : Status{};
}

Status FileCommitter::publish_closed_file(InodeId inode_id, metadata::CommitKind kind, const Caller& caller) {
  if (!shared_.discards.has_unsynced_close(inode_id)) return {};
  const Services& services = shared_.environment.services;
  const CallContext context = shared_.environment.contexts.make_caller_context(caller.stop_token, Priority::kCommit);
  shared_.drafts.wait_until_saved(inode_id, context);
  TRY(metadata::check_context(context, "waiting for a draft"));
  const std::optional<Timestamp> mtime = shared_.discards.find_publishable_draft(inode_id);
  if (!mtime) return {};
  const Status status = publish_newest_draft(services.directory_tree, services.session, inode_id,
                                             {.mtime = *mtime, .kind = kind}, context);
  if (has_error_code(status, ErrorCode::kStale)) return {};  // The caller then gets the error of the discard.
  TRY(convert_io_result(status));
  shared_.discards.remove_entry(inode_id);
  published_counter_.Increment();
  return {};
}

void FileCommitter::write_back_unlocked_stores(FileHandle& handle, const Caller& caller) {
  const auto may_be_mapped = [&](const FileHandle& other) {
    return &other != &handle && other.is_mappable() && other.has_read_pages();
  };
  if (handle.get_node()->get_handles().has_handle(may_be_mapped)) {
    handle.get_flush_controller().write_back_pages(caller.stop_token);
  }
}

bool FileCommitter::has_only_foreign_edit(FileHandle& handle, const Caller& caller) {
  if (!handle.check_usable() || !handle.get_file()->get_state().is_dirty || has_failed_changes(handle)) return false;
  const ProcessIdentity process{processes_.get_process_status(caller.thread_id).id};
  return handle.get_flush_controller().query_writers(
      [&](const WriterTable& writers) { return writers.has_only_foreign_edit(handle, process); });
}

Status FileCommitter::publish_closed_files(InodeId id, const Caller& caller) {
  const Environment& environment = shared_.environment;
  metadata::Namespace& directory_tree = environment.services.directory_tree;
  const auto make_context = [&] { return environment.contexts.make_caller_context(caller.stop_token); };
  SubtreeFilter filter(directory_tree, id);
  for (const KernelInodePointer& node : shared_.inodes.list_open_nodes()) {
    if (node->get_commit_policy() != metadata::CommitPolicy::kFsync || node->has_active_handles()) continue;
    if (!TRY(filter.contains_directory(shared_.inodes.get_state(*node).last_name.parent, make_context()))) continue;
    // The last RELEASE may be on its way.
    TRY(settle_failed_changes(*node, std::nullopt,
                              make_context().with_timeout(environment.options.resolution_timeout)));
  }
  Status status;
  for (const auto& [directory_id, file_ids] : shared_.discards.list_unsynced_closes()) {
    if (!TRY(filter.contains_directory(directory_id, make_context()))) continue;
    for (const InodeId file_id : file_ids) {
      if (has_error_code(directory_tree.get_inode(file_id, make_context()), ErrorCode::kNotFound)) {
        shared_.discards.remove_entry(file_id);
      }
      TRY(publish_closed_file(file_id, metadata::CommitKind::kClose, caller));
      if (Status file_status = take_discard_error(file_id, caller); !file_status) status = std::move(file_status);
    }
  }
  return status;
}

Status FileCommitter::add_handle(const FileHandlePointer& handle) {
  const KernelInodePointer& node = handle->get_node();
  {
    MutexLock lock(mutex_);
    if (is_stopped_ && is_open_for_writing(handle->get_open_flags())) {
      shared_.inodes.remove_reference(*node);
      return make_error(ErrorCode::kReadOnly, "the mount is shutting down");
    }
    if (controllers_.size() > cleanup_threshold_) {
      std::erase_if(controllers_, [](const auto& entry) { return entry.second.expired(); });
      cleanup_threshold_ = 2 * controllers_.size();
    }
    std::shared_ptr<FlushController> controller = controllers_[node->get_id()].lock();
    if (!controller) controllers_[node->get_id()] = controller = std::make_shared<FlushController>(shared_, node);
    handle->set_flush_controller(std::move(controller));
  }
  handle->get_flush_controller().add_handle(handle);
  if (node->get_commit_policy() == metadata::CommitPolicy::kAlways) {
    periodic_commits_.add_file(handle->get_flush_controller().shared_from_this());
  }
  return {};
}

void FileCommitter::release_handle(FileHandle& handle) { handle.get_flush_controller().release_handle(handle); }

FileHandlePointer FileCommitter::find_opened_handle(KernelInode& node, ThreadId thread_id) {
  const auto controller = find_controller(node);
  return controller ? controller->find_opened_handle(thread_id) : nullptr;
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
  if (!handle.get_node()->is_virtual() && handle.check_usable()) {
    TRY(publish_closed_file(shared_.inodes.get_inode(*handle.get_node()).id, metadata::CommitKind::kSync, caller));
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

Status FileCommitter::flush_for_rename(KernelInode& node, const Caller& caller) {
  const auto controller = find_controller(node);
  if (!controller || !shared_.inodes.try_add_reference(node)) return {};
  const auto is_writable = [](const FileHandle& handle) { return is_open_for_writing(handle.get_open_flags()); };
  // Not write_back_pages(): the barrier helper looks the file up in the root directory, which a rename may have locked.
  if (node.get_handles().has_handle(is_writable) && node.get_page_cache().may_have_cached_pages()) {
    shared_.environment.services.kernel_cache.invalidate_pages(node, kWholeFile);
  }
  Status status = controller->flush_file(nullptr, caller, CutMode::kInodeIsLocked, metadata::CommitKind::kClose);
  shared_.inodes.remove_reference(node);
  return status;
}

Status FileCommitter::close_descriptor(FileHandle& handle, const Caller& caller, CloserStatus& closer_status) {
  Status status = run_close(handle, caller, closer_status);
  handle.mark_inactive();
  return status;
}

// Each handle's own FLUSH follows, and is then like that of a duplicate.
void FileCommitter::close_remaining_files(const Caller& caller, CloserStatus& closer_status) {
  for (const auto& controller : list_controllers()) {
    const FileHandlePointer handle = controller->reference_held_handle(closer_status.get_process_status().id);
    if (!handle) continue;
    if ((handle->get_open_flags() & O_ACCMODE) == O_RDWR) controller->write_back_pages({});
    std::ignore = run_close(*handle, caller, closer_status);  // An exit sees no error.
    shared_.inodes.remove_reference(*handle->get_node());
  }
}

Status FileCommitter::run_close(FileHandle& handle, const Caller& caller, CloserStatus& closer_status) {
  FlushController& controller = handle.get_flush_controller();
  if (!controller.query_writers([&](const WriterTable& writers) { return writers.has_handle(handle); })) {
    return handle.check_usable();
  }
  const ProcessStatus status = closer_status.get_process_status();
  Closer closer{{status.id, caller.lock_owner}, status.phase, caller};
  if (status.phase != ProcessPhase::kRunning) closer.end_time = processes_.get_current_time();
  if (torn_writes_.take_torn_write(*handle.get_node(), caller)) {
    controller.record_killed_thread(handle, closer.process, processes_.get_current_time());
  }
  const CloseAction action =
      choose_close_action(controller.get_close_facts(handle, closer), [&] { return has_duplicate(handle, closer); });
  if (action != CloseAction::kCommit) return controller.close_without_flush(handle, closer, action);
  Status result = controller.commit_close(handle, closer, CutMode::kUseBarrier);
  if (result) return {};
  // A process that was killed during its close will flush no duplicate.
  const bool may_flush_again = closer.process.id != kUnknownProcess && !caller.stop_token.stop_requested();
  controller.settle_failed_close(handle, closer, may_flush_again && has_own_duplicate(handle, closer));
  return result;
}

// /proc shows the file of a descriptor but not its handle, so the closer's other handles are subtracted.
bool FileCommitter::has_own_duplicate(FileHandle& handle, const Closer& closer) {
  if (closer.phase != ProcessPhase::kRunning) return false;
  const auto descriptor_count =
      processes_.count_writable_descriptors(closer.caller.thread_id, shared_.inodes.get_inode(*handle.get_node()).id);
  return !descriptor_count || handle.get_flush_controller().query_writers([&](const WriterTable& writers) {
    return *descriptor_count > writers.count_other_open_handles(handle, closer.process);
  });
}

bool FileCommitter::has_duplicate(FileHandle& handle, const Closer& closer) {
  if (has_own_duplicate(handle, closer)) return true;
  return handle.get_flush_controller().query_writers(std::mem_fn(&WriterTable::get_handle_count)) == 1 &&
         processes_.has_inheriting_descendant(closer.process.id, shared_.inodes.get_inode(*handle.get_node()).id);
}

std::function<bool()> FileCommitter::watch_changes(KernelInode& node) {
  const auto controller = find_controller(node);
  if (!controller) return [] { return false; };
  return [controller, epoch = controller->query_writers(std::mem_fn(&WriterTable::get_last_change_epoch))] {
    return controller->query_writers([&](const WriterTable& writers) { return writers.is_pending(epoch); });
  };
}

void FileCommitter::run_after_pending_tasks(KernelInode& node, std::function<void()> callback) {
  const auto controller = find_controller(node);
  controller ? controller->run_after_pending_tasks(std::move(callback)) : callback();
}

void FileCommitter::run_after_all_tasks(std::function<void()> callback) {
  const auto controllers = list_controllers();
  const auto count_down = [remaining_count = std::make_shared<std::atomic<size_t>>(controllers.size() + 1),
                           callback = std::make_shared<std::function<void()>>(std::move(callback))] {
    if (--*remaining_count == 0) (*callback)();
  };
  for (const auto& controller : controllers) controller->run_after_pending_tasks(count_down);
  count_down();
}

void FileCommitter::stop_files(bool is_connected) {
  {
    MutexLock lock(mutex_);
    is_stopped_ = true;
  }
  for (const auto& controller : list_controllers()) controller->stop_file(is_connected);
}

void FileCommitter::wait_until_idle(Deadline deadline) {
  for (const auto& controller : list_controllers()) controller->wait_until_idle(deadline);
  shared_.drafts.wait_until_idle(deadline);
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
