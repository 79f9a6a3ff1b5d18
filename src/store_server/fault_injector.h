#pragma once

#include <deque>
#include <thread>

#include "store/cluster/node_faults.h"
#include "store/cluster/protocol.h"
#include "store_server/rate_limiter.h"

namespace sparsefs::store_server {

// Applies NodeFaults to requests. A delayed request holds no thread. Thread-safe.
class FaultInjector {
 public:
  using Task = std::move_only_function<void()>;

  FaultInjector();

  // Also ends the delays and the stalls that the previous faults imposed, except stalls that still apply.
  void set_faults(const store::NodeFaults& faults) EXCLUDES(mutex_);
  // Runs `task` after the latency and any stall of `operation`: at once if there is none.
  void delay_request(store::Operation operation, Task task) EXCLUDES(mutex_);
  // Runs `task` once `size` bytes have passed the bandwidth limit.
  void throttle_transfer(uint64_t size, Task task) EXCLUDES(mutex_);
  bool should_fail_request() { return draw_fault(&store::NodeFaults::error_rate, "error"); }
  bool should_drop_reply() { return draw_fault(&store::NodeFaults::drop_reply_rate, "drop_reply"); }
  bool should_discard_fragment(const store::FragmentId& id) EXCLUDES(mutex_);
  // May flip one bit of `bytes`, in place.
  void corrupt_bytes(MutableByteSpan bytes);
  std::map<std::string, uint64_t> get_fault_counts() const EXCLUDES(mutex_);
  // Drops the waiting tasks and all later delayed ones.
  void stop() EXCLUDES(mutex_);

 private:
  bool draw_fault(double store::NodeFaults::* rate, const char* kind) EXCLUDES(mutex_);
  void count_fault(const char* kind) REQUIRES(mutex_);
  bool is_stalled(store::Operation operation) const REQUIRES(mutex_);
  void schedule_task(Deadline time, Task& task) REQUIRES(mutex_);
  void run_timers() EXCLUDES(mutex_);

  RateLimiter bandwidth_;
  mutable Mutex mutex_;
  ConditionVariable timers_changed_;
  store::NodeFaults faults_ GUARDED_BY(mutex_);
  std::map<std::string, uint64_t> fault_counts_ GUARDED_BY(mutex_);
  std::multimap<Deadline, Task> timers_ GUARDED_BY(mutex_);
  std::deque<std::pair<store::Operation, Task>> stalled_requests_ GUARDED_BY(mutex_);
  bool is_stopped_ GUARDED_BY(mutex_) = false;
  std::jthread timer_thread_;
};

}  // namespace sparsefs::store_server
