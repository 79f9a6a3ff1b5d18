#pragma once

#include "base/result.h"

namespace sparsefs::store {

// Counts from 0, in the order in which the requests of one call were added.
using RequestId = size_t;

enum class RequestState {
  kRunning,
  kOverdue,  // Still running, and in need of a hedge.
  kSucceeded,
  kFailed,
  kTimedOut,
};

// The event that a planner receives about one of its requests.
struct RequestProgress {
  RequestState state = RequestState::kRunning;
  ErrorCode error_code = ErrorCode::kUnavailable;  // Meaningful in state kFailed.

  bool is_running() const { return state == RequestState::kRunning; }
  bool is_pending() const { return state <= RequestState::kOverdue; }
  bool has_succeeded() const { return state == RequestState::kSucceeded; }
  bool has_failed() const { return state >= RequestState::kFailed; }
  bool has_error(ErrorCode code) const { return state == RequestState::kFailed && error_code == code; }
};

}  // namespace sparsefs::store
