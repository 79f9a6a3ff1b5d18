#include <fcntl.h>

#include "fuse/filesystem.h"

namespace sparsefs::fuse {
namespace {

bool is_writing(int flags) { return (flags & O_ACCMODE) != O_RDONLY || (flags & O_TRUNC) != 0; }

void destroy_handle(Filesystem& filesystem, fuse_file_info* info) {
  const std::unique_ptr<Handle> owner = filesystem.handles.take_handle(info);
  auto* handle = &get_handle<FileHandle>(info);
  set_handle_active(*handle, false);
  {
    MutexLock lock(filesystem.nodes.mutex);
    handle->node->open.handles.erase(handle);
  }
  filesystem.committer.remove_handle(handle->node, handle->is_writable);
}

// Takes over the caller's count in OpenState::handle_count, also if it fails.
Status create_handle(Filesystem& filesystem, fuse_req_t request, const KernelInodePointer& node, fuse_file_info* info) {
  auto* handle = filesystem.handles.create_handle<FileHandle>(info);
  handle->node = node;
  handle->opener_thread_id = get_thread_id(request);
  {
    MutexLock lock(filesystem.nodes.mutex);
    handle->file = node->file;
    node->open.handles.insert(handle);
    if (is_writing(info->flags)) mark_handle_writable(filesystem.nodes, *handle);
  }
  // Only a page-cache handle gets an FSYNC after each O_DSYNC write. O_SYNC includes the O_DSYNC bit.
  handle->is_direct = (info->flags & O_DSYNC) == 0;
  set_handle_active(*handle, true);
  info->direct_io = handle->is_direct;
  info->parallel_direct_writes = handle->is_direct;
  info->keep_cache = true;  // The pages of a node stay valid: another revision is another node.

  Status status;
  if (handle->is_writable && filesystem.is_shutting_down) status = make_error(ErrorCode::kReadOnly, "shutting down");
  // Only CREATE has the flag; after OPEN the kernel truncates by itself.
  if (status && (info->flags & O_TRUNC) != 0) {
    status = clear_set_id_bits(filesystem, request, *node).and_then([&] { return handle->file->truncate(0); });
  }
  if (!status) destroy_handle(filesystem, info);
  return status;
}

Status handle_open(Filesystem& filesystem, fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
  const KernelInodePointer node = filesystem.get_node(node_id);
  if (node->kind != KernelInodeKind::kInode && is_writing(info->flags)) {
    return make_error(ErrorCode::kReadOnly, "history is read-only");
  }
  TRY(filesystem.opener.open_node(node, get_thread_id(request), is_writing(info->flags)));
  TRY(create_handle(filesystem, request, node, info));
  if (fuse_reply_open(request, info) != 0) destroy_handle(filesystem, info);
  return {};
}

// The kernel checks nothing on a file that CREATE returns, because it takes it for new.
bool may_open_existing(fuse_req_t request, const metadata::Inode& inode, int flags) {
  const fuse_ctx& caller = *fuse_req_ctx(request);
  if (caller.uid == 0) return true;
  std::array<gid_t, 1024> groups{caller.gid};
  const int group_count = 1 + std::clamp<int>(fuse_req_getgroups(request, groups.size() - 1, &groups[1]), 0, 1023);
  const bool is_in_group = std::ranges::contains(std::span(groups).first(group_count), inode.gid);
  const uint32_t granted = inode.mode >> (caller.uid == inode.uid ? 6 : is_in_group ? 3 : 0);
  const uint32_t needed = (is_writing(flags) ? S_IWOTH : 0) | ((flags & O_ACCMODE) != O_WRONLY ? S_IROTH : 0);
  return (granted & needed) == needed;
}

struct CreatedNode {
  KernelInodePointer node;  // With a handle.
  bool is_new = false;
};

// Other hosts may create or remove the name between any two steps.
Result<CreatedNode> create_or_open(Filesystem& filesystem, const metadata::EntryName& name,
                                   const metadata::Inode& prototype, int flags) {
  const CallContext context = filesystem.make_context();
  MutexLock name_lock(filesystem.nodes.get_name_mutex(name));
  while (true) {
    const auto created = filesystem.directory_tree.create(name, prototype, context);
    ++filesystem.nodes.change_count;
    if (!created && (created.error().code != ErrorCode::kExists || (flags & O_EXCL) != 0)) {
      return std::unexpected(created.error());
    }
    const auto node = filesystem.opener.open_name(name, created ? std::optional(*created) : std::nullopt);
    if (node) return CreatedNode{*node, created && filesystem.get_cached_inode(**node).id == created->id};
    // ESTALE makes the kernel resolve the path again, and follow or refuse what has the name now.
    if (node.error().code == ErrorCode::kIsDirectory) return make_error(ErrorCode::kStale, "not a regular file");
    if (node.error().code != ErrorCode::kNotFound || context.is_expired()) return std::unexpected(node.error());
  }
}

Status handle_create(Filesystem& filesystem, fuse_req_t request, fuse_ino_t parent_id, const char* name, mode_t mode,
                     fuse_file_info* info) {
  const metadata::EntryName entry_name = TRY(make_entry_name(filesystem, parent_id, name));
  const metadata::Inode prototype{.mode = mode, .uid = fuse_req_ctx(request)->uid, .gid = fuse_req_ctx(request)->gid};
  const auto [node, is_new] = TRY(create_or_open(filesystem, entry_name, prototype, info->flags));
  const metadata::Inode inode = filesystem.get_cached_inode(*node);
  if (!is_new && ((info->flags & O_EXCL) != 0 || !may_open_existing(request, inode, info->flags))) {
    filesystem.committer.remove_handle(node, false);
    return make_error((info->flags & O_EXCL) != 0 ? ErrorCode::kExists : ErrorCode::kPermissionDenied, "open");
  }
  if (is_new && inode.head.revision.size == 0) info->flags &= ~O_TRUNC;
  TRY(create_handle(filesystem, request, node, info));
  fuse_entry_param entry{};
  {
    MutexLock lock(filesystem.nodes.mutex);
    entry = make_entry(filesystem.nodes, *node);
  }
  if (fuse_reply_create(request, &entry, info) != 0) destroy_handle(filesystem, info);
  return {};
}

// Sent by every close() of a descriptor, without the inode lock.
Status handle_flush(Filesystem& filesystem, fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
  auto& handle = get_handle<FileHandle>(info);
  Status status;
  if (handle.is_writable) {
    // The barrier may queue behind an FSYNC, which has its own timeout, so it waits for as long as that does.
    const CallContext context{Deadline::max(), Priority::kCommit, filesystem.stop_token};
    auto unobstructed_cut = handle.file->try_take_cut(get_thread_id(request));
    Result<overlay::Cut> cut = unobstructed_cut ? std::move(*unobstructed_cut)
                                                : filesystem.barrier.take_cut(node_id, handle.file, false, context);
    status = filesystem.committer.flush_file(*handle.node, *handle.file, std::move(cut));
  }
  set_handle_active(handle, false);
  TRY(convert_io_result(status));
  return reply_success(request);
}

// The kernel holds the inode lock exclusively, so no write() is running.
Status handle_fsync(Filesystem& filesystem, fuse_req_t request, fuse_ino_t, int, fuse_file_info* info) {
  auto& handle = get_handle<FileHandle>(info);
  TRY(convert_io_result(filesystem.committer.flush_file(*handle.node, *handle.file, handle.file->take_cut())));
  return reply_success(request);
}

Status handle_release(Filesystem& filesystem, fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
  destroy_handle(filesystem, info);
  return reply_success(request);
}

}  // namespace

void mark_handle_writable(InodeTable& nodes, FileHandle& handle) {
  if (!handle.is_writable.exchange(true)) FileCommitter::add_writer(nodes, *handle.node);
}

void set_handle_active(FileHandle& handle, bool is_active) {
  if (handle.is_active == is_active || handle.is_active.exchange(is_active) == is_active) return;
  handle.node->active_handle_count += is_active ? 1 : -1;
}

void register_open_handlers(fuse_lowlevel_ops& operations) {
  operations.open = dispatch<handle_open>;
  operations.create = dispatch<handle_create>;
  operations.flush = dispatch<handle_flush>;
  operations.fsync = dispatch<handle_fsync>;
  operations.release = dispatch<handle_release>;
}

}  // namespace sparsefs::fuse
