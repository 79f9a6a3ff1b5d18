#pragma once

#include <map>
#include <set>

#include "base/state_codec.h"
#include "vfs/flush/file_committer.h"
#include "vfs/locks/guard_lock_table.h"
#include "vfs/locks/local_locks.h"
#include "vfs/locks/lock_grant.h"
#include "vfs/locks/lock_validator.h"

namespace sparsefs::vfs {

// flock and fcntl locks, with the rules of docs/locks.md. Each file has the locks of this host's
// processes in LocalLocks, and the keys that cover them in a LockGrant. Thread-safe.
class FileLocks {
 public:
  // Of one file on one host. Each request takes time in proportion to their number.
  static constexpr size_t kMaxLockCount = 4096;

  // This host's exclusive key on a SQLite database. The files beside the database depend on it too.
  struct DatabaseLock {
    InodeId inode_id = 0;
    std::string key;
    std::set<KernelInodePointer> nodes;
    std::set<ProcessId> holder_ids;
  };

  FileLocks(const Environment& environment, InodeTable& inodes, FileCommitter& committer, LockValidator& validator);
  FileLocks(const FileLocks&) = delete;
  FileLocks& operator=(const FileLocks&) = delete;

  // Fails with kWouldBlock on a conflict, and with kTooLarge past kMaxLockCount. An unlock whose flush fails returns
  // that error, but releases the lock.
  Status try_set_lock(FileHandle& handle, FileLock request, const Caller& caller) EXCLUDES(mutex_);
  // Waits for conflicting locks. Fails with kDeadlock, or with kCancelled once `interrupt_token` is stopped.
  Status wait_for_lock(FileHandle& handle, FileLock request, const Caller& caller,
                       const std::stop_token& interrupt_token) EXCLUDES(mutex_);
  // Another host's lock is reported with no process.
  Result<std::optional<FileLock>> find_conflict(FileHandle& handle, const FileLock& request, const Caller& caller)
      EXCLUDES(mutex_);

  // Must follow FileCommitter::add_handle(): the changes through a new handle of a locked file depend on that lock.
  void add_handle(FileHandle& handle) EXCLUDES(mutex_);
  // FLUSH, after FileCommitter's `close_status`: releases the caller's record locks. Returns the result of the close.
  Status close_descriptor(FileHandle& handle, const Caller& caller, CloserStatus& closer_status, Status close_status)
      EXCLUDES(mutex_);
  // RELEASE: releases the locks that were taken through `handle`, and calls FileCommitter::release_handle().
  void release_handle(FileHandle& handle) EXCLUDES(mutex_);
  // Whether the changes to `node` may rely on a lock that admits writers on other hosts: a write lock on part of the
  // file, or on part of another file if its holder or a descendant opened `node` for writing. Also true under a write
  // lock that has covered another kernel inode of the file, which commits like another host.
  bool may_have_concurrent_writer(KernelInode& node, const std::stop_token& stop_token) EXCLUDES(mutex_);
  // Whether `node` is the data file of an LMDB reader table in use, and has reached another host's commit since that
  // table was built. The table then names an older transaction, and a writer would overwrite the newer one.
  bool has_stale_reader_table(KernelInode& node) EXCLUDES(mutex_);
  // Returns the lock on NAME if `name` is NAME-journal, NAME-wal or NAME-shm.
  std::optional<DatabaseLock> find_database_lock(const EntryName& name) EXCLUDES(mutex_);
  // Whether the key of `database_lock` was deleted before its release.
  Result<bool> is_lost(const DatabaseLock& database_lock, const CallContext& context) EXCLUDES(mutex_);
  // Returns a temporary key in place of a lost one, or null if another host has a lock or has changed the database.
  // A shared lock counts: a later writer on that host would continue the reader's revision of the log.
  Result<LockKeyPointer> try_reacquire_key(const DatabaseLock& database_lock, const CallContext& context);
  // Fails with kStale if `name` belongs to a database on which the caller's process has lost its lock.
  Status check_database_lock(const EntryName& name, const Caller& caller, const CallContext& context) EXCLUDES(mutex_);
  // Whether no call is running, and no release is left to the background.
  bool is_idle() EXCLUDES(mutex_);
  GuardLockTable& get_guard_locks() { return guard_locks_; }

 private:
  friend StateCodec<FileLocks>;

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
    // inherits such a mapping earlier also inherits the descriptor, and closes it itself. The default is for the
    // state of release 0.3.0, which names no mapper.
    std::set<ProcessId> mapper_ids{kUnknownProcess};
  };

  struct LockedFile {
    InodeId inode_id = 0;  // 0 for a file in the history view, whose locks stay within the host.
    // Held from the check for conflicts until the change is complete, across requests to the cluster.
    TimedMutex change_mutex;
    LockGrant grant GUARDED_BY(change_mutex);
    // The exclusive key of `grant` on which commits are conditional, or "". Changes only under FileLocks::mutex_ too.
    std::string fencing_key;
    std::set<KernelInodeId> validated_nodes GUARDED_BY(change_mutex);
    bool had_failed_flush GUARDED_BY(change_mutex) = false;  // At the end of any lock since the grant became exclusive.
    // The rest is guarded by FileLocks::mutex_; `locks` and `scope` change only under both.
    LocalLocks locks;
    LockScope scope = LockScope::kWholeFile;
    bool had_write_range = false;        // An exclusive key on part of the file, since the grant became exclusive.
    std::set<KernelInodePointer> nodes;  // Those through which a lock was requested.
    std::map<const void*, ClosedHandle> closed_handles;  // Those that hold a lock.
    // The kernel inodes that have got `fencing_key`. With `visibility=open`, a file can be open at several revisions.
    std::set<KernelInodePointer> fenced_nodes;
    bool had_several_fenced_nodes = false;  // Since the grant became exclusive.
    // Since when `locks` has not been empty. A commit that began earlier has no change that was made under them.
    SteadyClock::time_point lock_time;

