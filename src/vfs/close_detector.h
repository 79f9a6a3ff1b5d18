#pragma once

#include "base/thread_pool.h"
#include "vfs/environment.h"
#include "vfs/inode_table.h"

namespace sparsefs::vfs {

// Keeps a file that no process has open from holding its host at an old revision. RELEASE, the only request that says
// so, comes after close() has returned, waits behind read-ahead and writeback, and does not come while a mapping lives.
// Thread-safe.
class CloseDetector {
 public:
  CloseDetector(const Environment& environment, InodeTable& inodes);

  // Call for an open node that is behind the metadata. If it has no descriptor and no writable shared mapping left,
  // it is closed or superseded on return; in doubt it stays as it is. RELEASE gets up to `release_timeout`. The caller
  // must hold no lock.
  void check_node(KernelInode& node, Duration release_timeout);

 private:
  // Returns nothing if the scan takes too long.
  std::optional<FileReferences> scan_references(InodeId inode_id);

  const Options& options_;
  KernelCache& kernel_cache_;
  ProcessInspector& processes_;
  InodeTable& inodes_;
  std::atomic<size_t> scan_count_ = 0;  // Queued or running.
  ThreadPool scan_pool_;
};

}  // namespace sparsefs::vfs
