#include "vfs/data/direct_writer.h"

#include <thread>

#include "vfs/data/pages.h"
#include "vfs/flush/flush_controller.h"
#include "vfs/io_error.h"

namespace sparsefs::vfs {

Status apply_part(overlay::OpenFile& file, const overlay::StagedRange& write, ByteRange part,
                  std::optional<ThreadId> writer, overlay::DeferredWork& work) {
  overlay::StagedRange piece{part, write.bytes};
  piece.bytes.offset += part.offset - write.range.offset;
  return file.apply_write(piece, writer, work);
}

// Lives from before a change that extends a file is applied until the inode with the page cache has the new size.
//
// The kernel raises its size only when the whole write() ends, which no request reports. If a reply with attributes
// changes that size first, the kernel truncates the page cache to it without the inode lock, possibly after later
// writes and stores. So it applies no such reply meanwhile.
class DirectWriter::Extension {
 public:
  Extension(DirectWriter& writer, KernelInode& node, TimedMutex::Ownership ownership, uint64_t previous_size,
            uint64_t size)
      : node_(node),
        ownership_(std::move(ownership)),
        previous_size_(previous_size),
        is_mappable_(writer.mappable_files_.is_mappable(node)) {
    node.begin_extension(previous_size);
    // With one mount, no request follows the reply that has given the kernel the size of a truncation.
    if (writer.kernel_cache_.get_backing_cache() == nullptr) node.get_page_cache().end_shrink();
    // A reader can get the new bytes from the backing inode before the outer one has their size.
    if (writer.kernel_cache_.get_backing_cache() != nullptr) writer.kernel_cache_.invalidate_attributes(node);
    if (is_mappable_) node.get_page_cache().begin_extension(previous_size, size);
  }
  ~Extension() {
    if (is_mappable_) node_.get_page_cache().end_extension();
    node_.end_extension();
  }
  Extension(const Extension&) = delete;
  Extension& operator=(const Extension&) = delete;

  uint64_t get_previous_size() const { return previous_size_; }
  bool is_mappable() const { return is_mappable_; }

