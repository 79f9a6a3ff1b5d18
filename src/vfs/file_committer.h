#pragma once

#include <map>

#include "base/metrics.h"
#include "base/thread_pool.h"
#include "vfs/environment.h"
#include "vfs/handle.h"
#include "vfs/inode_table.h"

namespace sparsefs::vfs {

// Decides when the changes to an open file are committed: fsync, close, release and shutdown. Thread-safe.
class FileCommitter {
 public:
  FileCommitter(const Environment& environment, InodeTable& inodes);

  // Takes over the caller's reference to the handle's node, also if it fails.
  Status add_handle(const FileHandlePointer& handle) EXCLUDES(mutex_);
  // RELEASE. Never waits for the cluster: what the last writer leaves dirty is committed in the background.
  void release_handle(FileHandle& handle) EXCLUDES(mutex_);
  // The handles of `node` that `thread_id` opened, writable ones first.
  std::vector<FileHandlePointer> list_opened_handles(KernelInode& node, ThreadId thread_id) EXCLUDES(mutex_);
  // Makes the close of a read-only handle commit, because its open had O_TRUNC.
  void mark_writable(FileHandle& handle) EXCLUDES(mutex_);

  // Must precede each write, truncation, fallocate and clone by a process.
  Status begin_change(FileHandle& handle, const Caller& caller);
  // Must precede each page writeback.
  Status begin_writeback(FileHandle& handle);
  // The kernel has marked the pages clean, so every flush of the file fails until its writable handles are released.
  void record_failed_writeback(FileHandle& handle) EXCLUDES(mutex_);

  // FSYNC. The kernel holds the inode lock exclusively, so no write() is running.
  Status sync_file(FileHandle& handle, const Caller& caller) EXCLUDES(mutex_);
  // A flush that the caller asked for in a request that does not hold the inode lock. It includes the stores to
  // mappings. The caller must hold no lock.
  Status flush_file(FileHandle& handle, const Caller& caller) EXCLUDES(mutex_);
  // FLUSH: every close of a descriptor, also by exec and exit.
  Status close_descriptor(FileHandle& handle, const Caller& caller) EXCLUDES(mutex_);

  // Refuses writable opens from now on, and commits every open file. Returns how many lost their changes.
  size_t commit_at_shutdown(bool is_connected) EXCLUDES(mutex_);

 private:
  struct FileRecord {
    std::vector<FileHandlePointer> handles;
    std::set<const FileHandle*> writable_handles;
    bool has_failed_flush = false;
    bool has_failed_writeback = false;
  };

  Status flush_whole_writes(FileHandle& handle, const Caller& caller) EXCLUDES(mutex_);
  Status flush_cut(FileHandle& handle, Result<overlay::Cut> cut) EXCLUDES(mutex_);
  Result<overlay::Cut> take_cut_at_barrier(KernelInode& node, overlay::OpenFile& file, bool is_last_cut);
  Status flush_at_shutdown(KernelInode& node, bool is_connected) EXCLUDES(mutex_);

  const Options& options_;
  const ContextFactory& contexts_;
  KernelCache& kernel_cache_;
  WriteBarrier& barrier_;
  InodeTable& inodes_;
  prometheus::Counter& lost_close_count_;
  Mutex mutex_;
  std::map<KernelInodeId, FileRecord> files_ GUARDED_BY(mutex_);
  bool is_shutting_down_ GUARDED_BY(mutex_) = false;
  ThreadPool close_pool_;
};

}  // namespace sparsefs::vfs
