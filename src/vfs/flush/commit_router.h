#pragma once

#include "vfs/environment.h"
#include "vfs/inode/inode_table.h"
#include "vfs/names/name_locks.h"

namespace sparsefs::vfs {

class FileLocks;

// Sends the commits of an OpenFile to the file that its kernel inode stands for, and records them. Thread-safe.
class CommitRouter {
 public:
  CommitRouter(const Environment& environment, InodeTable& inodes, NameLocks& name_locks, FileLocks& file_locks);

  overlay::CommitFunction make_commit_function(const KernelInodePointer& node);

 private:
  Result<metadata::CommitResult> send_commit(const KernelInodePointer& node, metadata::CommitRequest& request,
                                             const CallContext& context);
  // Commits SQLite's journal or log on condition of this host's lock on the database, if there is one.
  Result<metadata::CommitResult> commit_journal(const InodeState& state, metadata::CommitRequest& request,
                                                const CallContext& context);

  const Options& options_;
  metadata::Namespace& directory_tree_;
  metadata::Session& session_;
  metadata::ClusterLocks& cluster_locks_;
  KernelCache& kernel_cache_;
  InodeTable& inodes_;
  NameLocks& name_locks_;
  FileLocks& file_locks_;
};

}  // namespace sparsefs::vfs
