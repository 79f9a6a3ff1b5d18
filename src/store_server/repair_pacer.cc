#include "store_server/repair_pacer.h"

#include "base/metrics.h"

namespace sparsefs::store_server {
namespace {

constexpr Duration kClientLifetime = std::chrono::seconds(2);
constexpr Duration kPollInterval{100};  // For stop requests, and for the end of the clients' traffic.

}  // namespace

bool RepairPacer::has_clients() const { return SteadyClock::now() < last_client_time_.load() + kClientLifetime; }

uint64_t RepairPacer::start_job(uint64_t size, uint64_t bytes_per_second, const std::stop_token& stop_token) {
  const Deadline start_time = rate_limiter_.reserve(0, bytes_per_second);
  sleep_unless_stopped(start_time - SteadyClock::now(), stop_token);
  rate_limiter_.reserve(size, bytes_per_second);
  const MutexLock lock(mutex_);
  const uint64_t job_id = job_count_++;
  wait_for_window(job_id, {Deadline::max(), Priority::kMaintenance, stop_token});
  return job_id;
}

void RepairPacer::cancel_job(uint64_t job_id) {
  const MutexLock lock(mutex_);
  if (waiting_ids_.erase(job_id) > 0) changed_.notify_all();
}

RepairPacer::Release RepairPacer::start_transfer(uint64_t job_id, uint64_t size, const CallContext& context) {
  static auto& gauge = get_gauge("node_repair_window_bytes", "Adaptive limit on the bytes that repair has in flight");
  const MutexLock lock(mutex_);
  wait_for_window(job_id, context);
  waiting_ids_.erase(job_id);
  changed_.notify_all();
  gauge.Set(window_.get_limit(has_clients()));
  return [this, id = window_.start_transfer(size, SteadyClock::now())](bool is_sample) {
    const MutexLock release_lock(mutex_);
    window_.finish_transfer(id, SteadyClock::now(), has_clients(), is_sample);
    changed_.notify_all();
  };
}

void RepairPacer::wait_for_window(uint64_t job_id, const CallContext& context) {
  waiting_ids_.insert(job_id);
  while (!context.is_expired()) {
    const SteadyClock::time_point now = SteadyClock::now();
    const Deadline start_time =
        *waiting_ids_.begin() == job_id ? window_.compute_start_time(now, has_clients()) : Deadline::max();
    if (start_time <= now) return;
    changed_.wait_until(mutex_, std::min(start_time, now + kPollInterval));
  }
}

}  // namespace sparsefs::store_server