    std::set<KernelInodePointer> list_all_nodes() const {
      std::set<KernelInodePointer> all_nodes = nodes;
      all_nodes.insert(fenced_nodes.begin(), fenced_nodes.end());
      return all_nodes;
    }
  };
  // The last pointer to a file that has no lock removes it.
  using LockedFilePointer = std::shared_ptr<LockedFile>;

  struct Attempt {
    FileHandle& handle;
    FileLock request;
    const Caller& caller;
    metadata::LockWait* wait = nullptr;
    std::optional<FileLock> local_conflict;  // Of the last try; absent if another host was in the way.
  };

  // That of the node, or of the replacement that an empty, removed file has hidden from an open.
  InodeId get_locked_inode_number(KernelInode& node);
  LockedFilePointer find_file(KernelInode& node) EXCLUDES(mutex_);
  LockedFilePointer get_or_add_file(const KernelInodePointer& node) EXCLUDES(mutex_);
  void remove_if_unused(LockedFilePointer file) EXCLUDES(mutex_);
  LocalLocks get_locks(LockedFile& file) EXCLUDES(mutex_);
  SteadyClock::time_point get_lock_time(LockedFile& file) EXCLUDES(mutex_);
  LockScope get_scope(LockedFile& file) EXCLUDES(mutex_);
  LockScope choose_scope(KernelInode& node);
  static bool needs_whole_file(KernelInode& node, const FileLock& request);
  // Whether one of the processes, or a descendant, may have opened `node` for writing.
  bool may_be_opened_by(KernelInode& node, const std::set<ProcessId>& process_ids);
  // Whether a handle whose mapping a discard has revoked still holds a lock on the shared memory of SQLite or LMDB.
  bool has_revoked_mapper(LockedFile& file) EXCLUDES(mutex_);

  Status retry_until_granted(LockedFile& file, Attempt& attempt) EXCLUDES(mutex_);
  Status pause_after_conflict(LockedFile& file, const Attempt& attempt, Duration pause) EXCLUDES(mutex_);
  void leave_queue(metadata::LockWait& wait);
  Result<bool> try_change(LockedFile& file, Attempt& attempt) EXCLUDES(mutex_);
  // `range` is the one that the request needs in the cluster.
  Result<bool> try_extend_grant(LockedFile& file, Attempt& attempt, const LockRange& range) REQUIRES(file.change_mutex);
  // Makes the commits of `node` conditional on the fencing key, if there is one, unless it has changes from an earlier
  // lock.
  void fence_node(LockedFile& file, const KernelInodePointer& node) REQUIRES(mutex_);
  // The open kernel inodes whose changes an unlock through `handle` covers, besides its own. One with a write lock of
  // its own is left to the release of that lock.
  std::vector<KernelInodePointer> list_other_fenced_nodes(LockedFile& file, const FileHandle& handle) EXCLUDES(mutex_);
  // Whether the process behind a FLUSH of `handle` may keep it open by a mapping.
  bool may_keep_mapping(FileHandle& handle, const Caller& caller, const ProcessStatus& process);
  // For a close that releases a writer's lock on a SQLite database. An exec closes that before its log or journal.
  Status flush_database_log(KernelInode& database, const std::string& suffix, const Caller& caller);
  Status flush_nodes(std::span<const KernelInodePointer> nodes, const Caller& caller);
  // Call before the release of the fencing key. Commits become conditional on another key, if one is left.
  void replace_fencing_key(LockedFile& file, bool has_failed_flush, bool was_holder_idle, const CallContext& context)
      REQUIRES(file.change_mutex) EXCLUDES(mutex_);
  Status flush_changes(FileHandle& handle, const Caller& caller);
  // Applies `requests`, and releases the keys that the remaining locks do not need. With `has_failed_flush`, the
  // changes that are still dirty stay conditional on the released lock. See InodeState::Open for `was_holder_idle`.
  void apply_change(LockedFile& file, std::initializer_list<FileLock> requests, bool has_failed_flush,
                    bool was_holder_idle = false) REQUIRES(file.change_mutex) EXCLUDES(mutex_);

  // Gives the selected locks to an owner that no caller has, because the kernel reuses owners at once. Returns the
  // function that releases them.
  std::function<void()> detach_locks(LockedFilePointer file, FileHandle& handle,
                                     const std::function<bool(const FileLock&)>& is_selected, CloseOutcome outcome)
      EXCLUDES(mutex_);

  const Options& options_;
  const ContextFactory& contexts_;
  Clock& clock_;
  metadata::ClusterLocks& cluster_locks_;
  metadata::Namespace& directory_tree_;
  metadata::Session& session_;
  ProcessInspector& processes_;
  InodeTable& inodes_;
  FileCommitter& committer_;
  LockValidator& validator_;
  GuardLockTable guard_locks_;

  Mutex mutex_;
  ConditionVariable lock_released_;
  std::map<InodeId, LockedFilePointer> files_ GUARDED_BY(mutex_);
  // A commit can move a node to another inode while it is locked.
  std::map<KernelInodeId, InodeId> file_ids_ GUARDED_BY(mutex_);
  std::multimap<uint64_t, uint64_t> blocking_owners_ GUARDED_BY(mutex_);  // Of record locks, by waiting owner.
  uint64_t detached_owner_count_ GUARDED_BY(mutex_) = 0;
};

}  // namespace sparsefs::vfs
