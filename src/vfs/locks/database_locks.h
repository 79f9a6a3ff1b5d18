#pragma once

#include "vfs/environment.h"
#include "vfs/inode/handle.h"
#include "vfs/locks/locked_file_table.h"

namespace sparsefs::vfs {

inline constexpr uint64_t kSqliteLockOffset = kGiB;
inline constexpr uint64_t kSqliteReservedOffset = kSqliteLockOffset + 1;

// Whether `request` lies within the 512 bytes that SQLite locks.
bool is_sqlite_lock(const FileLock& request);
// Whether `locks` has the write lock on byte 0 under which LMDB builds its reader table.
bool is_building_table(const LocalLocks& locks);

// This host's exclusive key on a SQLite database. The files beside the database depend on it too.
struct DatabaseLock {
  InodeId inode_id = 0;
  std::string key;
  std::set<KernelInodePointer> nodes;
  std::set<ProcessId> holder_ids;
};

// The locks of SQLite and LMDB, which also concern the files beside the locked one. Thread-safe.
class DatabaseLocks {
 public:
  DatabaseLocks(const Environment& environment, LockedFileTable& table);

  // The scope of a file that has no lock yet.
  LockScope choose_scope(KernelInode& node);
  // The scope that a file needs for `request`, if it has `scope` so far.
  static Result<LockScope> widen_scope(LockScope scope, FileHandle& handle, const FileLock& request,
                                       const std::stop_token& stop_token);
  // Whether `request` is the lock on byte 0 with which LMDB joins or builds a reader table.
  bool is_table_lock(KernelInode& node, const FileLock& request);
  // Whether a handle whose mapping a discard has revoked still holds a lock on the shared memory of SQLite or LMDB.
  bool has_revoked_mapper(LockedFile& file) EXCLUDES(table_.mutex);
  // Whether the changes to `node` may rely on a lock that admits writers on other hosts: a write lock on part of the
  // file, or on part of another file if its holder or a descendant opened `node` for writing. Also true under a write
  // lock that has covered another kernel inode of the file, which commits like another host.
  bool may_have_concurrent_writer(KernelInode& node, const std::stop_token& stop_token) EXCLUDES(table_.mutex);
  // Whether `node` is the data file of an LMDB reader table in use, and has reached another host's commit since that
  // table was built. The table then names an older transaction, and a writer would overwrite the newer one.
  bool has_stale_reader_table(KernelInode& node, const std::stop_token& stop_token) EXCLUDES(table_.mutex);
  // Returns the lock on NAME if `name` is NAME-journal, NAME-wal or NAME-shm.
  std::optional<DatabaseLock> find_database_lock(const EntryName& name) EXCLUDES(table_.mutex);
  // Whether the key of `database_lock` was deleted before its release.
  Result<bool> is_lost(const DatabaseLock& database_lock, const CallContext& context) EXCLUDES(table_.mutex);
  // Returns a temporary key in place of a lost one, or null if another host has a lock or has changed the database.
  // A shared lock counts: a later writer on that host would continue the reader's revision of the log.
  Result<LockKeyPointer> try_reacquire_key(const DatabaseLock& database_lock, const CallContext& context);
  // Returns the conditions for the unlink of `name`. Fails with kStale if it belongs to a database on which the
  // caller's process has lost its lock, unless no other host has had that lock, and the head has all changes to the
  // database.
  Result<std::vector<etcd::Compare>> check_database_lock(const EntryName& name, const Caller& caller,
                                                         const CallContext& context) EXCLUDES(table_.mutex);

 private:
  // Whether one of the processes, or a descendant, may have opened `node` for writing.
  bool may_be_opened_by(KernelInode& node, const std::set<ProcessId>& process_ids);
  // Whether LMDB may be using `file` as its reader table, with or without the policy `locks=lmdb`.
  bool is_reader_table(const LockedFile& file) REQUIRES(table_.mutex);
  // Whether this host's open nodes of the database have its head. Fails with kNotFound if it was removed.
  Result<bool> has_database_head(const DatabaseLock& database_lock, const CallContext& context);

  metadata::ClusterLocks& cluster_locks_;
  metadata::Namespace& directory_tree_;
  metadata::Session& session_;
  ProcessInspector& processes_;
  InodeTable& inodes_;
  LockedFileTable& table_;
};

}  // namespace sparsefs::vfs
