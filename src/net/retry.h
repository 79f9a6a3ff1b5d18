#pragma once

#include <random>

#include "base/call_context.h"
#include "base/result.h"

namespace sparsefs::net {

// The one retry policy: exponential backoff with full jitter.
class Backoff {
 public:
  Backoff() = default;
  // The limit on a delay doubles from `initial_limit` to `max_limit`.
  Backoff(Duration initial_limit, Duration max_limit) : limit_(initial_limit), max_limit_(max_limit) {}

  // Returns the delay before the next attempt, for a caller that must not block.
  SteadyClock::duration draw_delay(std::minstd_rand& generator);
  // Sleeps before the next attempt. Returns false if `context` has expired.
  bool wait(const CallContext& context);

 private:
  Duration limit_{10};
  Duration max_limit_{1280};
};

// Returns this thread's randomly seeded generator.
std::minstd_rand& get_jitter_generator();

// Calls `attempt` until it returns anything but kUnavailable, or `context` expires.
template <typename Attempt>
auto retry_while_unavailable(const CallContext& context, Attempt attempt) -> decltype(attempt()) {
  for (Backoff backoff;;) {
    auto result = attempt();
    if (!has_error_code(result, ErrorCode::kUnavailable) || !backoff.wait(context)) return result;
  }
}

}  // namespace sparsefs::net
