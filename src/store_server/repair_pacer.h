#pragma once

#include <optional>

#include "store_server/rate_limiter.h"

namespace sparsefs::store_server {

// Limits a node's repair traffic to the configured rate, and to a fifth of the throughput that its transfers achieve.
// Priorities cannot protect clients when links or cores are the bottleneck, but there the throughput falls as the load
// rises. It does no I/O and never waits. Thread-safe.
class RepairPacer {
 public:
  explicit RepairPacer(const Clock& clock) : limiter_(clock) {}

  // Returns bytes per second. A `configured_rate` of 0 is unlimited, and so is the result.
  uint64_t compute_rate(uint64_t configured_rate) const EXCLUDES(mutex_);
  void record_transfer(uint64_t size, SteadyClock::duration duration) EXCLUDES(mutex_);

  // Returns the time at which a transfer of `size` bytes may start.
  Deadline reserve_transfer(uint64_t size, uint64_t configured_rate) {
    return limiter_.reserve(size, compute_rate(configured_rate));
  }

 private:
  RateLimiter limiter_;
  mutable Mutex mutex_;
  std::optional<double> mean_log_throughput_ GUARDED_BY(mutex_);  // Geometric, so that one slow node moves it little.
};

}  // namespace sparsefs::store_server
