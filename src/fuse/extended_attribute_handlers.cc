#include <sys/xattr.h>

#include "fuse/control_protocol.h"
#include "fuse/request.h"

// The kernel checks the permissions of the user namespace, and allows it only on regular files and directories.
namespace sparsefs::fuse {
namespace {

// A `buffer_size` of 0 asks for the length alone.
Status reply_bytes(fuse_req_t request, std::string_view bytes, size_t buffer_size) {
  if (buffer_size == 0) {
    fuse_reply_xattr(request, bytes.size());
  } else if (buffer_size < bytes.size()) {
    fuse_reply_err(request, ERANGE);
  } else {
    fuse_reply_buf(request, bytes.data(), bytes.size());
  }
  return {};
}

Result<metadata::ExtendedAttributes> get_extended_attributes(Server& server, fuse_req_t request, fuse_ino_t node_id) {
  const vfs::KernelInodePointer node = server.filesystem.get_inodes().get_node(node_id);
  return server.filesystem.get_attribute_operations().get_extended_attributes(*node, get_caller(request));
}

Status change_extended_attribute(Server& server, fuse_req_t request, fuse_ino_t node_id,
                                 const metadata::ExtendedAttributeChange& change) {
  // ENOSYS would stop the kernel from sending barriers too.
  if (!change.name.starts_with(metadata::kUserAttributePrefix)) return reply_errno(request, EOPNOTSUPP);
  if (change.name == metadata::kUserAttributePrefix) return reply_errno(request, EINVAL);
  const vfs::KernelInodePointer node = server.filesystem.get_inodes().get_node(node_id);
  const Status status = server.filesystem.get_attribute_operations().change_attributes(
      *node, {.extended_attribute = change}, get_caller(request));
  if (change.requires_present && has_error_code(status, ErrorCode::kInvalidArgument)) {
    return reply_errno(request, ENODATA);
  }
  TRY(status);
  return reply_success(request);
}

Status handle_setxattr(Server& server, fuse_req_t request, fuse_ino_t node_id, const char* name, const char* value,
                       size_t size, int flags) {
  if (name == kBarrierAttributeName) {
    TRY(server.barrier.handle_attribute(node_id, {value, size}));
    return reply_success(request);
  }
  if (std::string_view(name) == kWriteTokenAttributeName) {
    TRY(server.filesystem.get_control_queries().get_write_tokens().add_token(vfs::remove_generation(node_id),
                                                                             {value, size}));
    return reply_success(request);
  }
  return change_extended_attribute(server, request, node_id,
                                   {.name = name,
                                    .value = std::string(value, size),
                                    .requires_absent = (flags & XATTR_CREATE) != 0,
                                    .requires_present = (flags & XATTR_REPLACE) != 0});
}

Status handle_removexattr(Server& server, fuse_req_t request, fuse_ino_t node_id, const char* name) {
  return change_extended_attribute(server, request, node_id, {.name = name, .requires_present = true});
}

// A passthrough write holds the outer inode lock while it waits for the backing one, whose holder may wait for a
// barrier. If the file seems to have capabilities, that write first removes them with a SETATTR, which WriteGate takes
// for the barrier. getxattr(2) goes on to ask for the value, and is refused (journal/stacked-mounts.md).
bool should_report_capabilities(Server& server, fuse_ino_t node_id, std::string_view name, size_t size) {
  if (server.notifier.get_backing_files() == nullptr || size != 0 || name != "security.capability") return false;
  const vfs::KernelInodePointer node = server.filesystem.get_inodes().get_node(node_id);
  return node->get_write_gate().may_have_partial_write() && has_passthrough_writer(server, *node);
}

// Each write through the page cache asks for security.capability, so other namespaces are refused before any lock or
// request. EOPNOTSUPP also stops `ls -l` from asking for the ACL of each file (journal/small-operations.md).
Status handle_getxattr(Server& server, fuse_req_t request, fuse_ino_t node_id, const char* name, size_t size) {
  if (should_report_capabilities(server, node_id, name, size)) return reply_bytes(request, "1", size);
  if (!std::string_view(name).starts_with(metadata::kUserAttributePrefix)) return reply_errno(request, EOPNOTSUPP);
  const metadata::ExtendedAttributes attributes = TRY(get_extended_attributes(server, request, node_id));
  const auto attribute = attributes.find(name);
  return attribute == attributes.end() ? reply_errno(request, ENODATA) : reply_bytes(request, attribute->second, size);
}

Status handle_listxattr(Server& server, fuse_req_t request, fuse_ino_t node_id, size_t size) {
  std::string names;
  for (const auto& [name, value] : TRY(get_extended_attributes(server, request, node_id))) names += name + '\0';
  return reply_bytes(request, names, size);
}

}  // namespace

void register_extended_attribute_handlers(fuse_lowlevel_ops& operations) {
  operations.getxattr = dispatch<handle_getxattr>;
  operations.setxattr = dispatch<handle_setxattr>;
  operations.listxattr = dispatch<handle_listxattr>;
  operations.removexattr = dispatch<handle_removexattr>;
}

}  // namespace sparsefs::fuse
