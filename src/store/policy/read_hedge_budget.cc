#include "store/policy/read_hedge_budget.h"

#include <algorithm>

namespace sparsefs::store {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kDemandBytesPerHedgeByte = 20;
constexpr Duration kMinDelayedLatency = 250ms;
constexpr double kMinOverloadRatio = 0.25;  // Above the share of one slow node among six.
constexpr double kReplyWeight = 1.0 / 32;
// A client whose only reads hang earns no budget, so the verdict must not outlast the replies.
constexpr Duration kOverloadLifetime = 2s;

}  // namespace

void ReadHedgeBudget::record_demand(uint64_t size) {
  const MutexLock lock(mutex_);
  available_bytes_ = std::min(kMaxBytes, available_bytes_ + size / kDemandBytesPerHedgeByte);
}

void ReadHedgeBudget::record_reply(SteadyClock::duration latency, bool has_queue) {
  const MutexLock lock(mutex_);
  delayed_ratio_ += ((has_queue || latency >= kMinDelayedLatency ? 1 : 0) - delayed_ratio_) * kReplyWeight;
  last_reply_time_ = clock_.now();
}

bool ReadHedgeBudget::try_consume(uint64_t size) {
  const MutexLock lock(mutex_);
  if (delayed_ratio_ < kMinOverloadRatio || clock_.now() - last_reply_time_ > kOverloadLifetime) return true;
  if (size > available_bytes_) return false;
  available_bytes_ -= size;
  return true;
}

}  // namespace sparsefs::store
