#pragma once

#include "vfs/flush/file_committer.h"
#include "vfs/locks/database_locks.h"
#include "vfs/locks/guard_lock_table.h"
#include "vfs/locks/lock_validator.h"

namespace sparsefs::vfs {

// One lock call, across its tries.
struct LockAttempt {
  FileHandle& handle;
  FileLock request;
  const Caller& caller;
  metadata::LockWait* wait = nullptr;
  std::optional<FileLock> local_conflict;  // Of the last try; absent if another host was in the way.
  bool is_first_of_handle = !handle.has_requested_lock();
};

// Applies one change to the locks of a file. A grant takes the key and then checks the base. A release flushes, and
// then deletes the key. Meanwhile the file's commits are conditional on that key. Thread-safe.
class LockChanger {
 public:
  LockChanger(const Environment& environment, LockedFileTable& table, DatabaseLocks& databases,
              GuardLockTable& guard_locks, FileCommitter& committer, LockValidator& validator);

  // Returns false on a conflict. An unlock whose flush fails returns that error, but releases the lock.
  Result<bool> try_change(LockedFile& file, LockAttempt& attempt) EXCLUDES(table_.mutex);
  // Applies `requests`, and releases the keys that the remaining locks do not need. With `has_failed_flush`, the
  // changes that are still dirty stay conditional on the released lock. See InodeState::Open for `was_holder_idle`.
  void apply_change(LockedFile& file, std::initializer_list<FileLock> requests, bool has_failed_flush,
                    bool was_holder_idle = false) REQUIRES(file.change_mutex) EXCLUDES(table_.mutex);
  // Calls fence_node() for a node that has got a writable handle.
  void fence_opened_node(LockedFile& file, const KernelInodePointer& node) EXCLUDES(table_.mutex);
  // The open kernel inodes whose changes an unlock through `handle` covers, besides its own. One with a write lock of
  // its own is left to the release of that lock.
  std::vector<KernelInodePointer> list_other_fenced_nodes(LockedFile& file, const FileHandle& handle)
      EXCLUDES(table_.mutex);
  Status flush_changes(FileHandle& handle, const Caller& caller);
  Status flush_nodes(std::span<const KernelInodePointer> nodes, const Caller& caller);

 private:
  // Gets the key that the attempt needs. `locks` are those of the file after it. Returns false on a conflict.
  Result<bool> try_lock_in_cluster(LockedFile& file, LockAttempt& attempt, const LocalLocks& locks)
      REQUIRES(file.change_mutex) EXCLUDES(table_.mutex);
  // Fails with kUnsupported if the last write lock on byte 0 of a reader table has met another host's lock.
  Status check_table_not_remote(KernelInode& node);
  // `range` is the one that the request needs in the cluster.
  Result<bool> try_extend_grant(LockedFile& file, LockAttempt& attempt, const LockRange& range)
      REQUIRES(file.change_mutex);
  // Makes the commits of `node` conditional on the fencing key, if there is one, unless it has changes from an earlier
  // lock.
  void fence_node(LockedFile& file, const KernelInodePointer& node) REQUIRES(table_.mutex);
  // Call before the release of the fencing key. Commits become conditional on another key, if one is left.
  void replace_fencing_key(LockedFile& file, bool has_failed_flush, bool was_holder_idle, const CallContext& context)
      REQUIRES(file.change_mutex) EXCLUDES(table_.mutex);

  const ContextFactory& contexts_;
  metadata::ClusterLocks& cluster_locks_;
  InodeTable& inodes_;
  LockedFileTable& table_;
  DatabaseLocks& databases_;
  GuardLockTable& guard_locks_;
  FileCommitter& committer_;
  LockValidator& validator_;
};

}  // namespace sparsefs::vfs
