#pragma once

#include "base/clock.h"
#include "base/mutex.h"

namespace sparsefs::store {

// Limits the bytes that one client reads only to avoid slow nodes. A hedge reads k fragments in place of one, so while
// the store is overloaded, hedges get a twentieth of the bytes that reads ask for. Otherwise the store has capacity to
// spare, and they are free. No I/O. Thread-safe.
class ReadHedgeBudget {
 public:
  static constexpr uint64_t kMaxBytes = 4 * kMiB;

  explicit ReadHedgeBudget(const Clock& clock) : clock_(clock) {}

  void record_demand(uint64_t size) EXCLUDES(mutex_);
  // For each successful get of a fragment. `has_queue` tells whether its node reports waiting requests.
  void record_reply(SteadyClock::duration latency, bool has_queue) EXCLUDES(mutex_);
  bool try_consume(uint64_t size) EXCLUDES(mutex_);

 private:
  const Clock& clock_;
  Mutex mutex_;
  uint64_t available_bytes_ GUARDED_BY(mutex_) = kMaxBytes;
  double delayed_ratio_ GUARDED_BY(mutex_) = 0;  // A moving average over the replies.
  SteadyClock::time_point last_reply_time_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::store
