#include "fuse/barrier_protocol.h"
#include "fuse/request.h"

namespace sparsefs::fuse {
namespace {

void encode_handle(Server& server, const vfs::FileHandlePointer& handle, fuse_file_info* info) {
  info->fh = server.handles.add_handle(handle);
  info->direct_io = handle->get_mode() == vfs::HandleMode::kDirect;
  // An older kernel crashes if two parallel writes meet the writeback of a mapping (journal/older-kernels.md).
  info->parallel_direct_writes =
      info->direct_io && server.allows_parallel_writes && server.notifier.supports_direct_mappings();
  info->keep_cache = true;  // FileOpener has dropped the pages if they were those of another revision.
}

void destroy_handle(Server& server, const fuse_file_info* info) {
  server.filesystem.release_handle(get_handle(info));
  server.handles.remove_handle(info->fh);
}

Status handle_open(Server& server, fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
  if (server.barrier.is_helper_thread(fuse_req_ctx(request)->pid)) {
    info->fh = kHelperHandle;
    info->keep_cache = true;
    info->noflush = (info->flags & kHelperMappingFlag) != 0;
    info->direct_io = !info->noflush;  // The open of a page-cache handle waits for running parallel writes.
    fuse_reply_open(request, info);
    return {};
  }
  encode_handle(server, TRY(server.filesystem.open_file(node_id, info->flags, get_caller(request))), info);
  if (fuse_reply_open(request, info) != 0) destroy_handle(server, info);
  return {};
}

Status handle_create(Server& server, fuse_req_t request, fuse_ino_t parent_id, const char* name, mode_t mode,
                     fuse_file_info* info) {
  const metadata::EntryName entry_name = TRY(server.filesystem.get_name_operations().make_entry_name(parent_id, name));
  const auto created = TRY(server.filesystem.create_file(entry_name, mode, info->flags, get_caller(request)));
  encode_handle(server, created.handle, info);
  const fuse_entry_param entry = encode_entry(request, created.description);
  if (fuse_reply_create(request, &entry, info) != 0) destroy_handle(server, info);
  return {};
}

Status handle_flush(Server& server, fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
  if (info->fh != kHelperHandle) TRY(server.filesystem.close_descriptor(get_handle(info), get_caller(request, info)));
  return reply_success(request);
}

Status handle_fsync(Server& server, fuse_req_t request, fuse_ino_t, int, fuse_file_info* info) {
  TRY(server.filesystem.sync_file(get_handle(info), get_caller(request)));
  return reply_success(request);
}

Status handle_release(Server& server, fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
  if (info->fh != kHelperHandle) destroy_handle(server, info);
  return reply_success(request);
}

}  // namespace

void register_open_handlers(fuse_lowlevel_ops& operations) {
  operations.open = dispatch<handle_open>;
  operations.create = dispatch<handle_create>;
  operations.flush = dispatch<handle_flush>;
  operations.fsync = dispatch<handle_fsync>;
  operations.release = dispatch<handle_release>;
}

}  // namespace sparsefs::fuse
