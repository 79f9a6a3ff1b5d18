#include <fcntl.h>

#include "fuse/filesystem.h"

namespace sparsefs::fuse {
namespace {

// The kernel names a lock owner in direct reads and writes, and in no request of the page cache.
bool is_direct_request(const fuse_file_info& info) { return info.lock_owner != 0; }

Status handle_read(Filesystem&, fuse_req_t request, fuse_ino_t, size_t size, off_t offset, fuse_file_info* info) {
  auto& handle = get_handle<FileHandle>(info);
  if (is_direct_request(*info)) {
    set_handle_active(handle, true);
  } else {
    handle.file->mark_mapped();
    handle.node->page_cache.record_page_read({static_cast<uint64_t>(offset), size});
  }
  const Buffer bytes = TRY(convert_io_result(handle.file->read({static_cast<uint64_t>(offset), size})));
  fuse_reply_buf(request, reinterpret_cast<const char*>(bytes.data()), bytes.size());
  return {};
}

// Applies a change that bypasses the page cache.
Status apply_direct_change(const Filesystem& filesystem, KernelInode& node, ByteRange range,
                           const PageCacheGuard::Apply& apply) {
  if (TRY(node.page_cache.apply_direct_write(range, apply))) {
    // Before Linux 6.19 nothing else drops these pages. It waits for their reads and writeback, which other threads
    // serve, so no lock may be held here.
    fuse_lowlevel_notify_inval_inode(filesystem.kernel_session, node.id, range.offset, range.length);
  }
  return {};
}

Status apply_write(const Filesystem& filesystem, const FileHandle& handle, const fuse_file_info& info,
                   const overlay::StagedRange& write, overlay::WriterId thread_id) {
  const auto apply = [&](ByteRange range) {
    overlay::StagedRange piece{range, write.bytes};
    piece.bytes.offset += range.offset - write.range.offset;
    return handle.file->apply_write(piece, info.writepage ? std::nullopt : std::optional(thread_id));
  };
  PageCacheGuard& page_cache = handle.node->page_cache;
  if (info.writepage) return page_cache.apply_writeback(write.range, std::ref(apply));
  if (!is_direct_request(info)) return page_cache.apply_cached_write(write.range, std::ref(apply));
  return apply_direct_change(filesystem, *handle.node, write.range, std::ref(apply));
}

Status handle_write(Filesystem& filesystem, fuse_req_t request, fuse_ino_t, const char* data, size_t size, off_t offset,
                    fuse_file_info* info) {
  auto& handle = get_handle<FileHandle>(info);
  if (!info->writepage) {
    // No FSYNC follows RWF_DSYNC on a direct handle, and committing each request would publish torn writes.
    if (handle.is_direct && (info->flags & O_DSYNC) != 0) {
      return make_error(ErrorCode::kUnsupported, "RWF_DSYNC and RWF_SYNC need a handle opened with O_DSYNC");
    }
    set_handle_active(handle, true);
    TRY(clear_set_id_bits(filesystem, request, *handle.node));
    if (handle.node->has_unknown_kernel_size && (info->flags & O_APPEND) != 0) offset = handle.file->get_state().size;
  }
  if (size > 0) {
    const overlay::StagedRange write{{static_cast<uint64_t>(offset), size},
                                     TRY(convert_io_result(handle.file->stage_bytes(as_byte_span({data, size}))))};
    TRY(convert_io_result(apply_write(filesystem, handle, *info, write, get_thread_id(request))));
  }
  fuse_reply_write(request, size);
  return {};
}

// Reserves no space: the store allocates it at upload.
Status handle_fallocate(Filesystem& filesystem, fuse_req_t request, fuse_ino_t, int mode, off_t offset, off_t length,
                        fuse_file_info* info) {
  constexpr int kClearModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if ((mode & ~(kClearModes | FALLOC_FL_KEEP_SIZE)) != 0) return make_error(ErrorCode::kUnsupported, "fallocate mode");
  const ByteRange range{static_cast<uint64_t>(offset), static_cast<uint64_t>(length)};
  const auto& handle = get_handle<FileHandle>(info);
  const bool clear = (mode & kClearModes) != 0;
  const auto apply = [&](ByteRange) {
    return handle.file->allocate_range(range, clear, (mode & FALLOC_FL_KEEP_SIZE) == 0);
  };
  TRY(convert_io_result(handle.file->wait_for_backlog()));
  TRY(convert_io_result(clear ? apply_direct_change(filesystem, *handle.node, range, apply) : apply(range)));
  return reply_success(request);
}

Status handle_lseek(Filesystem& filesystem, fuse_req_t request, fuse_ino_t node_id, off_t offset, int whence,
                    fuse_file_info* info) {
  const auto& handle = get_handle<FileHandle>(info);
  // Stores to a mapping are data, but are unknown here until their pages are written back, which this forces.
  if (handle.node->page_cache.may_have_cached_pages()) {
    fuse_lowlevel_notify_inval_inode(filesystem.kernel_session, node_id, 0, 0);
  }
  const auto start = static_cast<uint64_t>(offset);
  const uint64_t size = handle.file->get_state().size;
  uint64_t found = size;
  if (start < size) {
    found = TRY(convert_io_result(whence == SEEK_DATA ? handle.file->find_data(start) : handle.file->find_hole(start)));
  }
  if (start >= size || (whence == SEEK_DATA && found >= size)) {
    fuse_reply_err(request, ENXIO);
  } else {
    fuse_reply_lseek(request, static_cast<off_t>(found));
  }
  return {};
}

// On EOPNOTSUPP the kernel copies the bytes itself.
Status handle_copy_file_range(Filesystem& filesystem, fuse_req_t request, fuse_ino_t, off_t source_offset,
                              fuse_file_info* source_info, fuse_ino_t, off_t target_offset, fuse_file_info* target_info,
                              size_t length, int) {
  constexpr uint64_t kMaxLength = 2 * kGiB;  // The reply has 32 bits.
  const ByteRange source_range{static_cast<uint64_t>(source_offset), std::min<uint64_t>(length, kMaxLength)};
  auto& target = get_handle<FileHandle>(target_info);
  if (!target.is_direct) return make_error(ErrorCode::kUnsupported, "no FSYNC would follow a clone");
  set_handle_active(target, true);
  const auto clone = target.file->prepare_clone(*get_handle<FileHandle>(source_info).file, source_range);
  if (!clone && std::ranges::contains(std::array{ErrorCode::kUnsupported, ErrorCode::kConflict, ErrorCode::kFenced},
                                      clone.error().code)) {
    return make_error(ErrorCode::kUnsupported, "{}", clone.error().message);
  }
  if (!clone) return convert_to_io_error(clone.error());
  const ByteRange range{static_cast<uint64_t>(target_offset), clone->range.length};
  const auto apply = [&](ByteRange) { return target.file->apply_clone(*clone, range.offset); };
  if (range.length > 0) TRY(convert_io_result(apply_direct_change(filesystem, *target.node, range, apply)));
  fuse_reply_write(request, range.length);
  return {};
}

}  // namespace

void register_data_handlers(fuse_lowlevel_ops& operations) {
  operations.read = dispatch<handle_read>;
  operations.write = dispatch<handle_write>;
  operations.fallocate = dispatch<handle_fallocate>;
  operations.lseek = dispatch<handle_lseek>;
  operations.copy_file_range = dispatch<handle_copy_file_range>;
}

}  // namespace sparsefs::fuse
