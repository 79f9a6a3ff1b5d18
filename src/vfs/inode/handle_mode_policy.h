#pragma once

#include <map>

#include "base/state_codec.h"
#include "vfs/environment.h"
#include "vfs/inode/handle.h"
#include "vfs/inode/inode_table.h"

namespace sparsefs::vfs {

// Chooses whether a handle uses the page cache (journal/readers-beside-writers.md).
//
// One page-cache handle makes the kernel serialize every write to its file, and a handle cannot change its mode. So the
// readers of a large file that this host edits in place bypass the cache, though they did not ask for that.
// Thread-safe.
class HandleModePolicy {
 public:
  HandleModePolicy(const Environment& environment, InodeTable& inodes);

  // `node` is open. Can wait for the mmap lock of the opener.
  HandleMode choose_mode(KernelInode& node, int open_flags, const Caller& opener) EXCLUDES(mutex_);

  // The file of `handle` has `size` bytes at its open, or is about to be resized to that through it.
  void record_file_size(const FileHandle& handle, uint64_t size) EXCLUDES(mutex_);
  void remove_handle(const FileHandle& handle) EXCLUDES(mutex_);
  // From now on, no handle is implicitly direct.
  void disable_implicit_direct_reads() { is_disabled_ = true; }

 private:
  friend StateCodec<HandleModePolicy>;

  // A handle whose writes the kernel can run in parallel, since they need not extend its large file.
  struct Editor {
    InodeId inode_id = 0;
    decltype(overlay::FileState::mtime) initial_mtime;
  };

  bool should_read_directly(KernelInode& node, const Caller& opener) EXCLUDES(mutex_);
  bool is_edited_in_place(InodeId inode_id) EXCLUDES(mutex_);
  bool may_be_writing(KernelInode& node, ThreadId thread_id);

  const Options& options_;
  Clock& clock_;
  KernelCache& kernel_cache_;
  ProcessInspector& processes_;
  InodeTable& inodes_;
  std::atomic<bool> is_disabled_;
  Mutex mutex_;
  std::map<const FileHandle*, Editor> editors_ GUARDED_BY(mutex_);
  // When an editor of the file was last released after a change.
  std::map<InodeId, SteadyClock::time_point> edit_times_ GUARDED_BY(mutex_);
};

// Whether `handle` bypasses the page cache only for the sake of the file's writers.
inline bool is_implicitly_direct(const FileHandle& handle) {
  return handle.get_mode() == HandleMode::kDirect && (handle.get_open_flags() & (O_ACCMODE | O_DIRECT)) == O_RDONLY;
}

}  // namespace sparsefs::vfs
