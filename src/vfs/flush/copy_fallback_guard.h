#pragma once

#include <deque>

#include "vfs/inode/kernel_inode.h"
#include "vfs/process/caller.h"

namespace sparsefs::vfs {

// `shutil.move` answers any error of a rename by copying the source and removing it. If that error was for a file that
// is empty because its writes are missing, the copy would publish it all the same, so its open fails too. Thread-safe.
class CopyFallbackGuard {
 public:
  // The thread's rename or link has failed for the empty file `inode_id`.
  void record_refusal(ThreadId thread_id, InodeId inode_id) EXCLUDES(mutex_);
  // The thread begins another rename or link, so it has handled the errors of earlier ones.
  void clear_refusals(ThreadId thread_id) EXCLUDES(mutex_);
  // For a read-only open of an empty file. Fails once for each refusal.
  Status check_open(ThreadId thread_id, InodeId inode_id) EXCLUDES(mutex_);

 private:
  Mutex mutex_;
  std::deque<std::pair<ThreadId, InodeId>> refusals_ GUARDED_BY(mutex_);  // Oldest first.
};

}  // namespace sparsefs::vfs
