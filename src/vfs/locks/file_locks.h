#pragma once

#include "vfs/locks/lock_releaser.h"

namespace sparsefs::vfs {

// flock and fcntl locks, with the rules of docs/locks.md. This class waits for conflicting locks; LockChanger applies
// each change, and LockReleaser ends the locks of closed descriptors. Thread-safe.
class FileLocks {
 public:
  FileLocks(const Environment& environment, InodeTable& inodes, FileCommitter& committer, LockValidator& validator);

  // Fails with kWouldBlock on a conflict, and with kTooLarge past LocalLocks::kMaxLockCount. An unlock whose flush
  // fails returns that error, but releases the lock.
  Status try_set_lock(FileHandle& handle, FileLock request, const Caller& caller) EXCLUDES(table_.mutex);
  // Waits for conflicting locks. Fails with kDeadlock, or with kCancelled once `interrupt_token` is stopped.
  Status wait_for_lock(FileHandle& handle, FileLock request, const Caller& caller,
                       const std::stop_token& interrupt_token) EXCLUDES(table_.mutex);
  // Another host's lock is reported with no process.
  Result<std::optional<FileLock>> find_conflict(FileHandle& handle, const FileLock& request, const Caller& caller)
      EXCLUDES(table_.mutex);

  // Must follow FileCommitter::add_handle(): the changes through a new handle of a locked file depend on that lock.
  void add_handle(FileHandle& handle) EXCLUDES(table_.mutex);
  // FLUSH, after FileCommitter's `close_status`: releases the caller's record locks. Returns the result of the close.
  Status close_descriptor(FileHandle& handle, const Caller& caller, CloserStatus& closer_status, Status close_status);
  // The RELEASE of the outer mount. A mapping of the backing file may keep `handle`, and so its locks.
  void release_description(FileHandle& handle) EXCLUDES(table_.mutex);
  // RELEASE: releases the locks that were taken through `handle`, and calls FileCommitter::release_handle().
  void release_handle(FileHandle& handle) { releaser_.release_handle(handle); }
  // After a commit of a lock's holder that `node` has not made. Moves it to the head as a lock call does, or else
  // refuses its commits, which would revert that one.
  void move_locked_file(KernelInode& node, const Caller& caller);
  // Whether no call is running, and no release is left to the background.
  bool is_idle() { return table_.is_idle(); }

  LockedFileTable& get_table() { return table_; }
  DatabaseLocks& get_databases() { return databases_; }
  GuardLockTable& get_guard_locks() { return guard_locks_; }

 private:
  // close() returns before the RELEASE that ends an OFD lock, so this waits up to `release_timeout` for it.
  std::optional<FileLock> find_lasting_conflict(LockedFile& file, const FileLock& request) EXCLUDES(table_.mutex);
  Status retry_until_granted(LockedFile& file, LockAttempt& attempt) EXCLUDES(table_.mutex);
  Result<bool> try_change_in_turn(LockedFile& file, LockAttempt& attempt, TimedMutex::Ownership& turn)
      EXCLUDES(table_.mutex);
  Status pause_after_conflict(LockedFile& file, const LockAttempt& attempt, Duration pause) EXCLUDES(table_.mutex);
  void leave_queue(metadata::LockWait& wait);

  const Options& options_;
  const ContextFactory& contexts_;
  Clock& clock_;
  metadata::ClusterLocks& cluster_locks_;
  InodeTable& inodes_;
  FileCommitter& committer_;
  LockValidator& validator_;
  LockedFileTable table_;
  DatabaseLocks databases_;
  GuardLockTable guard_locks_;
  LockChanger changer_;
  LockReleaser releaser_;
  std::multimap<uint64_t, uint64_t> blocking_owners_ GUARDED_BY(table_.mutex);  // Of record locks, by waiting owner.
};

}  // namespace sparsefs::vfs
