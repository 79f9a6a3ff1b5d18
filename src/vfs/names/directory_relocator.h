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
  // nothing unless they show a move. While the kernel's locks prevent the lookup, a caller whose path has ".." waits,
  // or gets kStale, on which the kernel repeats the call. Any other goes on, and leaves the move to a later one.
  Status relocate_if_moved(KernelInode& node, ThreadId thread_id, const CallContext& context);

  // A lookup that finds a moved directory makes the kernel try to move it. If a rename holds the lock for that, the
  // kernel drops its locks and repeats the call once, so the thread's next lookup is the time to move the directory.
  void record_lookup(const KernelInodePointer& node, ThreadId thread_id) EXCLUDES(mutex_);
  void prepare_lookup(ThreadId thread_id, const CallContext& context) EXCLUDES(mutex_);

 private:
  // Relative to the root of the mount.
  Result<std::filesystem::path> read_path(InodeId id, const CallContext& context);
  // Repeats the lookup for `timeout`. Only logs a new path that the mount cannot reach.
  Status relocate_directory(KernelInode& node, Duration timeout, const CallContext& context);
  Status resolve_new_path(KernelInode& node, Duration timeout, const CallContext& context);

  metadata::Namespace& directory_tree_;
  WriteBarrier& barrier_;
  ProcessInspector& processes_;
  InodeTable& inodes_;
  Mutex mutex_;
  std::map<ThreadId, std::weak_ptr<KernelInode>> found_directories_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::vfs
