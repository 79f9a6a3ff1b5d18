#pragma once

#include <deque>

#include "net/retry.h"
#include "store/cluster/protocol.h"
#include "store/policy/node_health.h"
#include "store/policy/request_progress.h"

namespace sparsefs::store {

enum class ReplySource { kNode, kOverloadedNode, kTransport };

// Decides when the concurrent requests of one call are retried at their node, time out and need a hedge. It does no
// I/O and never waits. For one thread.
class RequestPolicy {
 public:
  struct Request {
    NodeIndex node;
    Operation operation;
    RequestClass request_class;
  };
  // What the caller must do for a pending request now.
  struct Action {
    bool sends_attempt = false;
    bool cancels_attempt = false;  // The caller then reports the attempt's failure as usual.
    bool probes_node = false;
    bool has_slow_node = false;  // The attempt must not hold up this client's other uploads.
    Deadline next_poll_time;
  };

  static constexpr Duration kMaxAttemptTimeout = std::chrono::seconds(120);

  // Each increment of `round`, the number of earlier calls that failed, doubles the attempt timeout, up to a limit.
  RequestPolicy(NodeHealth& health, const Clock& clock, size_t active_node_count, int round, uint32_t seed);

  // The caller sends the first attempt at once.
  RequestId add_request(const Request& request);
  // The current attempt has waited in this client until `time`, which must not count as the latency of its node.
  void postpone_attempt(RequestId id, SteadyClock::time_point time);
  Action poll_request(RequestId id);
  void record_success(RequestId id, SteadyClock::time_point reply_time);
  // The request stays pending if it will be retried.
  void record_failure(RequestId id, ErrorCode code, ReplySource source);
  // Ends a request that failed because its call expired, which says nothing about the node.
  void abandon_request(RequestId id) { requests_[id].state = State::kFailed; }

  bool is_pending(RequestId id) const { return requests_[id].state == State::kPending; }
  bool has_succeeded(RequestId id) const { return requests_[id].state == State::kSucceeded; }
  bool has_timed_out(RequestId id) const { return requests_[id].has_timed_out; }
  bool needs_hedge(RequestId id) const { return requests_[id].needs_hedge; }
  RequestProgress get_progress(RequestId id) const;
  size_t count_requests() const { return requests_.size(); }
  // What the call would have cost without queueing or transfer: the round trip to the farthest node that served it.
  SteadyClock::duration compute_round_trip_time() const;

 private:
  enum class State { kPending, kSucceeded, kFailed };
  struct TrackedRequest : Request {
    bool was_suspect_at_start = false;  // The caller then had no other node.
    SteadyClock::time_point first_start;
    SteadyClock::time_point attempt_start;
    Deadline attempt_deadline;  // Moves later while the node reports a queue.
    std::optional<Deadline> retry_time;
    net::Backoff error_backoff{Duration(20), Duration(320)};
    net::Backoff overload_backoff{Duration(200), Duration(3200)};
    int failure_count = 0;
    State state = State::kPending;
    ErrorCode error_code = ErrorCode::kUnavailable;
    Deadline drain_time = Deadline::max();  // The earliest of NodeHealth::estimate_drain_time() since it was sent.
    bool is_straggler = false;
    bool has_stalled = false;
    bool has_outlasted_uploads = false;
    bool is_restarting = false;  // The attempt is cancelled, because its connection is dead.
    bool has_restarted = false;
    bool needs_hedge = false;
    bool has_timed_out = false;
  };

  void begin_attempt(TrackedRequest& request);
  Deadline compute_attempt_deadline(const TrackedRequest& request) const;
  bool schedule_retry(TrackedRequest& request, ReplySource source);
  bool has_succeeded_in_class(const RequestClass& request_class) const;
  bool detect_stall(const TrackedRequest& request, bool is_comparable) const;
  bool outlasts_uploads(const TrackedRequest& request) const;
  bool should_hedge(const TrackedRequest& request, SteadyClock::duration threshold, bool is_comparable);
  void evaluate_latency(TrackedRequest& request, Action& action);

  NodeHealth& health_;
  const Clock& clock_;
  const size_t active_node_count_;
  const int round_;
  std::minstd_rand random_;
  std::deque<TrackedRequest> requests_;
  SteadyClock::duration max_latency_{};  // The maximum over the successful attempts.
};

}  // namespace sparsefs::store
