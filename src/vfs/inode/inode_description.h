#pragma once

#include <sys/stat.h>

#include "vfs/inode/kernel_inode.h"

namespace sparsefs::vfs {

// A kernel inode as this host sees it.
struct InodeDescription {
  KernelInodeId id = 0;  // 0 in a directory entry that is only a name; the kernel looks it up when it needs more.
  struct stat attributes{};
  SteadyClock::duration cache_timeout{};  // How long the kernel may keep the attributes. It keeps no name.
  // Set during an extending write. The kernel's size may differ, so the kernel must not apply `attributes`.
  std::optional<uint64_t> size_before_extension;
  bool is_withheld = false;  // See KernelInode::should_withhold_attributes().
  // It has the size of another revision, and cannot be withheld. See InodeTable::add_truncating_thread().
  bool may_change_size = false;
};

// The st_ino of an inode in a snapshot, which is the same on every host.
uint64_t make_snapshot_inode_number(InodeId id, etcd::Sequence snapshot_id);

struct stat make_attributes(KernelInode& node, const InodeState& state, bool has_open_name);

}  // namespace sparsefs::vfs
