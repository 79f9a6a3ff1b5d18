#pragma once

#include <atomic>
#include <functional>
#include <set>

#include "base/call_context.h"
#include "base/mutex.h"
#include "store_server/rate_limiter.h"
#include "store_server/repair_window.h"

namespace sparsefs::store_server {

// Makes a node's repair jobs, one for each chunk, wait for the configured rate, and their transfers for a RepairWindow.
// Thread-safe.
class RepairPacer {
 public:
  // Call it when a transfer has ended. `is_sample` is as in RepairWindow.
  using Release = std::function<void(bool is_sample)>;

  // For each put or get that is not maintenance.
  void record_client_request() { last_client_time_ = SteadyClock::now(); }
  bool has_clients() const;

  // Waits until a job that reads and writes `size` bytes may start, which is not before every earlier one has started
  // its transfers. Returns its ID. A `bytes_per_second` of 0 is unlimited.
  uint64_t start_job(uint64_t size, uint64_t bytes_per_second, const std::stop_token& stop_token) EXCLUDES(mutex_);
  // Call it for each job, at the latest when it ends, unless it has called start_transfer().
  void cancel_job(uint64_t job_id) EXCLUDES(mutex_);
  // Earlier jobs go first. Returns at once if `context` has expired.
  Release start_transfer(uint64_t job_id, uint64_t size, const CallContext& context) EXCLUDES(mutex_);

 private:
  // Returns once no lower ID waits and the window has room, or `context` has expired.
  void wait_for_window(uint64_t job_id, const CallContext& context) REQUIRES(mutex_);

  std::atomic<SteadyClock::time_point> last_client_time_;
  RateLimiter rate_limiter_;
  Mutex mutex_;
  ConditionVariable changed_;
  RepairWindow window_ GUARDED_BY(mutex_);
  uint64_t job_count_ GUARDED_BY(mutex_) = 0;
  std::set<uint64_t> waiting_ids_ GUARDED_BY(mutex_);  // A job waits from its start until its first transfer too.
};

}  // namespace sparsefs::store_server
