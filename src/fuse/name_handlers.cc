#include <cstdio>

#include "fuse/crash_recovery.h"
#include "fuse/nested_mounts.h"
#include "fuse/request.h"

namespace sparsefs::fuse {
namespace {

Status reply_entry(fuse_req_t request, const vfs::InodeDescription& description) {
  const fuse_entry_param entry = encode_entry(request, description);
  record_node(*static_cast<Server*>(fuse_req_userdata(request)), description);
  fuse_reply_entry(request, &entry);
  return {};
}

// After any error but ENOMEM, the kernel may take the name for removed, and detach the mounts on and below it.
Status reply_lookup_failure(Server& server, fuse_req_t request, const Error& error) {
  const int error_number = choose_error_number(server, error);
  const bool must_keep_name =
      error_number == EINTR || (error_number == EIO && has_nested_mount(server.connection.identity.device));
  return reply_errno(request, must_keep_name ? ENOMEM : error_number);
}

Status check_root_lookup(Server& server, fuse_req_t request, fuse_ino_t parent_id) {
  if (parent_id != vfs::kRootKernelInodeId) return {};
  vfs::InodeTable& inodes = server.filesystem.get_inodes();
  const Status status = server.root_access.check_lookup(inodes.get_inode(*inodes.get_node(parent_id)).get_permissions(),
                                                        get_caller(request));
  return status || server.barrier.is_helper_thread(fuse_req_ctx(request)->pid) ? Status() : status;
}

Status handle_lookup(Server& server, fuse_req_t request, fuse_ino_t parent_id, const char* name) {
  if (const auto node_id = server.barrier.parse_alias(name, fuse_req_ctx(request)->pid)) {
    auto description = server.filesystem.get_inodes().lookup_open_node(*node_id);
    if (!description) return make_error(ErrorCode::kNotFound, "the file is not open");
    description->id = vfs::decode_exact_generation(*node_id).value_or(description->id);
    return reply_entry(request, *description);
  }
  if (!check_root_lookup(server, request, parent_id)) {
    return reply_errno(request, has_nested_mount(server.connection.identity.device) ? ENOMEM : EACCES);  // As above.
  }
  const auto description = server.filesystem.get_name_resolver().lookup_entry(parent_id, name, get_caller(request));
  return description ? reply_entry(request, *description) : reply_lookup_failure(server, request, description.error());
}

Status handle_forget(Server& server, fuse_req_t request, fuse_ino_t node_id, uint64_t lookup_count) {
  // After a crash, the kernel also forgets nodes that this process never had.
  if (vfs::InodeTable& inodes = server.filesystem.get_inodes(); inodes.has_node(node_id)) {
    const vfs::KernelInodePointer node = inodes.get_node(node_id);
    const uint32_t mode = inodes.get_inode(*node).mode;
    inodes.forget_node(node_id, lookup_count);
    record_forget(server, *node);
    if (server.notifier.get_backing_files() != nullptr && !inodes.has_node(node_id) && !S_ISDIR(mode)) {
      if (node->get_page_cache().may_have_cached_pages()) server.workers.begin_blocking_forget();
      server.notifier.evict_backing_file(node_id);
    }
  }
  fuse_reply_none(request);
  return {};
}

Status create_entry(Server& server, fuse_req_t request, fuse_ino_t parent_id, const char* name,
                    const metadata::Inode& prototype) {
  vfs::NameOperations& names = server.filesystem.get_name_operations();
  const metadata::EntryName entry_name = TRY(names.make_entry_name(parent_id, name));
  return reply_entry(request, TRY(names.create_entry(entry_name, prototype, get_caller(request))));
}

Status handle_mknod(Server& server, fuse_req_t request, fuse_ino_t parent_id, const char* name, mode_t mode,
                    dev_t device) {
  return create_entry(server, request, parent_id, name, {.mode = mode, .device = device});
}

Status handle_mkdir(Server& server, fuse_req_t request, fuse_ino_t parent_id, const char* name, mode_t mode) {
  return create_entry(server, request, parent_id, name, {.mode = S_IFDIR | mode});
}

Status handle_symlink(Server& server, fuse_req_t request, const char* target, fuse_ino_t parent_id, const char* name) {
  return create_entry(server, request, parent_id, name, {.mode = S_IFLNK | 0777, .symlink_target = target});
}

Status handle_link(Server& server, fuse_req_t request, fuse_ino_t node_id, fuse_ino_t parent_id, const char* name) {
  vfs::NameOperations& names = server.filesystem.get_name_operations();
  const metadata::EntryName entry_name = TRY(names.make_entry_name(parent_id, name));
  return reply_entry(request, TRY(server.filesystem.link_entry(*server.filesystem.get_inodes().get_node(node_id),
                                                               entry_name, get_caller(request))));
}

Status handle_unlink(Server& server, fuse_req_t request, fuse_ino_t parent_id, const char* name) {
  vfs::NameOperations& names = server.filesystem.get_name_operations();
  const metadata::EntryName entry_name = TRY(names.make_entry_name(parent_id, name));
  const vfs::KernelInodePointer node = server.filesystem.get_inodes().get_names().find_bound_node(entry_name);
  TRY(server.filesystem.unlink_entry(entry_name, get_caller(request)));
  record_name_change(server, node);
  return reply_success(request);
}

Status handle_rmdir(Server& server, fuse_req_t request, fuse_ino_t parent_id, const char* name) {
  vfs::NameOperations& names = server.filesystem.get_name_operations();
  const metadata::EntryName entry_name = TRY(names.make_entry_name(parent_id, name));
  const vfs::KernelInodePointer node = server.filesystem.get_inodes().get_names().find_bound_node(entry_name);
  TRY(names.remove_directory(entry_name, get_caller(request)));
  record_name_change(server, node);
  return reply_success(request);
}

Result<metadata::RenameMode> decode_rename_flags(unsigned flags) {
  if (flags == 0) return metadata::RenameMode::kReplace;
  if (flags == RENAME_NOREPLACE) return metadata::RenameMode::kNoReplace;
  if (flags == RENAME_EXCHANGE) return metadata::RenameMode::kExchange;
  return make_error(ErrorCode::kInvalidArgument, "rename flags {:#x}", flags);
}

Status handle_rename(Server& server, fuse_req_t request, fuse_ino_t source_parent_id, const char* source_name,
                     fuse_ino_t target_parent_id, const char* target_name, unsigned flags) {
  vfs::NameOperations& names = server.filesystem.get_name_operations();
  const metadata::EntryName source = TRY(names.make_entry_name(source_parent_id, source_name));
  const metadata::EntryName target = TRY(names.make_entry_name(target_parent_id, target_name));
  const vfs::KernelInodePointer target_node = server.filesystem.get_inodes().get_names().find_bound_node(target);
  const metadata::RenameMode mode = TRY(decode_rename_flags(flags));
  const Status status = server.filesystem.rename_entry(source, target, mode, get_caller(request));
  if (has_error_code(status, ErrorCode::kUnsupported)) {
    fuse_reply_err(request, EXDEV);  // mv(1) then copies.
    return {};
  }
  TRY(status);
  record_name_change(server, target_node);
  record_name_change(server, server.filesystem.get_inodes().get_names().find_bound_node(target));
  return reply_success(request);
}

}  // namespace

void register_name_handlers(fuse_lowlevel_ops& operations) {
  operations.lookup = dispatch<handle_lookup>;
  operations.forget = dispatch<handle_forget>;
  operations.mknod = dispatch<handle_mknod>;
  operations.mkdir = dispatch<handle_mkdir>;
  operations.symlink = dispatch<handle_symlink>;
  operations.link = dispatch<handle_link>;
  operations.unlink = dispatch<handle_unlink>;
  operations.rmdir = dispatch<handle_rmdir>;
  operations.rename = dispatch<handle_rename>;
}

}  // namespace sparsefs::fuse
