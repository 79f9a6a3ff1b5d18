#pragma once

#include <algorithm>
#include <stop_token>

#include "base/units.h"

namespace sparsefs {

// Admission order on an overloaded server, most urgent first.
enum class Priority : uint8_t { kCommit, kDemandRead, kReadAhead, kMaintenance };

// Bounds a blocking call, which retries transient failures until `deadline` (then kUnavailable) or until a stop is
// requested (then kCancelled).
struct CallContext {
  Deadline deadline;
  Priority priority = Priority::kDemandRead;
  std::stop_token stop_token;

  bool is_expired() const { return stop_token.stop_requested() || SteadyClock::now() >= deadline; }
  CallContext with_timeout(Duration timeout) const {
    return {std::min(deadline, make_deadline(timeout)), priority, stop_token};
  }
};

// Returns false, early, if a stop is requested.
bool sleep_unless_stopped(SteadyClock::duration duration, const std::stop_token& stop_token);

}  // namespace sparsefs
