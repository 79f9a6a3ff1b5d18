#include "vfs/data/range_cloner.h"

#include <unistd.h>

#include "vfs/flush/flush_controller.h"
#include "vfs/io_error.h"

namespace sparsefs::vfs {
namespace {

// Whether the pages that `range` touches hold no other bytes of a file of `size` bytes.
bool covers_whole_pages(ByteRange range, uint64_t size) {
  const auto page_size = static_cast<uint64_t>(getpagesize());
  return range.offset % page_size == 0 && (range.end() % page_size == 0 || range.end() >= size);
}

}  // namespace

Result<uint64_t> RangeCloner::clone_range(FileHandle& source, ByteRange source_range, FileHandle& target,
                                          uint64_t target_offset, const Caller& caller) {
  if (target.get_mode() != HandleMode::kDirect) {
    return make_error(ErrorCode::kUnsupported, "no FSYNC would follow a clone");
  }
  if (source.may_lack_edit()) return make_error(ErrorCode::kUnsupported, "only a read checks the source's first save");
  TRY(source.check_usable());
  source.mark_accessed();
  target.mark_accessed();
  TRY(target.get_flush_controller().begin_change(target, caller));
  target.get_node()->get_write_gate().record_inode_lock();
  TRY(direct_writer_.write_back_backing_pages(*source.get_node(), source_range));
  const auto file = target.get_file();
  auto clone = file->prepare_clone(*source.get_file(), source_range, caller.stop_token);
  if (!clone && std::ranges::contains(std::array{ErrorCode::kUnsupported, ErrorCode::kConflict, ErrorCode::kFenced},
                                      clone.error().code)) {
    return make_error(ErrorCode::kUnsupported, "{}", clone.error().message);
  }
  if (!clone) return convert_to_io_error(clone.error());
  TRY(source.check_usable());  // A discard during the call may have removed the writes of `source`.
  const ByteRange range{target_offset, clone->range.length + clone->remaining_length};
  if (range.length == 0) return 0;
  // After the reply the kernel drops every page that the clone touches, without writing it back.
  if (!covers_whole_pages(range, file->get_state().size) && !mappable_files_.try_begin_unaligned_clone(target)) {
    return make_error(ErrorCode::kUnsupported, "a clone would discard stores to the rest of its pages");
  }
  for (uint64_t offset = range.offset;;) {
    const auto apply = [&] { return file->apply_clone(*clone, offset); };
    const WriteGate::Admission admission = TRY(direct_writer_.admit_write(*target.get_node(), caller));
    {
      const RunningChange change = TRY(target.get_flush_controller().begin_application(target, caller));
      TRY(convert_io_result(direct_writer_.apply_change(target, {offset, clone->range.length}, apply, caller)));
    }
    offset += clone->range.length;
    if (offset == range.end()) return range.length;
    clone = file->prepare_clone_remainder(*clone, caller.stop_token);
    if (clone) continue;
    // The result is short, and ends at a page boundary for the reason above.
    const uint64_t end = offset - offset % kPageSize;
    if (end > range.offset) return end - range.offset;
    return convert_to_io_error(clone.error());
  }
}

}  // namespace sparsefs::vfs
