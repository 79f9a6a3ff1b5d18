#include "fuse/barrier_protocol.h"
#include "fuse/request.h"

namespace sparsefs::fuse {
namespace {

// Releases the handle if it fails.
Status encode_handle(Server& server, const vfs::FileHandlePointer& handle, const vfs::Caller& caller,
                     fuse_file_info* info) {
  info->fh = server.handles.add_handle(handle);
  info->direct_io = handle->get_mode() == vfs::HandleMode::kDirect;
  BackingFileTable* const backing_files = server.notifier.get_backing_files();
  if (backing_files == nullptr) {
    info->keep_cache = true;  // FileOpener has dropped the pages if they were those of another revision.
    server.read_ahead.prepare_open(info->flags);
    return {};
  }
  const auto refresh_size = [&] {
    const CallContext context{make_deadline(server.io_timeout), Priority::kCommit, caller.stop_token};
    return server.notifier.refresh_backing_size(*handle->get_node(), *handle->get_file(), context);
  };
  const Result<int32_t> backing_id = backing_files->add_handle(info->fh, *handle, refresh_size);
  if (!backing_id) release_kernel_handle(server, info);
  info->backing_id = TRY(backing_id);
  info->parallel_direct_writes = info->direct_io;
  return {};
}

Status handle_open(Server& server, fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
  if (server.barrier.is_helper_thread(fuse_req_ctx(request)->pid)) {
    info->fh = kHelperHandle;
    info->keep_cache = true;
    info->noflush = (info->flags & kHelperMappingFlag) != 0;
    fuse_reply_open(request, info);
    return {};
  }
  const vfs::Caller caller = get_caller(request);
  TRY(encode_handle(server, TRY(server.filesystem.open_file(node_id, info->flags, caller)), caller, info));
  if (fuse_reply_open(request, info) != 0) release_kernel_handle(server, info);
  return {};
}

Status handle_create(Server& server, fuse_req_t request, fuse_ino_t parent_id, const char* name, mode_t mode,
                     fuse_file_info* info) {
  const metadata::EntryName entry_name = TRY(server.filesystem.get_name_operations().make_entry_name(parent_id, name));
  const auto created = TRY(server.filesystem.create_file(entry_name, mode, info->flags, get_caller(request)));
  if (const Status status = encode_handle(server, created.handle, get_caller(request), info); !status) {
    server.filesystem.get_inodes().forget_node(created.description.id, 1);
    return status;
  }
  const fuse_entry_param entry = encode_entry(request, created.description);
  if (fuse_reply_create(request, &entry, info) != 0) release_kernel_handle(server, info);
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
  if (info->fh == kHelperHandle) return reply_success(request);
  if (server.notifier.get_backing_files() != nullptr) {
    get_handle(info).record_last_close();
    server.filesystem.get_file_locks().release_description(get_handle(info));
  }
  release_kernel_handle(server, info);
  return reply_success(request);
}

}  // namespace

void release_kernel_handle(Server& server, const fuse_file_info* info) {
  BackingFileTable* const backing_files = server.notifier.get_backing_files();
  if (backing_files != nullptr && !backing_files->release_handle(info->fh)) return;
  server.filesystem.release_handle(get_handle(info));
  server.handles.remove_handle(info->fh);
}

void register_open_handlers(fuse_lowlevel_ops& operations) {
  operations.open = dispatch<handle_open>;
  operations.create = dispatch<handle_create>;
  operations.flush = dispatch<handle_flush>;
  operations.fsync = dispatch<handle_fsync>;
  operations.release = dispatch<handle_release>;
}

}  // namespace sparsefs::fuse
