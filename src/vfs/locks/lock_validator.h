#pragma once

#include "vfs/data/data_path.h"
#include "vfs/inode/file_opener.h"

namespace sparsefs::vfs {

// Makes sure that the holder of a new lock works on what the previous holder committed. Thread-safe.
class LockValidator {
 public:
  LockValidator(const Environment& environment, InodeTable& inodes, NameLocks& name_locks, FileOpener& opener,
                DataPath& data_path);

  // Call once the host holds the lock on `locked_id`. If the contents have changed since `handle` was opened, it moves
  // its node to the head, or fails with kStale if must_keep_revision() holds for a handle. Afterwards stat and fstat
  // show whether the previous holder has removed or renamed the file.
  // With `has_lock_elsewhere`, the owner holds a lock through another kernel inode of the file, and may rely on what it
  // has read from this one under that lock, so `visibility=open` permits no move.
  Status validate_base(const FileHandle& handle, InodeId locked_id, bool has_lock_elsewhere, const Caller& caller);
  // Call before an orderly release of the node's lock key. Later commits are conditional on `next_key` unless it is
  // empty, and one that is conditional on the old key gets until `context` expires to end.
  void replace_lock_key(KernelInode& node, const std::string& next_key, const CallContext& context);

 private:
  Status move_to_head(const FileHandle& locking_handle, bool has_lock_elsewhere, const Caller& caller);
  // Reads from the page cache send no request, so a handle that has never locked may have used the file unseen. Those
  // of the caller's own process are left out, because a job opens its reader and its writer before it locks either.
  bool may_have_read_cache(const FileHandle& handle, const Caller& caller);
  Result<Inode> fetch_inode(const KernelInodePointer& node, const InodeState& state, const CallContext& context);
  Status check_replacement(const InodeState& state, const CallContext& context);

  const Options& options_;
  const ContextFactory& contexts_;
  Clock& clock_;
  metadata::Namespace& directory_tree_;
  KernelCache& kernel_cache_;
  ProcessInspector& processes_;
  InodeTable& inodes_;
  NameLocks& name_locks_;
  FileOpener& opener_;
  DataPath& data_path_;
};

}  // namespace sparsefs::vfs
