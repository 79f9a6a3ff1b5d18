#include "net/retry.h"

#include <random>

namespace sparsefs::net {

bool Backoff::wait(const CallContext& context) {
  constexpr std::chrono::microseconds kInitialLimit = Duration(10);
  constexpr int kMaxDoublingCount = 7;  // 1.28 s.
  thread_local std::minstd_rand generator(std::random_device{}());

  if (context.is_expired()) return false;
  const auto limit = kInitialLimit * (1 << attempt_count_);
  attempt_count_ = std::min(attempt_count_ + 1, kMaxDoublingCount);
  const std::chrono::microseconds delay(std::uniform_int_distribution<int64_t>(0, limit.count())(generator));
  sleep_unless_stopped(std::min<SteadyClock::duration>(delay, context.deadline - SteadyClock::now()),
                       context.stop_token);
  return !context.is_expired();
}

}  // namespace sparsefs::net
