#pragma once

#define FUSE_USE_VERSION 317
#include <fuse_lowlevel.h>

#include <map>
#include <optional>

#include "vfs/kernel.h"

namespace sparsefs::fuse {

// Copies bytes from the kernel's page cache with FUSE_NOTIFY_RETRIEVE, whose result arrives as a request. Thread-safe.
class PageRetriever {
 public:
  // See vfs::KernelCache::retrieve_pages().
  Result<Buffer> retrieve_pages(fuse_session* session, vfs::KernelInodeId node_id, ByteRange range,
                                const CallContext& context) EXCLUDES(mutex_);
  // Ignores a result that no call waits for.
  void handle_result(void* cookie, vfs::KernelInodeId node_id, uint64_t offset, ByteSpan bytes) EXCLUDES(mutex_);

 private:
  struct Retrieval {
    vfs::KernelInodeId node_id = 0;
    uint64_t offset = 0;
    std::optional<Buffer> bytes;
    ConditionVariable completed;
  };

  Mutex mutex_;
  uintptr_t last_cookie_ GUARDED_BY(mutex_) = 0;
  std::map<uintptr_t, Retrieval*> retrievals_ GUARDED_BY(mutex_);  // By cookie.
};

}  // namespace sparsefs::fuse
