#pragma once

#include <optional>
#include <stop_token>

#include "base/call_context.h"
#include "store_server/rate_limiter.h"

namespace sparsefs::store_server {

// Limits a node's repair traffic to the configured rate, and to a fifth of the throughput that its transfers achieve.
// Priorities cannot protect clients when links or cores are the bottleneck, but there the throughput falls as the load
// rises. Thread-safe.
class RepairPacer {
 public:
  // Returns bytes per second. A `configured_rate` of 0 is unlimited, and so is the result.
  uint64_t compute_rate(uint64_t configured_rate) const EXCLUDES(mutex_);
  void record_transfer(uint64_t size, SteadyClock::duration duration) EXCLUDES(mutex_);

  // Waits until `size` more bytes fit the rate, and then returns the result of `transfer`, a Result or a Status.
  template <typename Transfer>
  auto run_transfer(uint64_t size, uint64_t configured_rate, const std::stop_token& stop_token, Transfer transfer) {
    sleep_unless_stopped(limiter_.reserve(size, compute_rate(configured_rate)) - SteadyClock::now(), stop_token);
    const SteadyClock::time_point start = SteadyClock::now();
    auto result = transfer();
    if (result) record_transfer(size, SteadyClock::now() - start);
    return result;
  }

 private:
  RateLimiter limiter_;
  mutable Mutex mutex_;
  std::optional<double> mean_log_throughput_ GUARDED_BY(mutex_);  // Geometric, so that one slow node moves it little.
};

}  // namespace sparsefs::store_server
