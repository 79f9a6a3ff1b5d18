#include <sys/statvfs.h>

#include "fuse/request.h"

namespace sparsefs::fuse {
namespace {

constexpr uint64_t kStatfsBlockSize = 4 * kKiB;

// Clamps to the years 1678 to 2262, as local filesystems clamp to their ranges.
Timestamp convert_to_timestamp(const timespec& time) {
  constexpr int64_t kMaxSeconds = INT64_MAX / std::nano::den - 1;
  return Timestamp(std::chrono::seconds(std::clamp(time.tv_sec, -kMaxSeconds, kMaxSeconds)) +
                   std::chrono::nanoseconds(time.tv_nsec));
}

metadata::AttributeChange decode_attribute_change(const struct stat& attributes, int fields) {
  metadata::AttributeChange change;
  const auto has_field = [fields](int field) { return (fields & field) != 0; };
  const Timestamp now = get_wall_time();
  if (has_field(FUSE_SET_ATTR_MODE)) change.permissions = attributes.st_mode & vfs::kPermissionBits;
  if (has_field(FUSE_SET_ATTR_UID)) change.uid = attributes.st_uid;
  if (has_field(FUSE_SET_ATTR_GID)) change.gid = attributes.st_gid;
  if (has_field(FUSE_SET_ATTR_ATIME)) {
    change.atime = has_field(FUSE_SET_ATTR_ATIME_NOW) ? now : convert_to_timestamp(attributes.st_atim);
  }
  // The mtime of a truncation is committed with it.
  if (has_field(FUSE_SET_ATTR_MTIME) && !has_field(FUSE_SET_ATTR_SIZE)) {
    change.mtime = has_field(FUSE_SET_ATTR_MTIME_NOW) ? now : convert_to_timestamp(attributes.st_mtim);
  }
  change.has_explicit_time =
      (change.atime && !has_field(FUSE_SET_ATTR_ATIME_NOW)) || (change.mtime && !has_field(FUSE_SET_ATTR_MTIME_NOW));
  return change;
}

Status reply_attributes(fuse_req_t request, const vfs::InodeDescription& description) {
  const fuse_entry_param entry = encode_entry(request, description);
  fuse_reply_attr(request, &entry.attr, entry.attr_timeout);
  return {};
}

// See RootAccess. With no cache timeout, the next caller asks for the true mode.
void grant_root_search(Server& server, vfs::InodeDescription& root) {
  struct stat& attributes = root.attributes;
  const metadata::Permissions permissions{attributes.st_mode & vfs::kPermissionBits, attributes.st_uid,
                                          attributes.st_gid};
  if (!server.root_access.is_helper_excluded(permissions)) return;
  attributes.st_mode |= RootAccess::kSearchBits;
  root.cache_timeout = {};
  server.barrier.record_search_grant();
}

Status handle_getattr(Server& server, fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
  // The kernel names a handle only for a regular file.
  if (info != nullptr && info->fh != kHelperHandle) {
    vfs::DataPath::record_size_request(get_handle(info), get_caller(request));
  }
  const vfs::KernelInodePointer node = server.filesystem.get_inodes().get_node(node_id);
  // A flush or a read waits for the helper, whose paths must not wait for the metadata.
  const bool is_alias_path = node_id == vfs::kRootKernelInodeId || server.filesystem.get_inodes().get_file(*node);
  if (is_alias_path && server.barrier.is_helper_thread(fuse_req_ctx(request)->pid)) {
    vfs::InodeDescription description = server.filesystem.get_inodes().describe_node(*node);
    if (node_id == vfs::kRootKernelInodeId) grant_root_search(server, description);
    return reply_attributes(request, description);
  }
  return reply_attributes(request,
                          TRY(server.filesystem.get_attribute_operations().get_attributes(*node, get_caller(request))));
}

Status handle_setattr(Server& server, fuse_req_t request, fuse_ino_t node_id, struct stat* attributes, int fields,
                      fuse_file_info* info) {
  vfs::Filesystem& filesystem = server.filesystem;
  const vfs::KernelInodePointer node = filesystem.get_inodes().get_node(node_id);
  const auto reply_with_node = [&] {
    if (node_id == node->get_current_id()) node->mark_kernel_permissions_current();
    return reply_attributes(request, filesystem.get_inodes().describe_node(*node));
  };
  if (node_id == node->get_current_id()) node->get_write_gate().record_inode_lock();
  // A writer has removed the attribute that the handler of GETXATTR has reported.
  if (fields == 0 && has_passthrough_writer(server, *node)) return reply_with_node();
  // WriteBarrier::replace_size() needs only the reply. The kernel may have asked to clear the set-ID bits.
  if (server.barrier.is_helper_thread(fuse_req_ctx(request)->pid)) return reply_with_node();
  const bool has_size = (fields & FUSE_SET_ATTR_SIZE) != 0;
  if (has_size) {
    vfs::FileHandle* handle = info != nullptr ? &get_handle(info) : nullptr;
    const Status status = filesystem.truncate_file(node_id, handle, attributes->st_size, get_caller(request));
    if (!status) {
      // A truncation whose commit failed stays applied, but the kernel keeps its pages. Dropping them needs writeback,
      // which the kernel blocks until the reply.
      node->get_page_cache().end_shrink();
      reply_failure(server, request, status.error());
      if (handle == nullptr) server.notifier.invalidate_pages(*node, vfs::kWholeFile);
      return {};
    }
  }
  const metadata::AttributeChange change = decode_attribute_change(*attributes, fields);
  // A later writeback of earlier stores would count as a new write.
  if (change.mtime && change.has_explicit_time && node_id == node->get_current_id())
    TRY(filesystem.get_data_path().write_back_stores(*node, get_caller(request)));
  if (!has_size || change.permissions) {
    const Status status = filesystem.change_attributes(*node, change, get_caller(request));
    if (has_error_code(status, ErrorCode::kPermissionDenied)) return reply_errno(request, EPERM);
    TRY(status);
  }
  return reply_with_node();
}

Status handle_readlink(Server& server, fuse_req_t request, fuse_ino_t node_id) {
  vfs::InodeTable& inodes = server.filesystem.get_inodes();
  fuse_reply_readlink(request, inodes.get_inode(*inodes.get_node(node_id)).symlink_target.c_str());
  return {};
}

Status handle_statfs(Server& server, fuse_req_t request, fuse_ino_t) {
  const store::StoreUsage usage = TRY(server.filesystem.get_store_usage(get_caller(request)));
  struct statvfs result{};
  result.f_bsize = result.f_frsize = kStatfsBlockSize;
  result.f_blocks = usage.capacity_bytes / kStatfsBlockSize;
  result.f_bfree = result.f_bavail = usage.available_bytes / kStatfsBlockSize;
  result.f_namemax = metadata::kMaxNameLength;
  fuse_reply_statfs(request, &result);
  return {};
}

}  // namespace

void register_attribute_handlers(fuse_lowlevel_ops& operations) {
  operations.getattr = dispatch<handle_getattr>;
  operations.setattr = dispatch<handle_setattr>;
  operations.readlink = dispatch<handle_readlink>;
  operations.statfs = dispatch<handle_statfs>;
}

}  // namespace sparsefs::fuse
