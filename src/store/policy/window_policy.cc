#include "store/policy/window_policy.h"

#include <algorithm>

namespace sparsefs::store {
namespace {

constexpr uint64_t kMinLimit = 4 * kMiB;
constexpr uint64_t kMaxLimit = 768 * kMiB;
constexpr Duration kQueueDelayTarget{400};
// Pings also wait on a congested link. Without a bound, congestion would raise the latency target that limits it.
constexpr Duration kMaxRoundTripTime{200};

}  // namespace

SteadyClock::duration WindowPolicy::compute_target_latency(SteadyClock::duration round_trip_time) {
  return kQueueDelayTarget + 3 * std::min<SteadyClock::duration>(round_trip_time, kMaxRoundTripTime);
}

bool WindowPolicy::try_start_transfer(uint64_t size) {
  if (running_count_ >= kMaxTransferCount) return false;
  const bool is_below_minimum =
      running_count_ < 2 * min_count_ &&
      (running_bytes_ - received_bytes_) * running_count_ <= running_bytes_ * (min_count_ - 1);
  if (!is_below_minimum && running_bytes_ + size > limit_bytes_) return false;
  running_bytes_ += size;
  ++running_count_;
  return true;
}

void WindowPolicy::finish_transfer(const Outcome& outcome) {
  const auto& [size, latency, target_latency, has_waiters] = outcome;
  // Over one window of transfers, the limit halves, grows by an eighth, or doubles.
  if (latency == SteadyClock::duration::zero() || latency > target_latency) {
    limit_bytes_ -= std::min(size / 2, limit_bytes_ - kMinLimit);
  } else if (has_waiters) {
    limit_bytes_ = std::min(kMaxLimit, limit_bytes_ + (latency > target_latency / 2 ? size / 8 : size));
  }
  running_bytes_ -= size;
  --running_count_;
}

}  // namespace sparsefs::store
