#include "vfs/data/direct_writer.h"

#include <unistd.h>

#include "vfs/flush/flush_controller.h"
#include "vfs/io_error.h"

namespace sparsefs::vfs {
namespace {

uint64_t round_up_to_page(uint64_t offset) {
  const auto page_size = static_cast<uint64_t>(getpagesize());
  return (offset + page_size - 1) / page_size * page_size;
}

// The part of `range` that lies between the end of a file of `size` bytes and the end of its last page.
ByteRange find_padding(ByteRange range, uint64_t size) {
  const uint64_t begin = std::max(range.offset, size);
  const uint64_t end = std::min(range.end(), round_up_to_page(size));
  return begin < end ? ByteRange{begin, end - begin} : ByteRange{};
}

}  // namespace

Status apply_part(overlay::OpenFile& file, const overlay::StagedRange& write, ByteRange part,
                  std::optional<ThreadId> writer, overlay::DeferredWork& work) {
  overlay::StagedRange piece{part, write.bytes};
  piece.bytes.offset += part.offset - write.range.offset;
  return file.apply_write(piece, writer, work);
}

// The kernel raises its size only when the whole write() ends, which no request reports. If a reply with attributes
// changes that size first, the kernel truncates the page cache to it without the inode lock, possibly after later
// writes and stores. So it applies no such reply until raise_size() has given it the new size.
Status DirectWriter::apply_write(FileHandle& handle, ByteRange range, overlay::WriteData data,
                                 std::optional<uint8_t> last_byte, overlay::DeferredWork* work_after_reply,
                                 const Caller& caller) {
  KernelInode& node = *handle.get_node();
  const auto file = handle.get_file();
  const std::optional<ThreadId> writer = last_byte ? std::optional(caller.thread_id) : std::nullopt;
  std::optional<RunningChange> change;  // A discard must follow the change of the kernel's size.
  std::optional<uint64_t> size_before_extension;
  ByteRange padding{};
  Result<bool> may_be_cached = false;
  {
    // The invalidation waits for writeback, which may need the staging space that these two keep from being freed.
    const overlay::StagedRange write{range,
                                     TRY(convert_io_result(file->stage_bytes(std::move(data), caller.stop_token)))};
    overlay::DeferredWork own_work;
    overlay::DeferredWork& work =
        work_after_reply == nullptr || may_have_dirty_pages(handle, range) ? own_work : *work_after_reply;
    if (writer) change.emplace(TRY(handle.get_flush_controller().begin_application(handle, caller)));
    if (const uint64_t size = file->get_state().size; writer && range.end() > size) {
      size_before_extension = size;
      padding = find_padding(range, size);
      node.begin_extension(size);
    }
    const auto apply = [&](ByteRange) -> Status {
      // A mapping cannot extend its file.
      const uint64_t end = writer ? range.end() : std::min(range.end(), file->get_state().size);
      if (end <= range.offset) return {};
      return convert_io_result(apply_part(*file, write, {range.offset, end - range.offset}, writer, work));
    };
    may_be_cached = node.get_page_cache().apply_direct_write(range, apply, padding);
  }
  if (!size_before_extension) change.reset();
  if (may_be_cached) invalidate_changed_pages(node, range, *may_be_cached);
  if (may_be_cached && size_before_extension && last_byte) {
    wait_for_tail_readers(node, range, *size_before_extension, caller);
    kernel_cache_.raise_size(node, range.end(), *last_byte);
    if (padding.length > 0) {
      // raise_size() has invalidated the write's last page.
      if (round_up_to_page(range.end()) > round_up_to_page(padding.end())) {
        invalidate_changed_pages(node, padding, node.get_page_cache().may_have_cached_pages(padding));
      }
      node.get_page_cache().release_padding(padding);
    }
  }
  if (size_before_extension) node.end_extension();
  TRY(may_be_cached);
  return {};
}

void DirectWriter::wait_for_tail_readers(KernelInode& node, ByteRange range, uint64_t previous_size,
                                         const Caller& caller) {
  if (find_padding(range, previous_size).length == 0) return;
  const CallContext context{make_deadline(environment_.options.tail_reader_timeout), Priority::kCommit,
                            caller.stop_token};
  node.get_tail_readers().wait_for_threads(
      caller.thread_id, std::bind_front(&ProcessInspector::get_cpu_time_if_runnable, &processes_), context);
}

Status DirectWriter::apply_change(KernelInode& node, ByteRange range, const PageCacheGuard::Apply& apply) {
  invalidate_changed_pages(node, range, TRY(node.get_page_cache().apply_direct_write(range, apply)));
  return {};
}

// Before Linux 6.19 nothing else drops these pages.
void DirectWriter::invalidate_changed_pages(KernelInode& node, ByteRange range, bool may_be_cached) {
  if (may_be_cached) {
    kernel_cache_.invalidate_pages(node, range);
  } else {
    kernel_cache_.invalidate_retired_pages(node, range);
  }
}

bool DirectWriter::may_have_dirty_pages(FileHandle& handle, ByteRange range) {
  KernelInode& node = *handle.get_node();
  return mappable_files_.may_have_dirty_pages() && mappable_files_.is_mappable(node) &&
         range.offset < round_up_to_page(handle.get_file()->get_state().size) &&
         node.get_page_cache().may_have_cached_pages(range);
}

}  // namespace sparsefs::vfs
