#include "vfs/data/data_path.h"

#include "base/stop_token_union.h"
#include "vfs/data/mapping_store.h"
#include "vfs/data/missed_stores.h"
#include "vfs/io_error.h"

namespace sparsefs::vfs {
namespace {

bool reads_page_cache(const FileHandle& handle) {
  return handle.get_mode() == HandleMode::kPageCache && (handle.get_open_flags() & O_ACCMODE) != O_WRONLY;
}

// A discard during the call that gave `result` may have removed the handle's own writes from it.
template <typename T>
Result<T> validate_read_result(const FileHandle& handle, Result<T> result) {
  TRY(handle.check_usable());
  return convert_io_result(std::move(result));
}

}  // namespace

DataPath::DataPath(const Environment& environment, InodeTable& inodes, AttributeOperations& attributes,
                   FileCommitter& committer)
    : environment_(environment),
      kernel_cache_(environment.services.kernel_cache),
      barrier_(environment.services.barrier),
      processes_(environment.services.processes),
      inodes_(inodes),
      attributes_(attributes),
      committer_(committer),
      prefiller_(environment.options.prefill, kernel_cache_) {}

HandleMode DataPath::choose_handle_mode(int open_flags) const {
  // Only a page-cache handle gets an FSYNC after each O_DSYNC write. O_SYNC includes the O_DSYNC bit.
  if ((open_flags & O_DSYNC) != 0) return HandleMode::kPageCache;
  // A write through the page cache costs another copy, and is never parallel.
  if ((open_flags & O_ACCMODE) != O_RDONLY) return HandleMode::kDirect;
  // A read from a direct handle pins its buffer, and an mmap() of one drops every page of the file, pinned or not.
  const bool bypasses_cache = (open_flags & O_DIRECT) != 0 && kernel_cache_.supports_direct_mappings();
  return bypasses_cache ? HandleMode::kDirect : HandleMode::kPageCache;
}

Status DataPath::add_handle(const FileHandlePointer& handle, bool holds_directory_lock, const Caller& caller) {
  if (is_open_for_writing(handle->get_open_flags()))
    TRY(convert_io_result(prefiller_.add_writer(*handle, caller.stop_token)));
  // Its generation may have had no handle, and then no invalidation, during some changes.
  if (handle->has_retired_generation()) kernel_cache_.invalidate_retired_pages(*handle->get_node(), kWholeFile);
  KernelInode& node = *handle->get_node();
  if (reads_page_cache(*handle)) node.get_tail_readers().add_thread(*handle, caller.thread_id);
  if (!holds_directory_lock) page_copier_.add_handle(*handle, caller);
  const bool may_follow_clone = mappable_files_.add_handle(handle);
  if (handle->is_mappable()) TRY(direct_writer_.wait_for_extension(node, caller));
  if (handle->is_mappable() && node.get_page_cache().may_have_cached_pages()) record_cached_pages(*handle);
  // The publication of a draft needs the helper to reach the file, possibly while a rename locks the root directory.
  if (!holds_directory_lock && handle->get_file()->get_state().size == 0 &&
      inodes_.get_inode(node).policy.commit == metadata::CommitPolicy::kFsync) {
    const Deadline deadline = make_deadline(environment_.options.root_lock_timeout);
    std::ignore = barrier_.refresh_size(node.get_id(), {deadline, Priority::kCommit, caller.stop_token});
  }
  if (!may_follow_clone) return {};
  // The handle must not be mapped before the kernel has dropped the clone's pages, which it does under the inode lock.
  if (holds_directory_lock) return make_error(ErrorCode::kStale, "a clone into the file may be running");
  const CallContext context{Deadline::max(), Priority::kCommit, caller.stop_token};
  return convert_io_result(barrier_.run_between_writes(node.get_id(), [] {}, context));
}

void DataPath::remove_handle(const FileHandle& handle) {
  prefiller_.remove_handle(handle);
  page_copier_.remove_handle(handle);
  // An mmap() of it may have dropped every page.
  if (handle.is_mappable()) handle.get_node()->get_tail_readers().record_page_drop();
  mappable_files_.remove_handle(handle);
  handle.get_node()->get_partial_writes().remove_handle(handle);
  handle.get_node()->get_tail_readers().remove_handle(handle);
}

Result<Buffer> DataPath::read_range(FileHandle& handle, ByteRange range, IoPath path, const Caller& caller) {
  TRY(handle.check_usable());
  handle.mark_accessed();
  KernelInode& node = *handle.get_node();
  // An mmap() of a writable handle drops every page.
  if (path == IoPath::kPageCache && !handle.has_read_pages() && !handle.is_mappable()) {
    handle.get_file()->set_cached_ranges(node.get_page_cache().list_cached_ranges());
  }
  announce_read_call(handle, range, path, caller);
  std::unique_ptr<KernelInode, void (*)(KernelInode*)> page_read(
      nullptr, [](KernelInode* read_node) { read_node->end_page_read(); });
  if (path == IoPath::kDirect) {
    handle.mark_active();
  } else {
    node.begin_page_read();
    page_read.reset(&node);
  }
  if (path == IoPath::kPageCache) return read_pages(handle, range, caller);
  TRY(direct_writer_.write_back_backing_pages(node, range));
  const auto read_file = [&] {
    return validate_read_result(handle, handle.get_file()->read(range, caller.stop_token));
  };
  // The backing pages of an outer page read were dropped before it, and an invalidation would now wait for that read.
  Buffer bytes = TRY(path == IoPath::kDirect && mappable_files_.may_have_dirty_pages()
                         ? read_with_missed_stores(environment_, inodes_, node, range,
                                                   handle.get_file()->get_state().size, read_file, caller.stop_token)
                         : read_file());
  if (path == IoPath::kDirect && mappable_files_.may_have_dirty_pages()) {
    TRY(convert_io_result(write_mapped_buffers(node, range.offset, {bytes.data(), bytes.size()}, caller)));
  }
  return bytes;
}

Status DataPath::write_range(FileHandle& handle, WriteRequest request, const Caller& caller) {
  handle.mark_accessed();
  const ByteRange range{request.offset, request.bytes.size()};
  // The kernel would give an error to the next close of any handle. The msync of a revoked handle fails by itself.
  if (request.path == IoPath::kWriteback && is_revoked_writeback(handle)) {
    handle.get_node()->get_page_cache().record_dropped_writeback(range);
    return {};
  }
  // The kernel marks a page clean when its writeback fails, and reads it again after a write() to it has failed.
  const bool failure_loses_stores =
      request.path == IoPath::kWriteback ||
      (request.path == IoPath::kPageCache && direct_writer_.may_have_dirty_pages(handle, range));
  WriteGate::Admission admission(nullptr, nullptr);
  if (request.path == IoPath::kDirect && handle.get_mode() == HandleMode::kDirect)
    admission = TRY(direct_writer_.admit_write(*handle.get_node(), caller));
  const Status status = stage_and_apply_write(handle, request, caller);
  if (request.path == IoPath::kWriteback) {
    handle.get_node()->get_page_faults().record_writeback(range);
    handle.get_flush_controller().detect_killed_mapper(handle);
  } else {
    if (!torn_writes_.record_request(handle, range, caller, status) && admission) admission->record_untracked_write();
    if (handle.get_mode() == HandleMode::kPageCache && kernel_cache_.get_backing_cache() != nullptr) {
      handle.get_node()->get_write_gate().record_inode_lock();  // Passthrough holds that lock.
    }
  }
  if (request.path == IoPath::kWriteback || handle.get_mode() == HandleMode::kPageCache) {
    invalidate_outer_attributes(*handle.get_node());
  }
  if (!status && failure_loses_stores) handle.get_flush_controller().record_failed_writeback();
  if (status && request.path == IoPath::kPageCache) handle.record_synchronous_write(caller.thread_id);
  return status;
}

void DataPath::finish_cached_writes(KernelInode& node, bool holds_inode_lock) {
  PageCacheGuard& page_cache = node.get_page_cache();
  for (const ByteRange range : page_cache.list_deferred_invalidations()) {
    kernel_cache_.invalidate_pages(node, range);
  }
  if (holds_inode_lock) page_cache.clear_deferred_invalidations();
}

Result<std::optional<WriteGate::Closure>> DataPath::prepare_sync(FileHandle& handle, SyncSource source,
                                                                 const Caller& caller) {
  KernelInode& node = *handle.get_node();
  const bool holds_inode_lock = !handle.has_retired_generation();
  std::optional<WriteGate::Closure> closure;
  if (source == SyncSource::kBackingFile) {
    if (holds_inode_lock) closure.emplace(TRY(exclude_direct_writes(node, caller)));
  } else if (holds_inode_lock) {
    node.get_write_gate().record_inode_lock();
    TRY(direct_writer_.write_back_backing_pages(node, kWholeFile));
  }
  finish_cached_writes(node, holds_inode_lock);
  // The FSYNC of an O_DSYNC write() confirms no store, and the kernel has written back only the range of that write.
  if (handle.take_synchronous_write(caller.thread_id) || !handle.check_usable()) return closure;
  TRY(write_back_missed_stores(environment_, inodes_, node, kWholeFile, holds_inode_lock, caller.stop_token));
  return closure;
}

void DataPath::prepare_close(FileHandle& handle, const Caller& caller) {
  // The mount records a failed writeback itself.
  std::ignore = direct_writer_.write_back_backing_pages(*handle.get_node(), kWholeFile);
  finish_cached_writes(*handle.get_node(), /*holds_inode_lock=*/false);
  if (!is_open_for_writing(handle.get_open_flags()) || !handle.check_usable()) return;
  // It fails only for a caller that is killed or whose mount stops, and that close must still be recorded.
  std::ignore = write_back_missed_stores(environment_, inodes_, *handle.get_node(), kWholeFile,
                                         /*holds_inode_lock=*/false, caller.stop_token);
}

// Until the refresh, copy_file_range() would end at the previous size.
void DataPath::finish_passthrough_write(KernelInode& node, const Status& result) {
  if (result) return node.confirm_extension();
  std::ignore = barrier_.refresh_size(node.get_id(), {make_deadline(environment_.options.root_lock_timeout)});
}

Status DataPath::write_back_stores(KernelInode& node, const Caller& caller) {
  TRY(direct_writer_.write_back_backing_pages(node, kWholeFile));
  return write_back_missed_stores(environment_, inodes_, node, kWholeFile, /*holds_inode_lock=*/true,
                                  caller.stop_token);
}

void DataPath::record_size_request(FileHandle& handle, const Caller& caller) {
  if (reads_page_cache(handle)) handle.get_node()->get_tail_readers().record_read_call(handle, caller.thread_id);
}

Status DataPath::truncate_file(FileHandle& handle, uint64_t size, const Caller& caller) {
  TRY(handle.check_usable());
  // The result of a truncation to 0 does not depend on the contents, so it must only not race with their replacement.
  if (size > 0) {
    handle.mark_accessed();
    // A revision for this would be unsynced, and so end the protection of a checkpoint.
    const overlay::FileState state = handle.get_file()->get_state();
    if (size == state.size && size == state.committed_size) {
      if (handle.get_file()->try_set_uncommitted_mtime(get_wall_time())) return {};
      return attributes_.change_attributes(*handle.get_node(), {.mtime = get_wall_time()}, caller);
    }
  }
  const HandleSet::PendingOpen pending_open(handle.get_node()->get_handles());
  const RunningChange change =
      TRY(handle.get_flush_controller().begin_application(handle, caller, ChangeKind::kTruncation));
  // With one mount the kernel drops the pages itself, and the guard only excludes write_mapped_buffer().
  const uint64_t previous_size = handle.get_file()->get_state().size;
  const auto [begin, end] = std::minmax({size, previous_size});
  const ByteRange range{begin, kernel_cache_.get_backing_cache() != nullptr ? end - begin : 0};
  const auto apply = [&] { return handle.get_file()->truncate(size); };
  PageCacheGuard& page_cache = handle.get_node()->get_page_cache();
  if (size < previous_size) page_cache.begin_shrink(previous_size);
  const Status status = direct_writer_.apply_change(handle, range, apply, caller);
  if (!status || kernel_cache_.get_backing_cache() != nullptr) page_cache.end_shrink();
  TRY(convert_io_result(status));
  if (size == 0) {
    committer_.record_truncation_to_zero(*handle.get_node(), caller);
    inodes_.record_truncation_to_zero(*handle.get_node());
  }
  kernel_cache_.invalidate_retired_pages(*handle.get_node(), kWholeFile);
  return {};
}

Status DataPath::allocate_range(FileHandle& handle, ByteRange range, int mode, const Caller& caller) {
  constexpr int kClearModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if ((mode & ~(kClearModes | FALLOC_FL_KEEP_SIZE)) != 0) {
    return make_error(ErrorCode::kUnsupported, "fallocate mode {:#x}", mode);
  }
  handle.mark_accessed();
  const overlay::FileState state = handle.get_file()->get_state();
  // No space is reserved, and none lies beyond the size. So such a call must not make its process a writer.
  if (mode == FALLOC_FL_KEEP_SIZE || ((mode & FALLOC_FL_KEEP_SIZE) != 0 && range.offset >= state.size) ||
      (mode == 0 && range.end() <= std::min(state.size, state.committed_size))) {
    return handle.check_usable();
  }
  TRY(handle.get_flush_controller().begin_change(handle, caller));
  const bool clear = (mode & kClearModes) != 0;
  const bool may_extend = (mode & FALLOC_FL_KEEP_SIZE) == 0;
  const auto apply = [&] { return handle.get_file()->allocate_range(range, clear, may_extend); };
  TRY(convert_io_result(handle.get_file()->wait_for_backlog(caller.stop_token)));
  const RunningChange change = TRY(handle.get_flush_controller().begin_application(handle, caller));
  const uint64_t size = handle.get_file()->get_state().size;
  const uint64_t end = may_extend ? range.end() : std::min(range.end(), size);
  const uint64_t begin = std::min({clear ? range.offset : size, size, end});
  return convert_io_result(direct_writer_.apply_change(handle, {begin, end - begin}, apply, caller));
}

Result<std::optional<uint64_t>> DataPath::find_offset(FileHandle& handle, uint64_t start, SeekTarget target,
                                                      const Caller& caller) {
  TRY(handle.check_usable());
  handle.mark_accessed();
  const bool is_mappable = mappable_files_.is_mappable(*handle.get_node());
  return validate_read_result(handle, find_seek_offset(handle, start, target, is_mappable, caller.stop_token));
}

void DataPath::announce_read_call(FileHandle& handle, ByteRange request, IoPath path, const Caller& caller) {
  constexpr uint64_t kMinSplitRequestLength = 128 * kKiB;  // The kernel's default read-ahead.
  if (request.length < kMinSplitRequestLength) return;
  const auto file = handle.get_file();
  if (file->is_read_ahead(request)) return;
  const auto call = processes_.find_read_call_range(caller.thread_id);
  if (!call && path == IoPath::kPageCache) handle.mark_mapped();
  if (call && call->offset < request.end() && call->end() > request.end()) {
    file->announce_read({request.offset, call->end() - request.offset});
  }
}

Result<WriteGate::Closure> DataPath::exclude_direct_writes(KernelInode& node, const Caller& caller) {
  const auto pass_barrier = [&](const std::stop_token& closure_token) {
    const StopTokenUnion stop_tokens(closure_token, caller.stop_token);
    return pass_write_barrier(node, stop_tokens.get_token());
  };
  return convert_io_result(node.get_write_gate().close_between_writes(caller.thread_id, pass_barrier));
}

// A killed O_DSYNC writer sends no request between the outer inode's lock and the backing one, and then blocks the
// barrier for as long as the msync waits. So a pause of the direct writes serves as well, if none is known to be
// partial.
Status DataPath::pass_write_barrier(KernelInode& node, const std::stop_token& stop_token) {
  constexpr Duration kFirstTimeout{1000};
  WriteGate& gate = node.get_write_gate();
  const Duration max_timeout = environment_.options.io_timeout;
  const auto is_running = [&](ThreadId thread_id) {
    const ProcessStatus status = processes_.get_process_status(thread_id);
    return status.id != kUnknownProcess && status.phase == ProcessPhase::kRunning;
  };
  for (Duration timeout = kFirstTimeout; true; timeout = std::min(2 * timeout, max_timeout)) {
    const std::optional<uint64_t> write_count = gate.count_writes_if_idle();
    const CallContext context{make_deadline(timeout), Priority::kCommit, stop_token};
    Status status = barrier_.run_between_writes(node.get_id(), [&] { gate.record_inode_lock(); }, context);
    if (status || stop_token.stop_requested() || SteadyClock::now() < context.deadline) return status;
    if (!write_count || gate.count_writes_if_idle() != write_count) continue;
    if (node.get_handles().has_handle(&FileHandle::writes_page_cache) &&
        std::ranges::none_of(node.get_partial_writes().list_threads(), is_running) &&
        gate.try_close_idle_gate(*write_count)) {
      return {};
    }
    if (timeout >= max_timeout) return status;
  }
}

// No request carries the flags of pwritev2(2).
bool DataPath::is_append(const WriteRequest& request, const Caller& caller) {
  std::optional<WriteCall> call;
  if (request.path == IoPath::kDirect) call = processes_.find_write_call(caller.thread_id, /*min_buffer_count=*/1);
  if (call && (call->has_append_flag || call->has_no_append_flag)) return call->has_append_flag;
  return (request.flags & O_APPEND) != 0;
}

Result<Buffer> DataPath::read_pages(FileHandle& handle, ByteRange range, const Caller& caller) {
  KernelInode& node = *handle.get_node();
  record_page_read(handle, range, caller);
  const std::optional<Buffer> marker = prefiller_.record_page_read(handle, range, caller.thread_id);
  Result<Buffer> bytes = marker ? *marker : page_copier_.read_pages(handle, range, caller);
  if (bytes && bytes->size() < range.length)
    TRY(direct_writer_.wait_for_shrink(handle, range.offset + bytes->size(), caller));
  if (bytes && !handle.has_retired_generation()) {
    bytes = bytes->slice(0, std::min<uint64_t>(bytes->size(), node.get_page_cache().limit_page_read(range)));
  }
  return validate_read_result(handle, std::move(bytes));
}

void DataPath::record_page_read(FileHandle& handle, ByteRange range, const Caller& caller) {
  if (handle.try_mark_first_page_read() && !processes_.find_read_call_range(caller.thread_id)) handle.mark_mapped();
  KernelInode& node = *handle.get_node();
  // splice() and sendfile() send no GETATTR.
  if (reads_page_cache(handle) && range.end() > handle.get_file()->get_state().size) {
    node.get_tail_readers().add_thread(handle, caller.thread_id);
  }
  // The pages of a retired generation are never written back.
  if (handle.has_retired_generation()) return;
  direct_writer_.admit_page_read(node, range, caller);
  record_cached_pages(handle);
  handle.get_flush_controller().detect_mappings();
  // The close of an opener commits the stores anyway.
  const bool may_be_inheritor = handle.is_mappable() && caller.thread_id != handle.get_opener().thread_id;
  const ProcessId process_id = may_be_inheritor ? processes_.get_process_status(caller.thread_id).id : kUnknownProcess;
  if (process_id == kUnknownProcess) return node.get_page_faults().clear_range(range);
  node.get_page_faults().record_fault(range, process_id);
}

void DataPath::record_cached_pages(FileHandle& handle) {
  KernelInode& node = *handle.get_node();
  // Whichever handle has filled a page, a mapping can then store to it without a request.
  if (mappable_files_.is_mappable(node)) {
    handle.get_flush_controller().record_mapping();
    invalidate_outer_attributes(node);  // st_blocks counts those pages.
  }
  if (!mappable_files_.record_cached_pages(node)) return;
  kernel_cache_.invalidate_attributes(node);  // st_blocks counts those pages.
  barrier_.start_lookup(node.get_id());       // For write_back_missed_stores() in an FSYNC.
}

void DataPath::invalidate_outer_attributes(KernelInode& node) {
  if (kernel_cache_.get_backing_cache() != nullptr) kernel_cache_.invalidate_attributes(node);
}

Status DataPath::write_mapped_buffers(KernelInode& source, uint64_t source_offset, ByteSpan bytes,
                                      const Caller& caller) {
  const ino_t source_inode_number = inodes_.describe_node(source).attributes.st_ino;
  for (const MappedBuffer& buffer :
       processes_.list_mapped_buffers(caller.thread_id, source_inode_number, {source_offset, bytes.size()})) {
    if (buffer.device != kernel_cache_.get_device()) continue;
    std::vector<FileHandlePointer> targets = mappable_files_.list_cached_files();
    std::erase_if(targets, [&](const FileHandlePointer& target) {
      return inodes_.get_inode(*target->get_node()).id != buffer.inode_number;
    });
    const ByteSpan part = bytes.subspan(buffer.source_offset - source_offset, buffer.target_range.length);
    // Cache generations, and the nodes of `visibility=open`, share an inode number. Only the mapping tells them apart.
    TRY(targets.size() == 1 ? write_mapped_buffer(*targets.front(), buffer.target_range.offset, part, caller)
                            : store_to_mapping(caller.thread_id, buffer.address, part));
  }
  return {};
}

Status DataPath::write_mapped_buffer(FileHandle& target, uint64_t offset, ByteSpan bytes, const Caller& caller) {
  const RunningChange change = TRY(target.get_flush_controller().begin_writeback(target));
  return direct_writer_.apply_read_buffer(target, offset, bytes, caller);
}

// Writeback names the handle that was mapped last, whichever mapping of the generation has dirtied the page.
bool DataPath::is_revoked_writeback(FileHandle& handle) {
  return !handle.check_usable() && !handle.get_node()->get_handles().has_handle([&](const FileHandle& other) {
    return other.is_mappable() && other.get_generation() == handle.get_generation();
  });
}

Status DataPath::record_own_stores(FileHandle& handle, const Caller& closer) {
  PageFaultTable& faults = handle.get_node()->get_page_faults();
  if (!handle.is_mappable() || !faults.has_processes()) return {};
  const ProcessStatus process = processes_.get_process_status(closer.thread_id);
  const bool has_stored = faults.take_stores(process.id) ||
                          (process.phase == ProcessPhase::kKilled && has_storing_inheritor(handle, process));
  Status status;
  if (has_stored && handle.get_file()->get_state().is_dirty)
    status = handle.get_flush_controller().begin_change(handle, closer);
  // Until the process is recorded as a writer, only its faults make an open wait for its death.
  if (process.phase != ProcessPhase::kRunning) faults.remove_process(process.id);
  return status;
}

// One worker's read-ahead can fill every page of its sibling, whose stores then send no request. So once a worker has
// stored to an inherited mapping, any killed holder may have. The opener is no worker, nor, once the opener has exited,
// is the parent of `killed_process`.
bool DataPath::has_storing_inheritor(FileHandle& handle, const ProcessStatus& killed_process) {
  if (!handle.has_read_pages() || !handle.get_flush_controller().has_pending_writeback()) return false;
  const ProcessId opener_id = processes_.get_process_status(handle.get_opener().thread_id).id;
  const ProcessId main_process_id = opener_id == kUnknownProcess ? killed_process.parent_id : opener_id;
  return handle.get_node()->get_page_faults().has_other_stores(main_process_id);
}

Status DataPath::stage_and_apply_write(FileHandle& handle, WriteRequest& request, const Caller& caller) {
  KernelInode& node = *handle.get_node();
  ByteRange range{request.offset, request.bytes.size()};
  std::optional<ThreadId> writer;
  std::optional<RunningChange> writeback;
  if (request.path == IoPath::kWriteback) {
    writeback.emplace(TRY(handle.get_flush_controller().begin_writeback(handle)));
    // An open without a lookup cannot get a new cache generation, and writeback does not name the mapping of a store.
    if (node.get_handles().may_have_revoked_mapping(handle.get_generation())) {
      return make_error(ErrorCode::kIo,
                        "stores to inode {} may come from a mapping whose changes were discarded: end the processes "
                        "that held the file at the discard",
                        inodes_.get_inode(node).id);
    }
  } else {
    // No FSYNC follows RWF_DSYNC on a direct handle, and committing each request would publish torn writes.
    if (handle.get_mode() == HandleMode::kDirect && (request.flags & O_DSYNC) != 0) {
      return make_error(ErrorCode::kUnsupported, "RWF_DSYNC and RWF_SYNC need a handle opened with O_DSYNC");
    }
    handle.set_appending((request.flags & O_APPEND) != 0);
    TRY(handle.get_flush_controller().begin_change(handle, caller));
    TRY(attributes_.clear_set_id_bits(node, caller));
    if (handle.get_mode() == HandleMode::kDirect) node.detect_failed_extension();
    if (node.has_unknown_kernel_size()) {
      const uint64_t size = handle.get_file()->get_state().size;
      if (range.offset != size && is_append(request, caller)) range.offset = size;
    }
    if (handle.get_mode() == HandleMode::kPageCache && kernel_cache_.get_backing_cache() != nullptr) {
      if (range.end() > handle.get_file()->get_state().size) {
        node.record_unconfirmed_extension();
      } else {
        node.detect_failed_extension();
      }
    }
    writer = caller.thread_id;
  }
  if (range.length == 0) return {};
  if (request.path == IoPath::kDirect) {
    return direct_writer_.apply_write(handle, range.offset, request.bytes, std::exchange(request.buffer, {}),
                                      request.work_after_reply, caller);
  }
  const auto file = handle.get_file();
  const uint64_t previous_size = file->get_state().size;
  auto data = request.buffer.empty() ? overlay::WriteData(request.bytes)
                                     : overlay::WriteData(std::exchange(request.buffer, {}));
  const overlay::StagedRange write{range,
                                   TRY(convert_io_result(file->stage_bytes(std::move(data), caller.stop_token)))};
  overlay::DeferredWork own_work;  // Every write needs the lock of the page cache guard.
  overlay::DeferredWork& work = request.work_after_reply != nullptr ? *request.work_after_reply : own_work;
  const auto apply = [&](ByteRange part) { return convert_io_result(apply_part(*file, write, part, writer, work)); };
  const auto apply_cached_write = [&]() -> Status {
    const RunningChange change = TRY(handle.get_flush_controller().begin_application(handle, caller));
    return node.get_page_cache().apply_cached_write(range, std::ref(apply));
  };
  Status status = writeback ? node.get_page_cache().apply_writeback(range, std::ref(apply)) : apply_cached_write();
  if (!writeback) record_cached_pages(handle);
  kernel_cache_.invalidate_retired_pages(node, range);
  if (writeback || !status) return status;
  direct_writer_.wait_for_tail_readers(node, range, previous_size, caller);
  return range.end() > previous_size ? direct_writer_.raise_retired_sizes(node, range.end(), caller) : Status();
}

}  // namespace sparsefs::vfs
