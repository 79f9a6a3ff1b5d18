#include "net/retry.h"

#include <utility>

#include "base/hash.h"

namespace sparsefs::net {

SteadyClock::duration Backoff::draw_delay(std::minstd_rand& generator) {
  const std::chrono::microseconds limit = std::exchange(limit_, std::min(2 * limit_, max_limit_));
  return std::chrono::microseconds(std::uniform_int_distribution<int64_t>(0, limit.count())(generator));
}

bool Backoff::wait(const CallContext& context) {
  if (context.is_expired()) return false;
  sleep_unless_stopped(std::min(draw_delay(get_jitter_generator()), context.deadline - SteadyClock::now()),
                       context.stop_token);
  return !context.is_expired();
}

std::minstd_rand& get_jitter_generator() {
  // std::random_device can need a descriptor, and throws at the limit.
  thread_local std::minstd_rand generator(std::hash<std::string>()(generate_random_id()));
  return generator;
}

}  // namespace sparsefs::net