 private:
  KernelInode& node_;
  const TimedMutex::Ownership ownership_;  // Of the size mutex.
  const uint64_t previous_size_;
  const bool is_mappable_;
};

Result<WriteGate::Admission> DirectWriter::admit_write(KernelInode& node, const Caller& caller) {
  if (kernel_cache_.get_backing_cache() == nullptr) return WriteGate::Admission(nullptr, nullptr);
  return convert_io_result(node.get_write_gate().admit_write(caller));
}

Status DirectWriter::apply_write(FileHandle& handle, uint64_t offset, ByteSpan bytes, Buffer buffer,
                                 overlay::DeferredWork* work_after_reply, const Caller& caller) {
  KernelInode& node = *handle.get_node();
  const auto file = handle.get_file();
  const ByteRange range{offset, bytes.size()};
  const ByteRange padding = intersect_ranges(range, get_padding(file->get_state().size));
  const ByteSpan padding_bytes =
      padding.length > 0 ? bytes.subspan(padding.offset - offset, padding.length) : ByteSpan();
  const WriteTail tail{padding.offset, {padding_bytes.begin(), padding_bytes.end()}, bytes.back()};
  auto data = buffer.empty() ? overlay::WriteData(bytes) : overlay::WriteData(std::move(buffer));

  std::optional<RunningChange> change;  // A discard must follow the change of the kernel's size.
  std::optional<Extension> extension;
  bool may_be_cached = false;
  {
    // The invalidation waits for writeback, which may need the staging space that these two keep from being freed.
    const overlay::StagedRange write{range,
                                     TRY(convert_io_result(file->stage_bytes(std::move(data), caller.stop_token)))};
    overlay::DeferredWork own_work;
    const bool needs_writeback =
        may_have_dirty_pages(handle, {round_down_to_page(offset), range.length + offset % getpagesize()});
    overlay::DeferredWork& work = work_after_reply == nullptr || needs_writeback ? own_work : *work_after_reply;
    change.emplace(TRY(handle.get_flush_controller().begin_application(handle, caller)));
    if (const uint64_t size = file->get_state().size; range.end() > size) {
      extension.emplace(*this, node, TRY(lock_size(node, caller)), size, range.end());
    }
    const auto apply = [&](ByteRange) {
      return convert_io_result(apply_part(*file, write, range, caller.thread_id, work));
    };
    may_be_cached = TRY(node.get_page_cache().apply_direct_write(range, apply));
  }
  if (!extension) {
    change.reset();
    invalidate_changed_pages(node, range, may_be_cached);
    return {};
  }
  const uint64_t previous_size = extension->get_previous_size();
  invalidate_changed_pages(node, intersect_ranges(range, {0, previous_size}), may_be_cached);
  publish_extension(handle, *extension, range, tail, caller);
  return {};
}

Status DirectWriter::apply_read_buffer(FileHandle& handle, uint64_t offset, ByteSpan bytes, const Caller& caller) {
  KernelInode& node = *handle.get_node();
  const auto file = handle.get_file();
  const ByteRange range{offset, bytes.size()};
  bool may_be_cached = false;
  {
    const overlay::StagedRange write{range, TRY(convert_io_result(file->stage_bytes(bytes, caller.stop_token)))};
    overlay::DeferredWork work;
    const auto apply = [&](ByteRange) -> Status {
      const ByteRange part = intersect_ranges(range, {0, file->get_state().size});  // A mapping cannot extend its file.
      return part.length == 0 ? Status() : convert_io_result(apply_part(*file, write, part, std::nullopt, work));
    };
    may_be_cached = TRY(node.get_page_cache().apply_direct_write(range, apply));
  }
  invalidate_changed_pages(node, range, may_be_cached);
  return {};
}

Status DirectWriter::apply_change(FileHandle& handle, ByteRange range, const std::function<Status()>& apply,
                                  const Caller& caller) {
  KernelInode& node = *handle.get_node();
  const auto file = handle.get_file();
  const uint64_t previous_size = file->get_state().size;
  const auto apply_guarded = [&] {
    return node.get_page_cache().apply_direct_write(range, [&](ByteRange) { return apply(); });
  };
  if (kernel_cache_.get_backing_cache() == nullptr) {  // The kernel changes its size after the reply.
    invalidate_changed_pages(node, range, TRY(apply_guarded()));
    wait_for_tail_readers(node, range, previous_size, caller);
    return {};
  }
  TimedMutex::Ownership ownership = TRY(lock_size(node, caller));
  if (range.end() <= previous_size) {
    const bool may_be_cached = TRY(apply_guarded());
    // First, so that the pages which a truncation removes are not written back.
    const Status status = kernel_cache_.set_backing_size(node, file->get_state().size);
    invalidate_changed_pages(node, range, may_be_cached);
    return status;
  }
  const Extension extension(*this, node, std::move(ownership), previous_size, range.end());
  invalidate_changed_pages(node, range, TRY(apply_guarded()));
  seal_last_page(node, previous_size);
  wait_for_tail_readers(node, range, previous_size, caller);
  return kernel_cache_.set_backing_size(node, file->get_state().size);
}

Status DirectWriter::wait_for_extension(KernelInode& node, const Caller& caller) {
  TRY(lock_size(node, caller));
  return {};
}

Status DirectWriter::raise_retired_sizes(KernelInode& node, uint64_t size, const Caller& caller) {
  BackingCache* const backing = kernel_cache_.get_backing_cache();
  if (backing == nullptr) return {};
  for (const CacheGeneration generation : node.get_handles().list_retired_generations()) {
    const TimedMutex::Ownership ownership = TRY(lock_size(node, caller));
    TRY(backing->set_size(add_generation(node.get_id(), generation), size));
  }
  return {};
}

// The extension cannot report the new size: the notification that raises it then waits for the page that this read has
// locked.
void DirectWriter::admit_page_read(KernelInode& node, ByteRange range, const Caller& caller) {
  constexpr std::chrono::microseconds kMaxPollInterval{1000};
  PageCacheGuard& page_cache = node.get_page_cache();
  const std::optional<uint64_t> size = page_cache.record_page_read(range);
  if (!size) return;
  const Options& options = environment_.options;
  const CallContext context{make_deadline(options.tail_reader_timeout + options.root_lock_timeout),
                            Priority::kDemandRead, caller.stop_token};
  Result<bool> has_size = false;
  for (std::chrono::microseconds interval{10}; !context.is_expired();
       interval = std::min(2 * interval, kMaxPollInterval)) {
    has_size = page_cache.is_extending_to(*size)
                   ? environment_.services.barrier.has_size(node.get_current_id(), *size,
                                                            context.with_timeout(options.root_lock_timeout))
                   : true;
    if (has_size.value_or(true)) break;
    std::this_thread::sleep_for(interval);
  }
  page_cache.record_delayed_page_read(range, has_size.value_or(false));
}

// The kernel lowers its size before it waits for the page that this read has locked.
Status DirectWriter::wait_for_shrink(FileHandle& handle, uint64_t end, const Caller& caller) {
  constexpr std::chrono::microseconds kMaxPollInterval{1000};
  KernelInode& node = *handle.get_node();
  const Options& options = environment_.options;
  // With one mount, the kernel keeps its size during the commit of a truncate(2).
  const CallContext context = environment_.contexts.make_caller_context(caller.stop_token);
  const KernelInodeId id = add_generation(node.get_id(), handle.get_generation());
  const auto has_larger_kernel_size = [&](uint64_t size) {
    if (const BackingCache* backing = kernel_cache_.get_backing_cache())
      return backing->get_size(id).value_or(0) > size;
    // The helper may itself be lowering the size, and then waits for this read.
    return environment_.services.barrier.has_size(id, size + 1, context.with_timeout(options.root_lock_timeout))
        .value_or(false);
  };
  for (std::chrono::microseconds interval{10}; true; interval = std::min(2 * interval, kMaxPollInterval)) {
    const uint64_t size = handle.get_file()->get_state().size;
    if (size > end || !node.get_page_cache().is_shrinking_to(size) || !has_larger_kernel_size(end)) return {};
    if (context.is_expired()) {
      return make_error(ErrorCode::kIo, "node {} has shrunk to {} bytes, and the kernel keeps a larger size", id, size);
    }
    std::this_thread::sleep_for(interval);
  }
}

Status DirectWriter::write_back_backing_pages(KernelInode& node, ByteRange range) {
  BackingCache* const backing = kernel_cache_.get_backing_cache();
  if (backing == nullptr || !mappable_files_.may_have_dirty_pages() || !mappable_files_.is_mappable(node) ||
      !node.get_page_cache().may_have_cached_pages(range)) {
    return {};
  }
  return backing->write_back_pages(node.get_current_id(), range);
}

void DirectWriter::wait_for_tail_readers(KernelInode& node, ByteRange range, uint64_t previous_size,
                                         const Caller& caller) {
  if (intersect_ranges(range, get_padding(previous_size)).length > 0) wait_for_page_holders(node, caller);
}

void DirectWriter::wait_for_page_holders(KernelInode& node, const Caller& caller) {
  const CallContext context{make_deadline(environment_.options.tail_reader_timeout), Priority::kCommit,
                            caller.stop_token};
  node.get_tail_readers().wait_for_threads(
      caller.thread_id, std::bind_front(&ProcessInspector::get_cpu_time_if_runnable, &processes_), context);
}

bool DirectWriter::may_have_dirty_pages(FileHandle& handle, ByteRange range) {
  KernelInode& node = *handle.get_node();
  return mappable_files_.may_have_dirty_pages() && mappable_files_.is_mappable(node) &&
         range.offset < round_up_to_page(handle.get_file()->get_state().size) &&
         node.get_page_cache().may_have_cached_pages(range);
}

Result<TimedMutex::Ownership> DirectWriter::lock_size(KernelInode& node, const Caller& caller) const {
  return convert_io_result(node.get_size_mutex().lock(environment_.contexts.make_caller_context(caller.stop_token)));
}

void DirectWriter::publish_extension(FileHandle& handle, const Extension& extension, ByteRange range,
                                     const WriteTail& tail, const Caller& caller) {
  KernelInode& node = *handle.get_node();
  const uint64_t previous_size = extension.get_previous_size();
  const ByteRange added_range{previous_size, range.end() - previous_size};
  const bool may_be_cached = node.get_page_cache().may_have_cached_pages(added_range);
  const ByteRange added_pages = intersect_ranges(added_range, {round_up_to_page(previous_size), range.end()});
  if (added_pages.length > 0 && node.get_page_cache().may_have_pages_beyond(previous_size)) {
    kernel_cache_.invalidate_pages(node, added_pages);
    wait_for_page_holders(node, caller);
  }
  // An O_DIRECT write of a page-cache handle holds the backing inode's lock.
  if (may_be_cached && !extension.is_mappable() && handle.get_mode() == HandleMode::kDirect &&
      kernel_cache_.get_backing_cache() != nullptr && node.get_handles().list_retired_generations().empty() &&
      write_tail_to_pages(node, previous_size, range, tail, caller)) {
    return;
  }
  if (extension.is_mappable()) {
    seal_last_page(node, previous_size);
    kernel_cache_.invalidate_retired_pages(node, added_range);
  } else {
    invalidate_changed_pages(node, added_range, may_be_cached);
  }
  wait_for_tail_readers(node, range, previous_size, caller);
  kernel_cache_.raise_size(node, range.end(), tail.last_byte);
  // This also drops a last page whose read could not wait for the size.
  if (extension.is_mappable() && range.end() > round_up_to_page(previous_size)) {
    const ByteRange padding = get_padding(previous_size);
    invalidate_changed_pages(node, padding, node.get_page_cache().may_have_cached_pages(padding));
  }
  kernel_cache_.invalidate_stored_page(node, range.end());
}

Status DirectWriter::write_tail_to_pages(KernelInode& node, uint64_t previous_size, ByteRange range,
                                         const WriteTail& tail, const Caller& caller) {
  BackingCache& backing = *kernel_cache_.get_backing_cache();
  const ByteRange padding = intersect_ranges(range, get_padding(previous_size));
  if (padding.length != tail.padding_bytes.size() || (padding.length > 0 && padding.offset != tail.padding_offset)) {
    return make_error(ErrorCode::kStale, "a discard has changed the size during the write");
  }
  if (padding.length > 0) {
    if (node.get_tail_readers().take_page_drop()) wait_for_tail_readers(node, range, previous_size, caller);
    TRY(backing.write_pages(node.get_current_id(), padding.offset, tail.padding_bytes));
  }
  if (range.end() > round_up_to_page(previous_size)) {
    TRY(backing.write_pages(node.get_current_id(), range.end() - 1, {&tail.last_byte, 1}));
  }
  if (padding.length > 0) node.get_page_cache().record_updated_pages(padding);
  return {};
}

// A repetition needs a page read between the end of the invalidation and the next statement, or during the former.
void DirectWriter::seal_last_page(KernelInode& node, uint64_t previous_size) {
  while (!node.get_page_cache().try_seal_last_page()) kernel_cache_.invalidate_pages(node, get_padding(previous_size));
}

// Before Linux 6.19, and in a backing inode, nothing else drops these pages.
void DirectWriter::invalidate_changed_pages(KernelInode& node, ByteRange range, bool may_be_cached) {
  if (range.length == 0) return;
  if (may_be_cached) {
    kernel_cache_.invalidate_pages(node, range);
  } else {
    kernel_cache_.invalidate_retired_pages(node, range);
  }
}

}  // namespace sparsefs::vfs
