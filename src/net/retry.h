#pragma once

#include "base/call_context.h"
#include "base/result.h"

namespace sparsefs::net {

// The one retry policy: exponential backoff with full jitter, bounded by a CallContext.
class Backoff {
 public:
  // Sleeps before the next attempt. Returns false if `context` has expired.
  bool wait(const CallContext& context);

 private:
  int attempt_count_ = 0;
};

// Calls `attempt` until it returns anything but kUnavailable, or `context` expires.
template <typename Attempt>
auto retry_while_unavailable(const CallContext& context, Attempt attempt) -> decltype(attempt()) {
  for (Backoff backoff;;) {
    auto result = attempt();
    if (!has_error_code(result, ErrorCode::kUnavailable) || !backoff.wait(context)) return result;
  }
}

}  // namespace sparsefs::net
