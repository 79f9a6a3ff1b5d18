#include "vfs/data_path.h"

#include "vfs/io_error.h"

namespace sparsefs::vfs {

DataPath::DataPath(const Environment& environment, AttributeOperations& attributes, FileCommitter& committer)
    : kernel_cache_(environment.services.kernel_cache), attributes_(attributes), committer_(committer) {}

HandleMode DataPath::choose_handle_mode(KernelInode&, int open_flags) {
  // Only a page-cache handle gets an FSYNC after each O_DSYNC write. O_SYNC includes the O_DSYNC bit.
  return (open_flags & O_DSYNC) == 0 ? HandleMode::kDirect : HandleMode::kPageCache;
}

Result<Buffer> DataPath::read_range(FileHandle& handle, ByteRange range, IoPath path) {
  TRY(handle.check_usable());
  if (path == IoPath::kDirect) {
    handle.mark_active();
  } else {
    handle.get_file()->mark_mapped();
    handle.get_node()->get_page_cache().record_page_read(range);
  }
  return convert_io_result(handle.get_file()->read(range));
}

Status DataPath::write_range(FileHandle& handle, const WriteRequest& request, const Caller& caller) {
  KernelInode& node = *handle.get_node();
  ByteRange range{request.offset, request.bytes.size()};
  if (request.path == IoPath::kWriteback) {
    TRY(committer_.begin_writeback(handle));
  } else {
    // No FSYNC follows RWF_DSYNC on a direct handle, and committing each request would publish torn writes.
    if (handle.get_mode() == HandleMode::kDirect && (request.flags & O_DSYNC) != 0) {
      return make_error(ErrorCode::kUnsupported, "RWF_DSYNC and RWF_SYNC need a handle opened with O_DSYNC");
    }
    TRY(committer_.begin_change(handle, caller));
    TRY(attributes_.clear_set_id_bits(node, caller));
    if (node.has_unknown_kernel_size() && (request.flags & O_APPEND) != 0)
      range.offset = handle.get_file()->get_state().size;
  }
  if (range.length == 0) return {};
  const overlay::StagedRange write{range, TRY(convert_io_result(handle.get_file()->stage_bytes(request.bytes)))};
  return convert_io_result(apply_write(handle, write, request.path, caller.thread_id));
}

Status DataPath::allocate_range(FileHandle& handle, ByteRange range, int mode, const Caller& caller) {
  constexpr int kClearModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if ((mode & ~(kClearModes | FALLOC_FL_KEEP_SIZE)) != 0) {
    return make_error(ErrorCode::kUnsupported, "fallocate mode {:#x}", mode);
  }
  TRY(committer_.begin_change(handle, caller));
  const bool clear = (mode & kClearModes) != 0;
  const auto apply = [&](ByteRange) {
    return handle.get_file()->allocate_range(range, clear, (mode & FALLOC_FL_KEEP_SIZE) == 0);
  };
  TRY(convert_io_result(handle.get_file()->wait_for_backlog()));
  return convert_io_result(clear ? apply_direct_change(*handle.get_node(), range, apply) : apply(range));
}

Result<std::optional<uint64_t>> DataPath::find_offset(FileHandle& handle, uint64_t start, SeekTarget target) {
  TRY(handle.check_usable());
  KernelInode& node = *handle.get_node();
  const auto file = handle.get_file();
  // Stores to a mapping are data, but are unknown here until their pages are written back, which this forces.
  if (node.get_page_cache().may_have_cached_pages()) kernel_cache_.invalidate_pages(node.get_id(), kWholeFile);
  const uint64_t size = file->get_state().size;
  if (start >= size) return std::nullopt;
  const uint64_t offset =
      TRY(convert_io_result(target == SeekTarget::kData ? file->find_data(start) : file->find_hole(start)));
  if (target == SeekTarget::kData && offset >= size) return std::nullopt;
  return offset;
}

Result<uint64_t> DataPath::clone_range(FileHandle& source, ByteRange source_range, FileHandle& target,
                                       uint64_t target_offset, const Caller& caller) {
  if (target.get_mode() != HandleMode::kDirect)
    return make_error(ErrorCode::kUnsupported, "no FSYNC would follow a clone");
  TRY(source.check_usable());
  TRY(committer_.begin_change(target, caller));
  const auto clone = target.get_file()->prepare_clone(*source.get_file(), source_range);
  if (!clone && std::ranges::contains(std::array{ErrorCode::kUnsupported, ErrorCode::kConflict, ErrorCode::kFenced},
                                      clone.error().code)) {
    return make_error(ErrorCode::kUnsupported, "{}", clone.error().message);
  }
  if (!clone) return convert_to_io_error(clone.error());
  const ByteRange range{target_offset, clone->range.length};
  const auto apply = [&](ByteRange) { return target.get_file()->apply_clone(*clone, range.offset); };
  if (range.length > 0) TRY(convert_io_result(apply_direct_change(*target.get_node(), range, apply)));
  return range.length;
}

Status DataPath::apply_write(FileHandle& handle, const overlay::StagedRange& write, IoPath path, ThreadId thread_id) {
  const auto apply = [&](ByteRange range) {
    overlay::StagedRange piece{range, write.bytes};
    piece.bytes.offset += range.offset - write.range.offset;
    return handle.get_file()->apply_write(piece, path == IoPath::kWriteback ? std::nullopt : std::optional(thread_id));
  };
  PageCacheGuard& page_cache = handle.get_node()->get_page_cache();
  if (path == IoPath::kWriteback) return page_cache.apply_writeback(write.range, std::ref(apply));
  if (path == IoPath::kPageCache) return page_cache.apply_cached_write(write.range, std::ref(apply));
  return apply_direct_change(*handle.get_node(), write.range, std::ref(apply));
}

Status DataPath::apply_direct_change(KernelInode& node, ByteRange range, const PageCacheGuard::Apply& apply) {
  // Before Linux 6.19 nothing else drops these pages.
  if (TRY(node.get_page_cache().apply_direct_write(range, apply))) kernel_cache_.invalidate_pages(node.get_id(), range);
  return {};
}

}  // namespace sparsefs::vfs
