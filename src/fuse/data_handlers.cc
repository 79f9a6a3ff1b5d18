#include "fuse/request.h"
#include "fuse/write_poller.h"
#include "fuse/write_receiver.h"

namespace sparsefs::fuse {
namespace {

// The kernel names a lock owner in direct reads and writes, and in no request of the page cache.
vfs::IoPath decode_io_path(const fuse_file_info& info) {
  if (info.writepage) return vfs::IoPath::kWriteback;
  return info.lock_owner != 0 ? vfs::IoPath::kDirect : vfs::IoPath::kPageCache;
}

Status reply_with_range(Server& server, fuse_req_t request, ByteRange range, vfs::IoPath path, fuse_file_info* info) {
  std::optional<KernelNotifier::BackgroundRequest> background_request;
  if (path != vfs::IoPath::kDirect) background_request.emplace(server.notifier);
  const Buffer bytes = TRY(server.filesystem.read_range(get_handle(info), range, path, get_caller(request, info)));
  fuse_reply_buf(request, reinterpret_cast<const char*>(bytes.data()), bytes.size());
  return {};
}

Status handle_read(Server& server, fuse_req_t request, fuse_ino_t node_id, size_t size, off_t offset,
                   fuse_file_info* info) {
  if (info->fh == kHelperHandle) return make_error(ErrorCode::kUnsupported, "the barrier helper reads no page");
  const ByteRange range{static_cast<uint64_t>(offset), size};
  const vfs::IoPath path = decode_io_path(*info);
  if (path == vfs::IoPath::kPageCache) server.notifier.prepare_mappable_pages(node_id, range);
  return reply_with_range(server, request, range, path, info);
}

Status handle_outer_read(Server& server, fuse_req_t request, fuse_ino_t node_id, size_t size, off_t offset,
                         fuse_file_info* info) {
  const ByteRange range{static_cast<uint64_t>(offset), size};
  if (server.notifier.get_backing_files() == nullptr || decode_io_path(*info) == vfs::IoPath::kDirect) {
    return handle_read(server, request, node_id, size, offset, info);
  }
  // Only read-ahead advice fills outer pages through such a handle, and nothing would read them. The read still
  // fills the block cache.
  if (get_handle(info).get_mode() == vfs::HandleMode::kPageCache) {
    const KernelNotifier::BackgroundRequest background_request(server.notifier);
    TRY(server.filesystem.get_data_path().read_range(get_handle(info), range, vfs::IoPath::kOuterCache,
                                                     get_caller(request, info)));
    return reply_errno(request, EOPNOTSUPP);
  }
  server.notifier.prepare_outer_pages(node_id, *get_handle(info).get_node(), range);
  return reply_with_range(server, request, range, vfs::IoPath::kOuterCache, info);
}

Status handle_write(Server& server, fuse_req_t request, fuse_ino_t node_id, const char* data, size_t size, off_t offset,
                    fuse_file_info* info) {
  Buffer payload = take_write_payload();
  CHECK(payload.empty() || payload.size() == size);
  if (info->fh == kHelperHandle) {  // The file has the bytes of BackingCache::write_pages() already.
    fuse_reply_write(request, size);
    return {};
  }
  const ByteRange range{static_cast<uint64_t>(offset), size};
  const vfs::IoPath path = decode_io_path(*info);
  overlay::DeferredWork work_after_reply;
  vfs::WriteRequest write{.offset = range.offset,
                          .bytes = payload.empty() ? as_byte_span({data, size}) : payload.span(),
                          .path = path,
                          .flags = info->flags,
                          .buffer = std::move(payload),
                          .work_after_reply = &work_after_reply};
  std::optional<KernelNotifier::BackgroundRequest> background_request;
  if (path == vfs::IoPath::kWriteback) background_request.emplace(server.notifier);
  const bool is_outer_write = path == vfs::IoPath::kDirect && get_handle(info).get_mode() == vfs::HandleMode::kDirect;
  vfs::Caller caller = get_caller(request, info);
  if (server.notifier.get_backing_files() != nullptr && !is_outer_write && path != vfs::IoPath::kWriteback)
    caller = replace_credentials(caller, get_handle(info));
  TRY(server.filesystem.get_data_path().write_range(get_handle(info), std::move(write), caller));
  if (is_outer_write) server.notifier.invalidate_outer_pages(node_id, range);
  record_write_reply();
  fuse_reply_write(request, size);
  // The read of an outer page may wait for a write of the backing mount. PageExclusion covers the pages of writeback.
  if (!is_outer_write && path != vfs::IoPath::kWriteback) server.notifier.invalidate_outer_pages(node_id, range);
  return {};
}

// For madvise(MADV_REMOVE), the kernel sends this to the backing mount, and changes that inode alone.
Status handle_fallocate(Server& server, fuse_req_t request, fuse_ino_t node_id, int mode, off_t offset, off_t length,
                        fuse_file_info* info) {
  if (info->fh == kHelperHandle) return make_error(ErrorCode::kUnsupported, "the barrier helper changes no file");
  const ByteRange range{static_cast<uint64_t>(offset), static_cast<uint64_t>(length)};
  TRY(server.filesystem.get_data_path().allocate_range(get_handle(info), range, mode, get_caller(request)));
  if (server.notifier.get_backing_files() != nullptr) {
    server.notifier.invalidate_attributes(*get_handle(info).get_node());
    server.notifier.invalidate_outer_pages(node_id, range);
  }
  return reply_success(request);
}

Status handle_lseek(Server& server, fuse_req_t request, fuse_ino_t, off_t offset, int whence, fuse_file_info* info) {
  const vfs::SeekTarget target = whence == SEEK_DATA ? vfs::SeekTarget::kData : vfs::SeekTarget::kHole;
  if (const auto found =
          TRY(server.filesystem.get_data_path().find_offset(get_handle(info), offset, target, get_caller(request)))) {
    fuse_reply_lseek(request, static_cast<off_t>(*found));
  } else {
    fuse_reply_err(request, ENXIO);
  }
  return {};
}

Status handle_copy_file_range(Server& server, fuse_req_t request, fuse_ino_t, off_t source_offset,
                              fuse_file_info* source_info, fuse_ino_t, off_t target_offset, fuse_file_info* target_info,
                              size_t length, int) {
  constexpr uint64_t kMaxLength = 2 * kGiB;  // The reply has 32 bits.
  const ByteRange source_range{static_cast<uint64_t>(source_offset), std::min<uint64_t>(length, kMaxLength)};
  const uint64_t cloned_length = TRY(server.filesystem.get_data_path().get_cloner().clone_range(
      get_handle(source_info), source_range, get_handle(target_info), target_offset, get_caller(request)));
  fuse_reply_write(request, cloned_length);
  return {};
}

// The session reads every request into one memory buffer.
void handle_retrieval_result(fuse_req_t request, void* cookie, fuse_ino_t node_id, off_t offset, fuse_bufvec* buffers) {
  const ByteSpan bytes(static_cast<const uint8_t*>(buffers->buf[0].mem), buffers->buf[0].size);
  static_cast<Server*>(fuse_req_userdata(request))
      ->notifier.get_retriever()
      .handle_result(cookie, node_id, offset, bytes);
  fuse_reply_none(request);
}

}  // namespace

void register_page_handlers(fuse_lowlevel_ops& operations) {
  operations.read = dispatch<handle_read>;
  operations.write = dispatch<handle_write>;
  operations.fallocate = dispatch<handle_fallocate>;
  operations.retrieve_reply = handle_retrieval_result;
}

void register_data_handlers(fuse_lowlevel_ops& operations) {
  register_page_handlers(operations);
  operations.read = dispatch<handle_outer_read>;
  operations.lseek = dispatch<handle_lseek>;
  operations.copy_file_range = dispatch<handle_copy_file_range>;
}

}  // namespace sparsefs::fuse
