#pragma once

#include <deque>
#include <string>

#include "base/mutex.h"
#include "base/result.h"
#include "vfs/inode/cache_generation.h"

namespace sparsefs::vfs {

// The tokens that clients have sent by a call which the kernel refuses on a read-only bind mount. Each is valid for one
// query on the same node. The oldest are dropped, and a handover drops all. Thread-safe.
class WriteTokenTable {
 public:
  Status add_token(KernelInodeId node_id, std::string_view token) EXCLUDES(mutex_);
  // Returns false if the node has no such token.
  bool take_token(KernelInodeId node_id, const std::string& token) EXCLUDES(mutex_);

 private:
  Mutex mutex_;
  std::deque<std::pair<KernelInodeId, std::string>> tokens_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::vfs
