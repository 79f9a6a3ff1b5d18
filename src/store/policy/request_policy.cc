#include "store/policy/request_policy.h"

namespace sparsefs::store {
namespace {

using namespace std::chrono_literals;

constexpr int kMaxNodeFailures = 6;
constexpr int kMaxTransportFailures = 2;  // The first may be a pooled connection to a process that has restarted.
constexpr int kMaxTimeoutDoublings = 3;
// A request this old starts a ping, unless its age is typical: an overloaded fleet would otherwise ping for each one.
constexpr Duration kProbeAge = 200ms;
// Without a hedge token, a straggler at a node that is otherwise healthy is hedged only this long after its threshold.
constexpr Duration kLoneStragglerDelay = 2s;
constexpr Duration kLoneGetHedgeDelay = 500ms;
constexpr Duration kStallDelay = 200ms;  // TCP takes this long to replace a lost packet.

// The latency of these depends on the work that the node finds, so it says nothing about the node.
bool is_long_operation(Operation operation) {
  return operation == Operation::kSweep || operation == Operation::kRepair || operation == Operation::kList ||
         operation == Operation::kCheck || operation == Operation::kDigest || operation == Operation::kSummary ||
         operation == Operation::kListCells || operation == Operation::kVerify;
}

}  // namespace

RequestPolicy::RequestPolicy(NodeHealth& health, const Clock& clock, size_t active_node_count, int round, uint32_t seed)
    : health_(health), clock_(clock), active_node_count_(active_node_count), round_(round), random_(seed) {}

RequestId RequestPolicy::add_request(const Request& request) {
  requests_.push_back({request, health_.get_condition(request.node).is_suspect, clock_.now()});
  begin_attempt(requests_.back());
  return requests_.size() - 1;
}

void RequestPolicy::begin_attempt(TrackedRequest& request) {
  request.retry_time.reset();
  request.attempt_start = clock_.now();
  request.drain_time = Deadline::max();
  request.attempt_deadline = compute_attempt_deadline(request);
}

void RequestPolicy::postpone_attempt(RequestId id, SteadyClock::time_point time) {
  TrackedRequest& request = requests_[id];
  const SteadyClock::duration delay = time - request.attempt_start;
  if (delay > 0s) request.drain_time = Deadline::max();
  request.first_start += delay;
  request.attempt_start += delay;
  request.attempt_deadline += delay;
}

Deadline RequestPolicy::compute_attempt_deadline(const TrackedRequest& request) const {
  if (is_long_operation(request.operation)) return clock_.now() + kMaxAttemptTimeout;
  return clock_.now() +
         health_.get_attempt_timeout(request.request_class) * (1 << std::min(round_, kMaxTimeoutDoublings));
}

RequestPolicy::Action RequestPolicy::poll_request(RequestId id) {
  TrackedRequest& request = requests_[id];
  Action action;
  const NodeCondition condition = health_.get_condition(request.node);
  if (request.operation == Operation::kPut)
    request.drain_time = std::min(request.drain_time, health_.estimate_drain_time());
  if (request.retry_time && *request.retry_time <= clock_.now()) {
    action.sends_attempt = true;
    begin_attempt(request);
  }
  if (!request.retry_time && !request.has_timed_out) {
    // Resending a request that waits in a live node's queue would only add to the overload.
    if (condition.is_busy) request.attempt_deadline = compute_attempt_deadline(request);
    const Deadline deadline = std::min(request.attempt_deadline, request.attempt_start + kMaxAttemptTimeout);
    action.cancels_attempt = request.has_timed_out = clock_.now() >= deadline;
    if (request.attempt_start < condition.reconnection_time && !request.has_restarted) {
      action.cancels_attempt = request.is_restarting = request.has_restarted = true;
    }
  }
  if (!request.was_suspect_at_start && condition.is_listed) request.needs_hedge = true;
  evaluate_latency(request, action);
  action.has_slow_node = request.needs_hedge || request.is_straggler || request.has_outlasted_uploads;
  action.next_poll_time = std::min(action.next_poll_time, request.retry_time.value_or(Deadline::max()));
  return action;
}

void RequestPolicy::record_success(RequestId id, SteadyClock::time_point reply_time) {
  max_latency_ = std::max(max_latency_, reply_time - requests_[id].attempt_start);
  requests_[id].state = State::kSucceeded;
}

void RequestPolicy::record_failure(RequestId id, ErrorCode code, ReplySource source) {
  TrackedRequest& request = requests_[id];
  if (std::exchange(request.is_restarting, false) && source == ReplySource::kTransport && !request.has_timed_out) {
    request.retry_time = request.first_start = clock_.now();
    request.is_straggler = request.has_stalled = request.has_outlasted_uploads = request.needs_hedge = false;
    return;
  }
  if (code == ErrorCode::kUnavailable && !request.has_timed_out && schedule_retry(request, source)) return;
  request.state = State::kFailed;
  request.error_code = code;
  if (code == ErrorCode::kUnavailable || code == ErrorCode::kIo) {
    health_.record_failure(request.node, request.request_class, request.first_start);
  }
}

RequestProgress RequestPolicy::get_progress(RequestId id) const {
  if (is_pending(id)) return {needs_hedge(id) ? RequestState::kOverdue : RequestState::kRunning};
  if (has_succeeded(id)) return {RequestState::kSucceeded};
  return {has_timed_out(id) ? RequestState::kTimedOut : RequestState::kFailed, requests_[id].error_code};
}

SteadyClock::duration RequestPolicy::compute_round_trip_time() const {
  SteadyClock::duration longest = health_.get_round_trip_time();
  for (const TrackedRequest& request : requests_) {
    if (request.state == State::kSucceeded) longest = std::max(longest, health_.get_round_trip_time(request.node));
  }
  return longest;
}

bool RequestPolicy::schedule_retry(TrackedRequest& request, ReplySource source) {
  SteadyClock::duration delay{};
  if (source == ReplySource::kOverloadedNode) {
    delay = request.overload_backoff.draw_delay(random_);
  } else {
    const bool is_transport = source == ReplySource::kTransport;
    const bool is_known_down = is_transport && health_.get_condition(request.node).is_suspect;
    if (++request.failure_count >= (is_transport ? kMaxTransportFailures : kMaxNodeFailures) || is_known_down)
      return false;
    delay = request.error_backoff.draw_delay(random_);
    if (health_.try_consume_retry_token()) delay = {};
  }
  request.retry_time = clock_.now() + delay;
  return true;
}

// A larger request counts too: the last data fragment of a chunk is shorter, and may be alone in its class.
bool RequestPolicy::has_succeeded_in_class(const RequestClass& request_class) const {
  return std::ranges::any_of(requests_, [&](const TrackedRequest& request) {
    RequestClass other = request.request_class;
    if (request_class.size_exponent >= 0)
      other.size_exponent = std::min(other.size_exponent, request_class.size_exponent);
    return request.state == State::kSucceeded && other == request_class;
  });
}

// A disk can hang while its node answers pings. Such a node completes nothing, whereas an overloaded one is only late.
bool RequestPolicy::detect_stall(const TrackedRequest& request, bool is_comparable) const {
  const bool is_get = request.operation == Operation::kGet;
  if (!is_get && request.operation != Operation::kPut) return false;
  if (!health_.has_stalled(request.node, request.request_class, request.first_start)) return false;
  const SteadyClock::duration excess =
      clock_.now() - request.first_start - health_.get_straggler_threshold(request.request_class, {});
  if (is_comparable) return excess > kStallDelay;
  return is_get && excess > kLoneGetHedgeDelay && health_.has_fast_ping(request.node, request.first_start);
}

// Most of a put's usual latency is spent in sharing this client's link. Once that is idle, the node is the delay.
bool RequestPolicy::outlasts_uploads(const TrackedRequest& request) const {
  const SteadyClock::time_point now = clock_.now();
  if (now - kStallDelay <= request.drain_time || health_.get_condition(request.node).is_busy) return false;
  const SteadyClock::duration usual_latency = health_.get_straggler_threshold(request.request_class, {}) / 3;
  return now - request.first_start > usual_latency + kStallDelay &&
         health_.estimate_drain_time() - now < usual_latency / 2;
}

// Consumes a token if the answer depends on one.
bool RequestPolicy::should_hedge(const TrackedRequest& request, SteadyClock::duration threshold, bool is_comparable) {
  const NodeCondition condition = health_.get_condition(request.node);
  const SteadyClock::duration age = clock_.now() - request.first_start;
  // A lone read has nothing to be compared with, but hedging one block is cheap even if it is in vain.
  const bool is_small_get = request.operation == Operation::kGet && request.request_class.size_exponent == 0;
  if (is_small_get && age > threshold + kLoneGetHedgeDelay) return true;
  if (request.is_straggler && age > 2 * threshold + kLoneStragglerDelay) return true;
  const bool is_late = age >= threshold || (!request.was_suspect_at_start && clock_.now() > request.drain_time);
  if (request.has_stalled || (is_comparable && condition.is_down) || (is_late && condition.is_suspect)) {
    return request.was_suspect_at_start || condition.is_unresponsive || health_.try_consume_failover_token();
  }
  if (request.has_outlasted_uploads && health_.try_consume_spare_token()) return true;
  return request.is_straggler && health_.try_consume_hedge_token();
}

void RequestPolicy::evaluate_latency(TrackedRequest& request, Action& action) {
  const SteadyClock::duration threshold = health_.get_straggler_threshold(request.request_class, max_latency_);
  const SteadyClock::time_point now = clock_.now();
  const SteadyClock::duration age = now - request.first_start;
  const SteadyClock::duration probe_age =
      std::min(threshold, std::max<SteadyClock::duration>(kProbeAge, threshold / 3));
  if (age < probe_age) {
    action.next_poll_time = request.first_start + probe_age;
    return;
  }
  action.probes_node = true;
  action.next_poll_time = now + std::min<SteadyClock::duration>(age / 4, 100ms);
  // A hedge may be the newest request of all, so it is also compared with the earlier requests of its call.
  const bool is_comparable = health_.has_newer_success(request.request_class, request.first_start) ||
                             has_succeeded_in_class(request.request_class);
  if (age >= threshold && is_comparable && !request.is_straggler && !is_long_operation(request.operation)) {
    request.is_straggler = true;
    if (!request.has_outlasted_uploads) health_.record_straggler(request.node, active_node_count_);
  }
  if (!request.has_stalled && detect_stall(request, is_comparable)) {
    request.has_stalled = true;
    health_.record_straggler(request.node, active_node_count_, /*has_stalled=*/true);
  }
  if (is_comparable && !request.has_outlasted_uploads && outlasts_uploads(request)) {
    request.has_outlasted_uploads = true;
    const bool has_stalled = health_.has_stalled(request.node, request.request_class, request.first_start);
    if (!request.is_straggler) health_.record_straggler(request.node, active_node_count_, has_stalled);
  }
  request.needs_hedge = request.needs_hedge || should_hedge(request, threshold, is_comparable);
}

}  // namespace sparsefs::store
