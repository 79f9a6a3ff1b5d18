#pragma once

#include "vfs/file_opener.h"

namespace sparsefs::vfs {

// Makes sure that the holder of a new lock works on what the previous holder committed. Thread-safe.
class LockValidator {
 public:
  LockValidator(const Environment& environment, InodeTable& inodes, NameLocks& name_locks, FileOpener& opener);

  // Call once the host holds the lock on `locked_id`. If the contents have changed since `node` was opened, it moves
  // the node to the head, or fails with kStale if a handle has used the old contents. Afterwards stat and fstat show
  // whether the previous holder has removed or renamed the file.
  Status validate_base(const KernelInodePointer& node, InodeId locked_id, const Caller& caller);
  // Call before an orderly release of the node's lock. Later commits are unconditional, and one that is conditional on
  // the lock gets until `context` expires to end.
  void clear_lock_key(KernelInode& node, const CallContext& context);

 private:
  Status move_to_head(const KernelInodePointer& node, const Caller& caller);
  Status check_replacement(const InodeState& state, const CallContext& context);

  const Options& options_;
  const ContextFactory& contexts_;
  Clock& clock_;
  metadata::Namespace& directory_tree_;
  KernelCache& kernel_cache_;
  InodeTable& inodes_;
  NameLocks& name_locks_;
  FileOpener& opener_;
};

}  // namespace sparsefs::vfs
