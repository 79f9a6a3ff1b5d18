#pragma once

#include "vfs/environment.h"
#include "vfs/inode/inode_table.h"

namespace sparsefs::vfs {

// The kernel resolves ".." and getcwd(2) from its own tree of names, with no request, and moves a directory in that
// tree only when a lookup finds it elsewhere. This causes that lookup after another host has moved a directory.
// Thread-safe.
class DirectoryRelocator {
 public:
  DirectoryRelocator(const Environment& environment, InodeTable& inodes);

  // Call it before a reply with the attributes of `node`, which the kernel needs to leave a directory by "..". Does
  // nothing unless they show a move. Fails with kStale, on which the kernel repeats the call, if its locks prevent the
  // lookup. Only logs a new path that the mount cannot reach.
  Status relocate_if_moved(KernelInode& node, const CallContext& context);

 private:
  // Relative to the root of the mount.
  Result<std::filesystem::path> read_path(InodeId id, const CallContext& context);
  Status resolve_new_path(KernelInode& node, const CallContext& context);

  metadata::Namespace& directory_tree_;
  WriteBarrier& barrier_;
  InodeTable& inodes_;
};

}  // namespace sparsefs::vfs
