#include "net/send_limit_policy.h"

#include <algorithm>

namespace sparsefs::net {
namespace {

constexpr Duration kMinQueueDelay{16};
constexpr int kDelaySampleCount = 16;
// Growth and reduction balance when one byte in this many is retransmitted.
constexpr uint64_t kSlowGrowthDivisor = 64;
constexpr uint64_t kSlowGrowthWindowCount = 128;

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
  limit_ = std::min(kMaxLimit, limit_ + (has_queue() && slow_growth_bytes_ > 0 ? size / kSlowGrowthDivisor : size / 4));
}

void SendLimitPolicy::record_retransmission(uint64_t size, uint64_t bytes_in_flight, bool is_loss) {
  const uint64_t min_limit = is_loss ? kMinLimit : kInitialLimit;
  if (!has_queue() || limit_ < min_limit) return;
  // The part of the limit that is not in use would otherwise absorb the reduction.
  limit_ = std::min(limit_, kInitialLimit + 2 * bytes_in_flight);
  limit_ -= std::min(size, limit_ - min_limit);
  slow_growth_bytes_ = kSlowGrowthWindowCount * limit_;
}

}  // namespace sparsefs::net
