// The requests of the backing mount that differ from those of a single mount (journal/stacked-mounts.md).

#include <charconv>

#include "fuse/request.h"

namespace sparsefs::fuse {
namespace {

constexpr double kEntrySeconds = 1e9;
// Only a GETATTR tells a reader at the end of a file that the mount has crashed or stopped.
constexpr double kAttributeSeconds = 1;

struct stat make_attributes(uint64_t node_id, uint64_t size) {
  struct stat attributes{};
  attributes.st_ino = node_id;
  attributes.st_mode = node_id == FUSE_ROOT_ID ? S_IFDIR | S_IRWXU : S_IFREG | S_IRWXU;
  attributes.st_nlink = 1;
  attributes.st_size = static_cast<off_t>(size);
  return attributes;
}

Status handle_lookup(Server& server, fuse_req_t request, fuse_ino_t, const char* name) {
  uint64_t node_id = 0;
  std::from_chars(name, name + std::strlen(name), node_id);
  const std::optional<uint64_t> size = server.notifier.get_backing_files()->find_initial_size(node_id);
  if (!size) return reply_errno(request, ENOENT);
  server.notifier.invalidate_backing_attributes(node_id);  // An existing inode must ignore this size.
  const fuse_entry_param entry{.ino = node_id,
                               .attr = make_attributes(node_id, *size),
                               .attr_timeout = kAttributeSeconds,
                               .entry_timeout = kEntrySeconds};
  fuse_reply_entry(request, &entry);
  return {};
}

Status handle_getattr(Server& server, fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
  const vfs::Caller caller = get_caller(request);
  double timeout_seconds = kAttributeSeconds;
  if (info != nullptr && info->fh != kHelperHandle) {
    vfs::DataPath::record_size_request(get_handle(info), caller);
    if (get_handle(info).get_node()->get_tail_readers().needs_announcements()) timeout_seconds = 0;
  }
  const uint64_t size =
      node_id == FUSE_ROOT_ID ? 0 : TRY(server.notifier.get_backing_files()->get_reply_size(node_id, caller.thread_id));
  // A write advances the inode's attr_version just before it raises the size. After a request in between, the kernel
  // would apply the previous size, and zero the appended bytes. The invalidation makes it ignore this reply.
  if (info != nullptr && info->fh != kHelperHandle && size < get_handle(info).get_file()->get_state().size)
    server.notifier.invalidate_backing_attributes(node_id);
  const struct stat attributes = make_attributes(node_id, size);
  fuse_reply_attr(request, &attributes, timeout_seconds);
  return {};
}

Status handle_open(Server& server, fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
  info->fh = server.notifier.get_backing_files()
                 ->claim_handle(node_id, get_caller(request).thread_id, info->flags)
                 .value_or(kHelperHandle);
  info->keep_cache = true;
  info->noflush = true;
  // No read or write reaches a direct handle here. But each mmap() of it drops the pages, so that PageFaultTable sees
  // the faults of the new mapping.
  info->direct_io = info->fh != kHelperHandle && get_handle(info).is_mappable() &&
                    get_handle(info).get_mode() == vfs::HandleMode::kDirect;
  if (info->fh != kHelperHandle) server.read_ahead.prepare_open(info->flags);
  if (fuse_reply_open(request, info) != 0 && info->fh != kHelperHandle) release_kernel_handle(server, info);
  return {};
}

Status handle_fsync(Server& server, fuse_req_t request, fuse_ino_t, int, fuse_file_info* info) {
  if (info->fh == kHelperHandle) return reply_success(request);
  vfs::FileHandle& handle = get_handle(info);
  const vfs::Caller caller = replace_credentials(get_caller(request), handle);
  const bool ends_write = handle.is_synchronous_writer(caller.thread_id);
  const Status status = server.filesystem.sync_file(handle, caller, vfs::SyncSource::kBackingFile);
  if (ends_write) server.filesystem.get_data_path().finish_passthrough_write(*handle.get_node(), status);
  TRY(status);
  return reply_success(request);
}

Status handle_release(Server& server, fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
  if (info->fh != kHelperHandle) release_kernel_handle(server, info);
  return reply_success(request);
}

}  // namespace

void register_backing_handlers(fuse_lowlevel_ops& operations) {
  register_page_handlers(operations);
  operations.lookup = dispatch<handle_lookup>;
  operations.getattr = dispatch<handle_getattr>;
  operations.open = dispatch<handle_open>;
  operations.fsync = dispatch<handle_fsync>;
  operations.release = dispatch<handle_release>;
}

}  // namespace sparsefs::fuse
