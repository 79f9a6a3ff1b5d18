#pragma once

#include <map>
#include <set>

#include "base/state_codec.h"
#include "metadata/locks/guard_lock.h"
#include "vfs/inode/handle.h"
#include "vfs/inode/inode_table.h"
#include "vfs/process/process_inspector.h"

namespace sparsefs::vfs {

// Knows under which exclusive locks on other files each file was opened for writing (docs/locks.md, Lock files). A
// file keeps such a lock until the release, or if it has changes then, until their commit. Thread-safe.
class GuardLockTable {
 public:
  GuardLockTable(InodeTable& inodes, ProcessInspector& processes) : inodes_(inodes), processes_(processes) {}

  // `holder_id` has got, through `handle`, an exclusive lock that excludes other hosts from all of `lock_file_id`.
  void record_grant(InodeId lock_file_id, etcd::Sequence grant_sequence, const FileHandle& handle, ProcessId holder_id)
      EXCLUDES(mutex_);
  void record_release(InodeId lock_file_id) EXCLUDES(mutex_);

  void add_writable_handle(const FileHandle& handle) EXCLUDES(mutex_);
  void record_commit(KernelInode& node) EXCLUDES(mutex_);
  // The locks that the thread's process or an ancestor has not released, even if this host has lost them.
  std::vector<metadata::GuardLock> list_held_locks(ThreadId thread_id) EXCLUDES(mutex_);

 private:
  friend StateCodec<GuardLockTable>;

  struct Grant {
    metadata::GuardLock lock;
    std::set<ProcessId> holder_ids;
    std::set<KernelInodePointer> guarded_nodes;
  };

  void drop_released_locks(KernelInode& node) REQUIRES(mutex_);
  bool may_have_changes(KernelInode& node) const;

  InodeTable& inodes_;
  ProcessInspector& processes_;
  Mutex mutex_;
  std::map<InodeId, Grant> grants_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::vfs
