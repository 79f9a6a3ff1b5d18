#include "store_server/repair_window.h"

#include <algorithm>

namespace sparsefs::store_server {
namespace {

using namespace std::chrono_literals;

// The latency that a get may have above the lowest one.
constexpr Duration kIdleDelayTarget = 100ms;
constexpr Duration kBusyDelayTarget = 10ms;
constexpr int kPauseFactor = 3;
constexpr Duration kMinLatencyPeriod = 30s;
constexpr uint64_t kMaxLimit = 128 * kMiB;
constexpr uint64_t kMinCost = 16 * kKiB;
// A transfer that waits for a slow node uses none of this node's bandwidth.
constexpr int kStragglerFactor = 4;
constexpr Duration kMinStragglerAge = 100ms;
constexpr uint64_t kMinBytesPerSecond = kMiB;  // Redundancy is restored under any overload.

}  // namespace

Deadline RepairWindow::compute_start_time(SteadyClock::time_point now, bool has_clients) const {
  const Deadline earliest = has_clients ? std::max(now, pause_end_) : now;
  uint64_t running_bytes = 0;
  for (auto transfer = transfers_.rbegin(); transfer != transfers_.rend(); ++transfer) {
    running_bytes += transfer->cost;
    if (running_bytes < get_limit(has_clients)) continue;
    return std::max(earliest, transfer->start + kMinStragglerAge + kStragglerFactor * mean_latency_);
  }
  return earliest;
}

RepairWindow::TransferId RepairWindow::start_transfer(uint64_t size, SteadyClock::time_point now) {
  return transfers_.insert(transfers_.end(), {std::max(size, kMinCost), now});
}

void RepairWindow::finish_transfer(TransferId id, SteadyClock::time_point now, bool has_clients, bool is_sample) {
  uint64_t running_bytes = 0;
  for (const Transfer& transfer : transfers_) running_bytes += transfer.cost;
  const auto [cost, start] = *id;
  transfers_.erase(id);
  if (!is_sample) return;
  const SteadyClock::duration latency = now - start;
  record_latency(latency, now);
  const SteadyClock::duration excess =
      latency - std::ranges::min(min_latencies_) - (has_clients ? kBusyDelayTarget : kIdleDelayTarget);
  uint64_t& limit = limits_[has_clients];
  // Over one window of transfers, the limit halves, or grows by half or by an eighth.
  if (excess <= 0s) {
    if (running_bytes >= limit) limit = std::min(kMaxLimit, limit + cost / (has_clients ? 8 : 2));
    return;
  }
  limit -= std::min(cost / 2, limit - kMinLimit);
  if (!has_clients || limit > cost) return;
  // On a slow link, even one fragment at a time is too much.
  const SteadyClock::duration max_period = std::chrono::nanoseconds(1s) * cost / kMinBytesPerSecond;
  pause_end_ = std::min(now + kPauseFactor * excess, start + max_period);
}

void RepairWindow::record_latency(SteadyClock::duration latency, SteadyClock::time_point now) {
  if (now >= period_end_) {
    min_latencies_ = {latency, now < period_end_ + kMinLatencyPeriod ? min_latencies_[0] : latency};
    period_end_ = now + kMinLatencyPeriod;
  }
  min_latencies_[0] = std::min(min_latencies_[0], latency);
  mean_latency_ += (latency - mean_latency_) / 16;
}

}  // namespace sparsefs::store_server
