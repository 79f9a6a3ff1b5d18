#pragma once

#include <map>

#include "base/call_context.h"
#include "base/metrics.h"
#include "base/mutex.h"

namespace sparsefs::store {

// Limits the bytes that one client has in flight in one direction, and admits waiters by priority. The limit follows
// latency: past the target, more concurrency only lengthens a queue, in the client's own link or in the nodes.
// Thread-safe.
class TransferWindow {
 public:
  explicit TransferWindow(const std::string& direction);

  // Returns false if `context` expired first.
  bool acquire(uint64_t size, const CallContext& context) EXCLUDES(mutex_);
  // `latency` is zero for a transfer that failed.
  void release(uint64_t size, SteadyClock::duration latency, SteadyClock::duration target_latency) EXCLUDES(mutex_);

 private:
  struct Waiter {
    uint64_t size = 0;
    bool is_admitted = false;
    ConditionVariable admitted;
  };

  void admit_waiters() REQUIRES(mutex_);

  prometheus::Gauge& limit_gauge_;
  Mutex mutex_;
  std::multimap<Priority, Waiter*> waiters_ GUARDED_BY(mutex_);
  uint64_t limit_bytes_ GUARDED_BY(mutex_);
  uint64_t running_bytes_ GUARDED_BY(mutex_) = 0;
  size_t running_count_ GUARDED_BY(mutex_) = 0;
};

}  // namespace sparsefs::store
