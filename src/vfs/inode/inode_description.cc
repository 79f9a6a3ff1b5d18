#include "vfs/inode/inode_description.h"

#include "vfs/inode/handle.h"

namespace sparsefs::vfs {
namespace {

// st_blksize, which is the size of Python's buffers. A killed job loses that much of a log, and each small random read
// fetches that much. A lower value slows buffered writes (journal/block-size.md).
constexpr uint64_t kPreferredIoSize = 128 * kKiB;
constexpr uint64_t kVirtualInodeBit = uint64_t{1} << 62;

timespec convert_to_timespec(Timestamp time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return {seconds.time_since_epoch().count(), (time - seconds).count()};
}

uint32_t get_visible_mode(KernelInodeKind kind, uint32_t mode) {
  const uint32_t read_bits = mode & kReadBits;
  switch (kind) {
    case KernelInodeKind::kInode:
    case KernelInodeKind::kSnapshotEntry:
      return mode;
    case KernelInodeKind::kRevisionFile:
      return S_IFREG | read_bits;
    case KernelInodeKind::kHistoryDirectory:
      return S_IFDIR | read_bits | read_bits >> 2;
    default:
      return S_IFDIR | (mode & 0555);
  }
}

// Stores to a mapping are unknown until their pages are written back, so every page that may have some counts as data.
// GNU tar reads no byte of a file that has no blocks.
uint64_t count_data_bytes(KernelInode& node, const overlay::FileState& file) {
  if (file.data_bytes >= file.size || !node.get_handles().has_handle(&FileHandle::is_mappable)) return file.data_bytes;
  return file.data_bytes + std::min(file.size - file.data_bytes, node.get_page_cache().count_mappable_bytes());
}

}  // namespace

uint64_t make_snapshot_inode_number(InodeId id, etcd::Sequence snapshot_id) {
  constexpr uint64_t kSnapshotInodeBit = kVirtualInodeBit >> 1;
  constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
  return kVirtualInodeBit | kSnapshotInodeBit | ((id ^ snapshot_id * kOddMultiplier) & (kSnapshotInodeBit - 1));
}

struct stat make_attributes(KernelInode& node, const InodeState& state, bool has_open_name) {
  const Inode& inode = state.inode;
  overlay::FileState file{.size = inode.head.revision.size, .data_bytes = inode.head.revision.data_bytes};
  if (state.open.file) file = state.open.file->get_state();

  struct stat attributes{};
  attributes.st_ino = node.is_virtual() ? kVirtualInodeBit | node.get_id() : inode.id;
  attributes.st_mode = get_visible_mode(node.get_kind(), inode.mode);
  attributes.st_nlink = node.is_virtual() ? 1 : inode.link_count;
  if (node.get_kind() == KernelInodeKind::kSnapshotEntry) {
    attributes.st_ino = make_snapshot_inode_number(inode.id, inode.head.sequence);
    attributes.st_nlink = inode.link_count;
  }
  // A file that another host removed keeps its name here; the kernel would refuse to link or rename it otherwise.
  if (has_open_name) attributes.st_nlink = std::max<nlink_t>(attributes.st_nlink, 1);
  if (state.open.is_locked_after_removal) attributes.st_nlink = 0;
  attributes.st_uid = inode.uid;
  attributes.st_gid = inode.gid;
  attributes.st_rdev = S_ISDIR(inode.mode) ? 0 : inode.device;
  attributes.st_blksize = kPreferredIoSize;
  attributes.st_size = S_ISREG(attributes.st_mode) ? file.size : inode.symlink_target.size();
  attributes.st_blocks = S_ISREG(attributes.st_mode) ? (count_data_bytes(node, file) + 511) / 512 : 0;
  attributes.st_atim = convert_to_timespec(inode.atime);
  attributes.st_mtim = convert_to_timespec(file.is_dirty ? file.mtime : inode.mtime);
  attributes.st_ctim = convert_to_timespec(std::max(inode.ctime, file.change_time));
  return attributes;
}

}  // namespace sparsefs::vfs
