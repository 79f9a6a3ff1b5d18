#include <cstdio>

#include "fuse/control_client.h"
#include "fuse/filesystem.h"

namespace sparsefs::fuse {
namespace {

Status reply_entry(fuse_req_t request, const fuse_entry_param& entry) {
  fuse_reply_entry(request, &entry);
  return {};
}

fuse_entry_param make_locked_entry(const Filesystem& filesystem, KernelInode& node) {
  MutexLock lock(filesystem.nodes.mutex);
  return make_entry(filesystem.nodes, node);
}

fuse_entry_param bind_entry(const Filesystem& filesystem, const metadata::EntryName& name, const metadata::Inode& inode,
                            SteadyClock::time_point fetch_time) {
  MutexLock lock(filesystem.nodes.mutex);
  return make_entry(filesystem.nodes, *filesystem.nodes.bind_name(name, inode, fetch_time));
}

std::optional<fuse_entry_param> lookup_open_node(Filesystem& filesystem, const metadata::EntryName& name) {
  KernelInodePointer node;
  {
    MutexLock lock(filesystem.nodes.mutex);
    node = filesystem.nodes.find_open_node(name);
  }
  if (!node) return std::nullopt;
  refresh_open_node(filesystem, *node);
  MutexLock lock(filesystem.nodes.mutex);
  if (filesystem.nodes.find_open_node(name) != node) return std::nullopt;
  return make_entry(filesystem.nodes, *node);
}

Result<fuse_entry_param> lookup_for_open(Filesystem& filesystem, const metadata::EntryName& name,
                                         overlay::WriterId thread_id) {
  MutexLock name_lock(filesystem.nodes.get_name_mutex(name));
  const auto fetch_time = SteadyClock::now();
  const auto node = filesystem.opener.open_name(name, std::nullopt);
  if (has_error_code(node, ErrorCode::kIsDirectory)) {
    return bind_entry(filesystem, name, TRY(filesystem.directory_tree.lookup(name, filesystem.make_context())),
                      fetch_time);
  }
  auto entry = node.transform([&](const KernelInodePointer& opened) { return make_locked_entry(filesystem, *opened); });
  filesystem.opener.reserve_for_retry(thread_id, name, node.value_or(nullptr));
  return entry;
}

Result<fuse_entry_param> lookup_name(Filesystem& filesystem, const metadata::EntryName& name) {
  if (const auto entry = lookup_open_node(filesystem, name)) return *entry;
  MutexLock name_lock(filesystem.nodes.get_name_mutex(name));
  const auto fetch_time = SteadyClock::now();
  return bind_entry(filesystem, name, TRY(filesystem.directory_tree.lookup(name, filesystem.make_context())),
                    fetch_time);
}

Result<fuse_entry_param> lookup_barrier_alias(const Filesystem& filesystem, KernelInodeId node_id) {
  MutexLock lock(filesystem.nodes.mutex);
  const KernelInodePointer node = filesystem.nodes.get_node(node_id);
  if (!node || !node->file) return make_error(ErrorCode::kNotFound, "the file is not open");
  return make_entry(filesystem.nodes, *node);
}

// Absence is never cached.
Status handle_lookup(Filesystem& filesystem, fuse_req_t request, fuse_ino_t parent_id, const char* name) {
  if (const auto node_id = filesystem.barrier.parse_alias(name)) {
    return reply_entry(request, TRY(lookup_barrier_alias(filesystem, *node_id)));
  }
  const KernelInodePointer parent = filesystem.get_node(parent_id);
  if (parent->kind != KernelInodeKind::kInode || name == kControlDirectoryName) {
    return reply_entry(request, TRY(lookup_virtual_node(filesystem, *parent, name)));
  }
  const metadata::EntryName entry_name = TRY(make_entry_name(filesystem, parent_id, name));
  if (filesystem.opener.is_retrying_open(get_thread_id(request), entry_name)) {
    return reply_entry(request, TRY(lookup_for_open(filesystem, entry_name, get_thread_id(request))));
  }
  return reply_entry(request, TRY(lookup_name(filesystem, entry_name)));
}

Status handle_forget(Filesystem& filesystem, fuse_req_t request, fuse_ino_t node_id, uint64_t lookup_count) {
  {
    MutexLock lock(filesystem.nodes.mutex);
    if (const KernelInodePointer node = filesystem.nodes.get_node(node_id); node && node_id != kRootKernelInodeId) {
      node->lookup_count -= lookup_count;
      filesystem.nodes.remove_if_unused(*node);
    }
  }
  fuse_reply_none(request);
  return {};
}

Status create_entry(Filesystem& filesystem, fuse_req_t request, fuse_ino_t parent_id, const char* name,
                    metadata::Inode prototype) {
  const metadata::EntryName entry_name = TRY(make_entry_name(filesystem, parent_id, name));
  prototype.uid = fuse_req_ctx(request)->uid;
  prototype.gid = fuse_req_ctx(request)->gid;
  MutexLock name_lock(filesystem.nodes.get_name_mutex(entry_name));
  const auto fetch_time = SteadyClock::now();
  const metadata::Inode inode = TRY(filesystem.directory_tree.create(entry_name, prototype, filesystem.make_context()));
  ++filesystem.nodes.change_count;
  return reply_entry(request, bind_entry(filesystem, entry_name, inode, fetch_time));
}

Status handle_mknod(Filesystem& filesystem, fuse_req_t request, fuse_ino_t parent_id, const char* name, mode_t mode,
                    dev_t device) {
  return create_entry(filesystem, request, parent_id, name, {.mode = mode, .device = device});
}

Status handle_mkdir(Filesystem& filesystem, fuse_req_t request, fuse_ino_t parent_id, const char* name, mode_t mode) {
  return create_entry(filesystem, request, parent_id, name, {.mode = S_IFDIR | mode});
}

Status handle_symlink(Filesystem& filesystem, fuse_req_t request, const char* target, fuse_ino_t parent_id,
                      const char* name) {
  return create_entry(filesystem, request, parent_id, name, {.mode = S_IFLNK | 0777, .symlink_target = target});
}

Status handle_link(Filesystem& filesystem, fuse_req_t request, fuse_ino_t node_id, fuse_ino_t parent_id,
                   const char* name) {
  const KernelInodePointer node = filesystem.get_node(node_id);
  if (node->kind != KernelInodeKind::kInode) return make_error(ErrorCode::kReadOnly, "history is read-only");
  const metadata::EntryName entry_name = TRY(make_entry_name(filesystem, parent_id, name));
  MutexLock name_lock(filesystem.nodes.get_name_mutex(entry_name));
  const auto inode =
      filesystem.directory_tree.link(filesystem.get_cached_inode(*node).id, entry_name, filesystem.make_context());
  // ESTALE makes the kernel look both paths up again.
  if (has_error_code(inode, ErrorCode::kNotFound)) return make_error(ErrorCode::kStale, "the inode was removed");
  ++filesystem.nodes.change_count;
  return reply_entry(request, bind_entry(filesystem, entry_name, TRY(inode), SteadyClock::now()));
}

void update_current_node(InodeTable& nodes, const metadata::Inode& inode) REQUIRES(nodes.mutex) {
  if (const KernelInodePointer node = nodes.find_current_node(inode.id))
    nodes.update_inode(*node, inode, SteadyClock::now());
}

// `removed` is the inode that had `name` in the metadata. If another host replaced it, that is not the node's inode.
void record_removal(InodeTable& nodes, const metadata::EntryName& name, const std::optional<metadata::Inode>& removed)
    REQUIRES(nodes.mutex) {
  if (removed) update_current_node(nodes, *removed);
  const KernelInodePointer node = nodes.remove_name(name);
  if (!node) return;
  const bool is_own_inode = removed && removed->id == node->inode.id;
  if (is_own_inode ? removed->link_count > 0 : !node->open.names.empty()) return;
  node->is_unlinked = true;
  if (node->file && node->inode.link_count == 0) node->file->mark_unlinked();
}

Status handle_unlink(Filesystem& filesystem, fuse_req_t request, fuse_ino_t parent_id, const char* name) {
  InodeTable& nodes = filesystem.nodes;
  const metadata::EntryName entry_name = TRY(make_entry_name(filesystem, parent_id, name));
  MutexLock name_lock(nodes.get_name_mutex(entry_name));
  const auto removed = filesystem.directory_tree.unlink(entry_name, filesystem.make_context());
  MutexLock lock(nodes.mutex);
  const bool is_only_local = has_error_code(removed, ErrorCode::kNotFound) && nodes.find_open_node(entry_name);
  record_removal(nodes, entry_name, is_only_local ? std::nullopt : std::optional(TRY(removed)));
  ++nodes.change_count;
  return reply_success(request);
}

Status handle_rmdir(Filesystem& filesystem, fuse_req_t request, fuse_ino_t parent_id, const char* name) {
  TRY(filesystem.directory_tree.remove_directory(TRY(make_entry_name(filesystem, parent_id, name)),
                                                 filesystem.make_context()));
  ++filesystem.nodes.change_count;
  return reply_success(request);
}

Result<metadata::RenameMode> decode_rename_flags(unsigned flags) {
  if (flags == 0) return metadata::RenameMode::kReplace;
  if (flags == RENAME_NOREPLACE) return metadata::RenameMode::kNoReplace;
  if (flags == RENAME_EXCHANGE) return metadata::RenameMode::kExchange;
  return make_error(ErrorCode::kInvalidArgument, "rename flags {:#x}", flags);
}

Status rename_entry(Filesystem& filesystem, const metadata::EntryName& source, const metadata::EntryName& target,
                    metadata::RenameMode mode) {
  InodeTable& nodes = filesystem.nodes;
  const metadata::RenameResult result =
      TRY(filesystem.directory_tree.rename(source, target, mode, filesystem.make_context()));
  MutexLock lock(nodes.mutex);
  const bool is_source_open = nodes.find_open_node(source) != nullptr;
  const bool is_target_open = nodes.find_open_node(target) != nullptr;
  const KernelInodePointer moved_node = nodes.remove_name(source);
  update_current_node(nodes, result.moved);
  if (mode == metadata::RenameMode::kExchange) {
    if (result.target) update_current_node(nodes, *result.target);
    if (const KernelInodePointer other_node = nodes.remove_name(target))
      nodes.add_name(other_node, source, is_target_open);
  } else {
    record_removal(nodes, target, result.target);
  }
  if (moved_node) nodes.add_name(moved_node, target, is_source_open);
  ++nodes.change_count;
  return {};
}

Status handle_rename(Filesystem& filesystem, fuse_req_t request, fuse_ino_t source_parent_id, const char* source_name,
                     fuse_ino_t target_parent_id, const char* target_name, unsigned flags) {
  const metadata::EntryName source = TRY(make_entry_name(filesystem, source_parent_id, source_name));
  const metadata::EntryName target = TRY(make_entry_name(filesystem, target_parent_id, target_name));
  const auto [first, second] =
      std::minmax({&filesystem.nodes.get_name_mutex(source), &filesystem.nodes.get_name_mutex(target)});
  const std::unique_lock first_lock(*first);
  const auto second_lock = second == first ? std::unique_lock<Mutex>() : std::unique_lock(*second);
  TRY(rename_entry(filesystem, source, target, TRY(decode_rename_flags(flags))));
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
