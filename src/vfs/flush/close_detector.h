#pragma once

#include <future>

#include "base/thread_pool.h"
#include "vfs/environment.h"
#include "vfs/inode/inode_table.h"

namespace sparsefs::vfs {

// Keeps a file that no process has open from holding its host at an old revision. RELEASE, the only request that says
// so, comes after close() has returned, waits behind read-ahead and writeback, and does not come while a mapping lives.
// Thread-safe.
class CloseDetector {
 public:
  CloseDetector(const Environment& environment, InodeTable& inodes);

  // Call for an open node that is behind the metadata. If it has no descriptor and no writable shared mapping left,
  // it is closed or superseded on return; in doubt it stays as it is. RELEASE gets up to `release_timeout`. The caller
  // must hold no lock. Fails with kIo if /proc gives no answer within Options::reference_scan_timeout, or
  // before `stop_token` is stopped.
  Status check_node(const KernelInodePointer& node, Duration release_timeout, const std::stop_token& stop_token);

 private:
  // One pass over /proc, for every caller that arrived before it began.
  struct Scan {
    AccessModesByInode files;
    std::promise<ReferencesByInode> promise;
    std::shared_future<ReferencesByInode> result = promise.get_future();
  };

  void wait_for_reopen(KernelInode& node, const std::stop_token& stop_token);
  void release_closed_node(KernelInode& node, const FileReferences& references, uint64_t open_count,
                           Duration release_timeout);
  Result<FileReferences> find_references(const KernelInodePointer& node, const CallContext& context) EXCLUDES(mutex_);
  std::unexpected<Error> make_timeout_error(KernelInode& node);
  // Whether an opener, or the holder that the last scan found, still has a descriptor.
  bool has_known_holder(KernelInode& node, InodeId inode_id);
  void run_next_scan() EXCLUDES(mutex_);

  const Options& options_;
  KernelCache& kernel_cache_;
  ProcessInspector& processes_;
  InodeTable& inodes_;
  Mutex mutex_;
  std::optional<Scan> next_scan_ GUARDED_BY(mutex_);
  ThreadPool holder_pool_;
  ThreadPool scan_pool_;
};

}  // namespace sparsefs::vfs
