#pragma once

#include <atomic>

#include "store/cluster/node_client.h"

namespace sparsefs::store {

// True if too few nodes accept puts for `scheme`, while more than its parity count have an eighth of their capacity
// free. Only then is a smaller code worth its extra bytes: in a store that is full evenly, they would take the space
// that the retained data needs (journal/full-store.md).
bool is_space_uneven(std::span<const NodeReport> reports, ErasureScheme scheme);

// Caches is_space_uneven(). It sends no request until a put has met a full node. Thread-safe.
class SpaceSurvey {
 public:
  SpaceSurvey(NodeClient& client, ErasureScheme scheme) : client_(client), scheme_(scheme) {}

  // Returns the last result. While that is true, one caller a second refreshes it.
  bool was_uneven(const CallContext& context) EXCLUDES(mutex_);
  // Returns a result that is at most a second old.
  bool is_uneven(const CallContext& context) EXCLUDES(mutex_);

 private:
  NodeClient& client_;
  const ErasureScheme scheme_;
  std::atomic<bool> is_uneven_ = false;
  std::atomic<bool> is_refreshing_ = false;
  Mutex mutex_;  // Held during a query, so that concurrent puts share it.
  Deadline expiry_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::store
