#include <sys/statvfs.h>

#include <ranges>

#include "fuse/caller.h"
#include "fuse/filesystem.h"

namespace sparsefs::fuse {
namespace {

constexpr uint32_t kPermissionBits = 07777;
// st_blksize: what cp and stdio read and write at a time.
constexpr uint64_t kPreferredIoSize = kMiB;
constexpr uint64_t kStatfsBlockSize = 4 * kKiB;
constexpr uint64_t kVirtualInodeBit = uint64_t{1} << 62;

timespec convert_to_timespec(Timestamp time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return {seconds.time_since_epoch().count(), (time - seconds).count()};
}

// Clamps to the years 1678 to 2262, as local filesystems clamp to their ranges.
Timestamp convert_to_timestamp(const timespec& time) {
  constexpr int64_t kMaxSeconds = INT64_MAX / std::nano::den - 1;
  return Timestamp(std::chrono::seconds(std::clamp(time.tv_sec, -kMaxSeconds, kMaxSeconds)) +
                   std::chrono::nanoseconds(time.tv_nsec));
}

uint32_t get_visible_mode(const KernelInode& node) {
  const uint32_t read_bits = node.inode.mode & 0444;
  switch (node.kind) {
    case KernelInodeKind::kInode:
      return node.inode.mode;
    case KernelInodeKind::kRevisionFile:
      return S_IFREG | read_bits;
    case KernelInodeKind::kHistoryDirectory:
      return S_IFDIR | read_bits | read_bits >> 2;
    default:
      return S_IFDIR | (node.inode.mode & 0555);
  }
}

Status reply_attributes(const Filesystem& filesystem, fuse_req_t request, const KernelInode& node) {
  fuse_entry_param entry{};
  {
    MutexLock lock(filesystem.nodes.mutex);
    entry = describe_node(filesystem.nodes, node);
  }
  fuse_reply_attr(request, &entry.attr, entry.attr_timeout);
  return {};
}

Status fetch_attributes(Filesystem& filesystem, KernelInode& node, const CallContext& context) {
  const auto fetch_time = SteadyClock::now();
  const uint64_t change_count = filesystem.nodes.change_count;
  metadata::Inode cached = filesystem.get_cached_inode(node);
  const auto inode = filesystem.directory_tree.get_inode(cached.id, context);
  if (!inode && inode.error().code != ErrorCode::kNotFound) return std::unexpected(inode.error());
  cached.link_count = 0;
  MutexLock lock(filesystem.nodes.mutex);
  filesystem.nodes.update_inode(node, inode.value_or(cached), fetch_time);
  node.fetch_change_count = std::max(node.fetch_change_count, change_count);
  return {};
}

Status handle_getattr(Filesystem& filesystem, fuse_req_t request, fuse_ino_t node_id, fuse_file_info*) {
  const KernelInodePointer node = filesystem.get_node(node_id);
  bool is_open = false;
  {
    MutexLock lock(filesystem.nodes.mutex);
    is_open = node->file != nullptr || node_id == kRootKernelInodeId;
  }
  if (node->kind == KernelInodeKind::kInode && is_open) refresh_open_node(filesystem, *node);
  if (node->kind == KernelInodeKind::kInode && !is_open)
    TRY(fetch_attributes(filesystem, *node, filesystem.make_context()));
  return reply_attributes(filesystem, request, *node);
}

// The request for O_TRUNC follows the OPEN and looks like truncate(2), but must only dirty the file. Truncating inside
// OPEN instead would do without the inode lock, and tear running writes.
std::shared_ptr<overlay::OpenFile> find_file_being_opened(Filesystem& filesystem, const KernelInode& node,
                                                          overlay::WriterId thread_id) {
  const auto is_own_handle = [&](const FileHandle* handle) { return handle->opener_thread_id == thread_id; };
  {
    MutexLock lock(filesystem.nodes.mutex);
    if (std::ranges::none_of(node.open.handles, is_own_handle)) return nullptr;
  }
  if (is_truncating_by_path(thread_id)) return nullptr;
  MutexLock lock(filesystem.nodes.mutex);
  auto own_handles = node.open.handles | std::views::filter(is_own_handle);
  if (own_handles.empty()) return nullptr;
  if (std::ranges::none_of(own_handles, [](const FileHandle* handle) { return handle->is_writable.load(); })) {
    for (FileHandle* handle : own_handles) mark_handle_writable(filesystem.nodes, *handle);
  }
  return node.file;
}

// The kernel holds the inode lock, so the cut falls between whole writes.
Status truncate_by_path(Filesystem& filesystem, overlay::WriterId thread_id, const KernelInodePointer& node,
                        uint64_t size) {
  TRY(filesystem.opener.open_node(node, thread_id, false));
  std::shared_ptr<overlay::OpenFile> file;
  {
    MutexLock lock(filesystem.nodes.mutex);
    FileCommitter::add_writer(filesystem.nodes, *node);
    file = node->file;
  }
  Status status = file->truncate(size);
  if (status) {
    status = filesystem.committer.flush_file(*node, *file, file->take_cut());
    if (!status) node->has_unknown_kernel_size = true;
  }
  filesystem.committer.remove_handle(node, true);
  return convert_io_result(status);
}

Status change_size(Filesystem& filesystem, fuse_req_t request, const KernelInodePointer& node,
                   const fuse_file_info* info, uint64_t size) {
  std::shared_ptr<overlay::OpenFile> file = info != nullptr ? get_handle<FileHandle>(info).file : nullptr;
  if (!file && size == 0) file = find_file_being_opened(filesystem, *node, get_thread_id(request));
  if (!file) return truncate_by_path(filesystem, get_thread_id(request), node, size);
  return convert_io_result(file->truncate(size));
}

metadata::AttributeChange decode_attribute_change(const struct stat& attributes, int fields) {
  metadata::AttributeChange change;
  const auto has = [fields](int field) { return (fields & field) != 0; };
  const Timestamp now = get_wall_time();
  if (has(FUSE_SET_ATTR_MODE)) change.permissions = attributes.st_mode & kPermissionBits;
  if (has(FUSE_SET_ATTR_UID)) change.uid = attributes.st_uid;
  if (has(FUSE_SET_ATTR_GID)) change.gid = attributes.st_gid;
  if (has(FUSE_SET_ATTR_ATIME)) {
    change.atime = has(FUSE_SET_ATTR_ATIME_NOW) ? now : convert_to_timestamp(attributes.st_atim);
  }
  // The mtime of a truncation is committed with it.
  if (has(FUSE_SET_ATTR_MTIME) && !has(FUSE_SET_ATTR_SIZE)) {
    change.mtime = has(FUSE_SET_ATTR_MTIME_NOW) ? now : convert_to_timestamp(attributes.st_mtim);
  }
  return change;
}

Status handle_setattr(Filesystem& filesystem, fuse_req_t request, fuse_ino_t node_id, struct stat* attributes,
                      int fields, fuse_file_info* info) {
  const KernelInodePointer node = filesystem.get_node(node_id);
  if (node->kind != KernelInodeKind::kInode) return make_error(ErrorCode::kReadOnly, "history is read-only");
  const bool has_size = (fields & FUSE_SET_ATTR_SIZE) != 0;
  if (has_size) TRY(change_size(filesystem, request, node, info, attributes->st_size));
  const metadata::AttributeChange change = decode_attribute_change(*attributes, fields);
  if (!has_size || change.permissions) TRY(change_attributes(filesystem, *node, change));
  return reply_attributes(filesystem, request, *node);
}

// Extended attributes are not stored. ENOSYS would stop the kernel from sending barriers too.
Status handle_setxattr(Filesystem& filesystem, fuse_req_t request, fuse_ino_t node_id, const char* name,
                       const char* value, size_t size, int) {
  if (name != kBarrierAttributeName) return make_error(ErrorCode::kUnsupported, "extended attributes");
  TRY(filesystem.barrier.handle_attribute(node_id, {value, size}));
  return reply_success(request);
}

Status handle_readlink(Filesystem& filesystem, fuse_req_t request, fuse_ino_t node_id) {
  fuse_reply_readlink(request, filesystem.get_cached_inode(*filesystem.get_node(node_id)).symlink_target.c_str());
  return {};
}

Status handle_statfs(Filesystem& filesystem, fuse_req_t request, fuse_ino_t) {
  const store::StoreUsage usage = TRY(convert_io_result(filesystem.store.get_usage(filesystem.make_context())));
  struct statvfs result{};
  result.f_bsize = result.f_frsize = kStatfsBlockSize;
  result.f_blocks = usage.capacity_bytes / kStatfsBlockSize;
  result.f_bfree = result.f_bavail = usage.available_bytes / kStatfsBlockSize;
  result.f_namemax = metadata::kMaxNameLength;
  fuse_reply_statfs(request, &result);
  return {};
}

}  // namespace

fuse_entry_param describe_node(const InodeTable&, const KernelInode& node) {
  const metadata::Inode& inode = node.inode;
  overlay::FileState state{inode.head.revision.size, inode.head.revision.data_bytes};
  if (node.file) state = node.file->get_state();
  const bool is_virtual = node.kind != KernelInodeKind::kInode;

  fuse_entry_param entry{.ino = node.id};
  struct stat& attributes = entry.attr;
  attributes.st_ino = is_virtual ? kVirtualInodeBit | node.id : inode.id;
  attributes.st_mode = get_visible_mode(node);
  attributes.st_nlink = is_virtual ? 1 : inode.link_count;
  // A file that another host removed keeps its name here; the kernel would refuse to link or rename it otherwise.
  if (!node.open.names.empty()) attributes.st_nlink = std::max<nlink_t>(attributes.st_nlink, 1);
  attributes.st_uid = inode.uid;
  attributes.st_gid = inode.gid;
  attributes.st_rdev = inode.device;
  attributes.st_blksize = kPreferredIoSize;
  attributes.st_size = S_ISREG(attributes.st_mode) ? state.size : inode.symlink_target.size();
  attributes.st_blocks = S_ISREG(attributes.st_mode) ? (state.data_bytes + 511) / 512 : 0;
  attributes.st_atim = convert_to_timespec(inode.atime);
  attributes.st_mtim = convert_to_timespec(state.is_dirty ? state.mtime : inode.mtime);
  attributes.st_ctim = convert_to_timespec(std::max(inode.ctime, state.change_time));

  const std::chrono::duration<double> time_left = node.fetch_time + kCacheTimeout - SteadyClock::now();
  entry.entry_timeout = entry.attr_timeout = std::max(time_left.count(), 0.0);
  return entry;
}

fuse_entry_param make_entry(const InodeTable& nodes, KernelInode& node) {
  if (node.id != kRootKernelInodeId) ++node.lookup_count;
  return describe_node(nodes, node);
}

void refresh_open_node(Filesystem& filesystem, KernelInode& node) {
  {
    MutexLock lock(filesystem.nodes.mutex);
    // A local create, unlink or rename may have changed the root's mtime and link count.
    const bool may_have_changed =
        node.id == kRootKernelInodeId && node.fetch_change_count != filesystem.nodes.change_count;
    if (!may_have_changed && SteadyClock::now() - node.fetch_time < kCacheTimeout / 2) return;
  }
  if (fetch_attributes(filesystem, node, filesystem.make_context().with_timeout(kCacheTimeout))) return;
  MutexLock lock(filesystem.nodes.mutex);
  node.fetch_time = SteadyClock::now();
  node.fetch_change_count = filesystem.nodes.change_count;
}

Status change_attributes(Filesystem& filesystem, KernelInode& node, const metadata::AttributeChange& change) {
  InodeTable& nodes = filesystem.nodes;
  metadata::EntryName name;
  {
    MutexLock lock(nodes.mutex);
    name = node.open.get_name();
  }
  // A commit in flight carries the older mtime, and must not land after this one.
  MutexLock name_lock(nodes.get_name_mutex(name));
  Result<metadata::Inode> inode =
      filesystem.directory_tree.set_attributes(filesystem.get_cached_inode(node).id, change, filesystem.make_context());
  MutexLock lock(nodes.mutex);
  if (has_error_code(inode, ErrorCode::kNotFound)) {
    // ESTALE makes the kernel look the name up again. A removed file that is still open changes only here.
    if (!node.file) return make_error(ErrorCode::kStale, "the inode was removed");
    inode = node.inode;
    inode->mode = (inode->mode & ~kPermissionBits) | change.permissions.value_or(inode->mode & kPermissionBits);
    inode->uid = change.uid.value_or(inode->uid);
    inode->gid = change.gid.value_or(inode->gid);
    inode->atime = change.atime.value_or(inode->atime);
    inode->ctime = get_wall_time();
  }
  nodes.update_inode(node, TRY(inode), SteadyClock::now());
  ++nodes.change_count;
  if (change.mtime) node.inode.mtime = *change.mtime;
  if (change.mtime && node.file) node.file->set_mtime(*change.mtime);
  return {};
}

Status clear_set_id_bits(Filesystem& filesystem, fuse_req_t request, KernelInode& node) {
  if (!node.has_set_id_bits || fuse_req_ctx(request)->uid == 0) return {};
  const uint32_t permissions = filesystem.get_cached_inode(node).mode & kPermissionBits;
  const uint32_t set_id_bits = S_ISUID | ((permissions & S_IXGRP) != 0 ? S_ISGID : 0);
  if ((permissions & set_id_bits) == 0) return {};
  TRY(change_attributes(filesystem, node, {.permissions = permissions & ~set_id_bits}));
  fuse_lowlevel_notify_inval_inode(filesystem.kernel_session, node.id, -1, 0);  // Attributes only; never blocks.
  return {};
}

void register_attribute_handlers(fuse_lowlevel_ops& operations) {
  operations.getattr = dispatch<handle_getattr>;
  operations.setattr = dispatch<handle_setattr>;
  operations.setxattr = dispatch<handle_setxattr>;
  operations.readlink = dispatch<handle_readlink>;
  operations.statfs = dispatch<handle_statfs>;
}

}  // namespace sparsefs::fuse
