#include "vfs/names/attribute_operations.h"

namespace sparsefs::vfs {

AttributeOperations::AttributeOperations(const Environment& environment, InodeTable& inodes, NameLocks& name_locks)
    : options_(environment.options),
      contexts_(environment.contexts),
      clock_(environment.services.clock),
      directory_tree_(environment.services.directory_tree),
      kernel_cache_(environment.services.kernel_cache),
      processes_(environment.services.processes),
      inodes_(inodes),
      name_locks_(name_locks) {}

Result<InodeDescription> AttributeOperations::get_attributes(KernelInode& node, const Caller& caller) {
  if (!node.is_virtual()) {
    if (node.get_id() == kRootKernelInodeId || inodes_.get_file(node)) {
      refresh_open_node(node);
    } else {
      TRY(fetch_attributes(node, contexts_.make_caller_context(caller.stop_token)));
    }
  }
  return inodes_.describe_node(node);
}

Status AttributeOperations::change_attributes(KernelInode& node, const metadata::AttributeChange& change,
                                              const Caller& caller) {
  if (node.is_virtual()) return make_error(ErrorCode::kReadOnly, "history is read-only");
  // A commit in flight carries the older mtime, and must not land after this one.
  const CallContext context = contexts_.make_caller_context(caller.stop_token);
  TimedMutex::Ownership name_lock;
  if (inodes_.get_file(node))
    name_lock = TRY(name_locks_.lock_name(inodes_.get_names().get_commit_name(node), context));
  return inodes_.record_attribute_change(node, change,
                                         directory_tree_.set_attributes(inodes_.get_inode(node).id, change, context));
}

Result<metadata::ExtendedAttributes> AttributeOperations::get_extended_attributes(KernelInode& node,
                                                                                  const Caller& caller) {
  // The other virtual nodes copy the inode of a file or directory, but not all of its permissions.
  if (node.is_virtual() && node.get_kind() != KernelInodeKind::kSnapshotEntry) return metadata::ExtendedAttributes();
  if (!inodes_.has_cached_attributes(node, options_.cache_timeout / 2)) TRY(get_attributes(node, caller));
  return inodes_.get_inode(node).extended_attributes;
}

bool AttributeOperations::is_acl_probe(const Caller& caller) {
  return processes_.get_thread_name(caller.thread_id) == "ls";
}

void AttributeOperations::refresh_open_node(KernelInode& node) {
  if (inodes_.has_cached_attributes(node, options_.cache_timeout / 2)) return;
  if (!fetch_attributes(node, contexts_.make_context().with_timeout(options_.cache_timeout))) {
    inodes_.extend_attributes(node);
  }
}

Status AttributeOperations::clear_set_id_bits(KernelInode& node, const Caller& caller) {
  if (!node.has_set_id_bits() || caller.uid == 0) return {};
  const uint32_t permissions = inodes_.get_inode(node).mode & kPermissionBits;
  const uint32_t set_id_bits = S_ISUID | ((permissions & S_IXGRP) != 0 ? S_ISGID : 0);
  if ((permissions & set_id_bits) == 0) return {};
  TRY(change_attributes(node, {.permissions = permissions & ~set_id_bits}, caller));
  kernel_cache_.invalidate_attributes(node);
  return {};
}

Status AttributeOperations::fetch_attributes(KernelInode& node, const CallContext& context) {
  const auto fetch_time = clock_.now();
  const auto inode = directory_tree_.get_inode(inodes_.get_inode(node).id, context);
  if (!inode && inode.error().code != ErrorCode::kNotFound) return std::unexpected(inode.error());
  inodes_.record_fetch(node, inode ? std::optional(*inode) : std::nullopt, fetch_time);
  return {};
}

}  // namespace sparsefs::vfs
