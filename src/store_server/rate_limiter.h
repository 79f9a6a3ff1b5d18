#pragma once

#include <algorithm>

#include "base/clock.h"
#include "base/mutex.h"

namespace sparsefs::store_server {

// Spaces out transfers that share one rate. Thread-safe.
class RateLimiter {
 public:
  explicit RateLimiter(const Clock& clock = get_system_clock()) : clock_(clock) {}

  // Returns when a transfer of `size` bytes, queued behind the earlier ones, ends. A rate of 0 is unlimited.
  Deadline reserve(uint64_t size, double bytes_per_second) {
    const SteadyClock::time_point now = clock_.now();
    if (bytes_per_second == 0) return now;
    MutexLock lock(mutex_);
    const std::chrono::duration<double> duration(size / bytes_per_second);
    return busy_until_ = std::max(busy_until_, now) + std::chrono::duration_cast<SteadyClock::duration>(duration);
  }

  void reset() {
    MutexLock lock(mutex_);
    busy_until_ = {};
  }

 private:
  const Clock& clock_;
  Mutex mutex_;
  Deadline busy_until_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::store_server
