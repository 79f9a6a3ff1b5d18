#pragma once

#include <map>
#include <set>

#include "vfs/inode/inode_table.h"
#include "vfs/locks/local_locks.h"
#include "vfs/locks/lock_grant.h"
#include "vfs/process/process_inspector.h"

namespace sparsefs::vfs {

enum class CloseOutcome {
  kSucceeded,
  kFailed,
  kKilled,
  kIdle,  // See FileCommitter::has_only_foreign_edit(). The release needs no flush.
};

struct ClosedHandle {
  CloseOutcome outcome = CloseOutcome::kFailed;  // Of its last close.
  bool had_killed_process = false;               // Or another one that may have left commits of other files running.
  bool was_file_clean = false;  // After its last close, no uncommitted change could depend on its lock.
  // The processes that may have had the file mapped at their last close, and so may keep the lock. A child that
  // inherits such a mapping earlier also inherits the descriptor, and closes it itself. The default is for a
  // handle whose close sent no FLUSH.
  std::set<ProcessId> mapper_ids{kUnknownProcess};
  // A process has closed it, and its record lock stayed. So that is an OFD lock, which ends at the RELEASE.
  bool has_description_lock = false;
};

struct LockedFile {
  InodeId inode_id = 0;  // 0 for a file in the history view, whose locks stay within the host.
  // Each is held by the one blocking request of its mode that waits for other hosts. They precede `change_mutex`.
  TimedMutex exclusive_turn_mutex;
  TimedMutex shared_turn_mutex;
  // Held from the check for conflicts until the change is complete, across requests to the cluster.
  TimedMutex change_mutex;
  LockGrant grant GUARDED_BY(change_mutex);
  // The exclusive key of `grant` on which commits are conditional, or "". Changes only under LockedFileTable::mutex
  // too.
  std::string fencing_key;
  std::set<KernelInodeId> validated_nodes GUARDED_BY(change_mutex);
  bool had_failed_flush GUARDED_BY(change_mutex) = false;  // At the end of any lock since the grant became exclusive.
  // The rest is guarded by LockedFileTable::mutex; `locks` and `scope` change only under both.
  LocalLocks locks;
  LockScope scope = LockScope::kWholeFile;
  bool had_write_range = false;        // An exclusive key on part of the file, since the grant became exclusive.
  std::set<KernelInodePointer> nodes;  // Those through which a lock was requested.
  std::map<const void*, ClosedHandle> closed_handles;  // Those that hold a lock.
  // The owner of the OFD locks of each of those, if a close by its process has shown it. A handover leaves it out,
  // because it matters only until the RELEASE of the outer mount.
  std::map<const void*, uint64_t> description_owners;
  // The kernel inodes that have got `fencing_key`. With `visibility=open`, a file can be open at several revisions.
  std::set<KernelInodePointer> fenced_nodes;
  bool had_several_fenced_nodes = false;  // Since the grant became exclusive.
  // Since when `locks` has not been empty. A commit that began earlier has no change that was made under them.
  SteadyClock::time_point lock_time;

  // Whether the release of `lock` has begun, or its handle has been closed.
  bool may_be_released_soon(const FileLock& lock) const {
    return lock.handle == nullptr || closed_handles.contains(lock.handle);
  }

  std::set<KernelInodePointer> list_all_nodes() const {
    std::set<KernelInodePointer> all_nodes = nodes;
    all_nodes.insert(fenced_nodes.begin(), fenced_nodes.end());
    return all_nodes;
  }
};
// The last pointer to a file that has no lock removes it.
using LockedFilePointer = std::shared_ptr<LockedFile>;

// The contents of a LockedFileTable.
struct LockedFileIndex {
  std::map<InodeId, LockedFilePointer> files;
  std::map<KernelInodeId, InodeId> file_ids;  // A commit can move a node to another inode while it is locked.
  uint64_t detached_owner_count = 0;
};

// The files on which this host has a lock or a running lock call. The parts of FileLocks share it, and its mutex.
struct LockedFileTable {
  InodeTable& inodes;
  Mutex mutex;
  ConditionVariable lock_released;
  LockedFileIndex index GUARDED_BY(mutex);

  // That of the node, or of the replacement that an empty, removed file has hidden from an open.
  InodeId get_locked_inode_number(KernelInode& node);
  LockedFilePointer find_file(KernelInode& node) EXCLUDES(mutex);
  // `scope` is for a file that is not in the table yet.
  LockedFilePointer get_or_add_file(const KernelInodePointer& node, LockScope scope) EXCLUDES(mutex);
  void remove_if_unused(LockedFilePointer file) EXCLUDES(mutex);
  LocalLocks get_locks(LockedFile& file) EXCLUDES(mutex);
  SteadyClock::time_point get_lock_time(LockedFile& file) EXCLUDES(mutex);
  LockScope get_scope(LockedFile& file) EXCLUDES(mutex);
  // The owner of a flock or an OFD lock is the address of its open file description. The kernel reuses that after the
  // last close, while the lock lasts until the RELEASE, which a mapping of the backing file delays. These give such
  // locks an owner that no caller has. The first is for a `handle` whose description has ended. The second must precede
  // each request through `handle`, which can overtake the first.
  void retire_owners(LockedFile& file, const FileHandle& handle) EXCLUDES(mutex);
  void retire_reused_owner(LockedFile& file, const FileHandle& handle, const FileLock& request) EXCLUDES(mutex);
  // Whether no call is running, and no release is left to the background.
  bool is_idle() EXCLUDES(mutex);
};

}  // namespace sparsefs::vfs
