#include "net/send_limit_policy.h"

#include <algorithm>

namespace sparsefs::net {
namespace {

constexpr Duration kMinQueueDelay{16};
constexpr int kDelaySampleCount = 16;
constexpr uint64_t kSlowGrowthWindowCount = 128;

// Growth and reduction balance when one byte in this many is retransmitted: 1.6% from a limit of 1 MiB, and up to 8%
// below it. With one fixed rate, slightly more loss than that would take the limit to its minimum.
uint64_t compute_slow_growth_divisor(uint64_t limit) {
  constexpr uint64_t kUnit = 128 * kKiB;
  return std::clamp<uint64_t>(limit * limit / (kUnit * kUnit), 12, 64);
}

}  // namespace

uint64_t SendLimitPolicy::get_grant_size(size_t sender_count) const {
  return std::max(kMinGrantSize, limit_ / std::clamp<size_t>(sender_count, 1, kConnectionCount));
}

bool SendLimitPolicy::has_queue() const { return mean_delay_ >= kMinQueueDelay; }

void SendLimitPolicy::record_delay(SteadyClock::duration delay) {
  mean_delay_ += (delay - mean_delay_) / kDelaySampleCount;
}

void SendLimitPolicy::record_delivery(uint64_t size, bool was_limiting) {
  slow_growth_bytes_ -= std::min(slow_growth_bytes_, size);
  if (!was_limiting) return;
  const uint64_t divisor = has_queue() && slow_growth_bytes_ > 0 ? compute_slow_growth_divisor(limit_) : 4;
  limit_ = std::min(kMaxLimit, limit_ + size / divisor);
}

void SendLimitPolicy::record_retransmission(uint64_t size, uint64_t bytes_in_flight) {
  if (!has_queue()) return;
  // The part of the limit that is not in use would otherwise absorb the reduction.
  limit_ = std::min(limit_, kInitialLimit + 2 * bytes_in_flight);
  limit_ -= std::min(size, limit_ - kMinLimit);
  slow_growth_bytes_ = kSlowGrowthWindowCount * limit_;
}

}  // namespace sparsefs::net
