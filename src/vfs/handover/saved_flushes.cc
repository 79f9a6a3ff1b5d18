// The export and import of the flush state of each open file, and of the discards.

#include <ranges>

#include "vfs/flush/writer_queries.h"
#include "vfs/handover/object_tables.h"

namespace sparsefs::vfs {

// Not carried: last_closer_.
SavedDiscardRecorder DiscardRecorder::export_state() const { return {changes_, mapped_inode_id_, has_flushed_}; }

void DiscardRecorder::import_state(const SavedDiscardRecorder& saved) {
  changes_ = saved.changes;
  mapped_inode_id_ = saved.mapped_inode_id;
  has_flushed_ = saved.has_flushed;
}

// Not carried: has_marked_stores_, which is a cache, and is_key_missing_, which the next discard takes.
SavedWriteMarker UnsyncedWriteMarker::export_state() const {
  return {.is_first_save_checked = is_first_save_checked_, .is_first_save_closed = is_first_save_closed_};
}

void UnsyncedWriteMarker::import_state(const SavedWriteMarker& saved) {
  is_first_save_checked_ = saved.is_first_save_checked;
  is_first_save_closed_ = saved.is_first_save_closed;
}

Result<SavedFlushExecutor> FlushExecutor::export_state(ObjectTables& tables) {
  SavedFlushExecutor saved{.handles = tables.handles.add_objects(handles.list_handles()),
                           .marker = marker.export_state()};
  const MutexLock lock(mutex);
  if (state_.close.is_flushing()) return make_error(ErrorCode::kUnsupported, "a flush is running");
  saved.state = state_;
  for (const auto& [handle, handle_id] : handle_ids_) saved.handle_ids[tables.handles.find_index(handle)] = handle_id;
  saved.watched_process_ids = std::ranges::to<std::set>(exit_watches | std::views::keys);
  saved.release_timeout = release_deadline_ - SteadyClock::now();
  saved.discards = discards.export_state();
  return saved;
}

void FlushExecutor::import_state(const SavedFlushExecutor& saved, const ObjectTables& tables) {
  ExitWatches loaded_watches;
  for (const ProcessId process_id : list_active_writers(saved.state)) {
    auto exit_watch = processes_.watch_exit(process_id);
    // An ended writer that the previous process did not watch may have been a kernel thread.
    if (exit_watch && (saved.watched_process_ids.contains(process_id) || !exit_watch->has_ended())) {
      loaded_watches[process_id] = std::move(exit_watch);
    }
  }
  for (const FileHandlePointer& handle : tables.handles.get_objects(saved.handles)) handles.add_handle(handle);
  shared.revoked_handle_count += handles.count_revoked_handles();
  marker.import_state(saved.marker);
  const MutexLock lock(mutex);
  const size_t max_process_count = state_.max_process_count;
  state_ = saved.state;
  state_.max_process_count = max_process_count;
  for (const auto& [index, handle_id] : saved.handle_ids)
    handle_ids_[tables.handles.get_object(index).get()] = handle_id;
  exit_watches = std::move(loaded_watches);
  release_deadline_ = SteadyClock::now() + saved.release_timeout;
  discards.import_state(saved.discards);
}

// Not carried: closers_, crashed_mappings_, crashed_files_. The import writes log_ again.
SavedDiscardTable DiscardTable::export_state() {
  store_closer_results();
  const MutexLock lock(mutex_);
  return {entries_, unsynced_close_count_, dirty_files_, unchecked_names_};
}

void DiscardTable::import_state(const SavedDiscardTable& saved) {
  const MutexLock lock(mutex_);
  entries_ = saved.entries;
  unsynced_close_count_ = saved.unsynced_close_count;
  dirty_files_ = saved.dirty_files;
  unchecked_names_ = saved.unchecked_names;
  store_all_records();
}

// Not carried: torn_writes_ has no state, and cleanup_threshold_ adapts. The process registry only limits a wait, and
// the other members of each of controllers_ are caches.
Result<SavedFileCommitter> FileCommitter::export_state(ObjectTables& tables) {
  if (shared_.is_stopped) return make_error(ErrorCode::kUnsupported, "the mount is shutting down");
  SavedFileCommitter saved{.discards = shared_.discards.export_state()};
  for (const std::shared_ptr<FlushController>& controller : list_controllers()) {
    SavedFlushExecutor file = TRY(controller->get_executor().export_state(tables));
    file.node = tables.nodes.add_object(controller->get_node());
    file.has_periodic_commits = periodic_commits_.has_file(controller);
    saved.files.push_back(std::move(file));
  }
  return saved;
}

void FileCommitter::import_state(const SavedFileCommitter& saved, const ObjectTables& tables) {
  for (const SavedFlushExecutor& file : saved.files) {
    const auto controller = std::make_shared<FlushController>(shared_, tables.nodes.get_object(file.node));
    controller->get_executor().import_state(file, tables);
    for (const FileHandlePointer& handle : tables.handles.get_objects(file.handles))
      handle->set_flush_controller(controller);
    if (file.has_periodic_commits) periodic_commits_.add_file(controller);
    const MutexLock lock(mutex_);
    controllers_[controller->get_node()->get_id()] = controller;
  }
  shared_.discards.import_state(saved.discards);
}

}  // namespace sparsefs::vfs
