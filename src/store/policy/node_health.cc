#include "store/policy/node_health.h"

#include <cmath>

namespace sparsefs::store {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

constexpr Duration kMinPenalty = 1s;
constexpr Duration kMaxPenalty = 16s;
constexpr Duration kMinStragglerThreshold = 100ms;
constexpr int kStragglerFactor = 3;
constexpr int kSuspectScore = 3;
constexpr int kMaxScore = 6;
constexpr size_t kNodesPerSlowNode = 5;
constexpr Duration kMinAttemptTimeout = 15s;
constexpr int kAttemptTimeoutFactor = 6;
constexpr Duration kSiblingStartSkew = 5ms;
constexpr Duration kSuspectPingAllowance = 500ms;
constexpr Duration kUnresponsivePingAllowance = 4s;
constexpr Duration kSilentPingAllowance = 10s;
constexpr Duration kMinPutFailureDuration = 1s;  // Longer than a burst of transient errors.
constexpr Duration kMinHangDuration = 40s;       // At least two attempts have timed out.
constexpr Duration kMinPingInterval = 1s;
constexpr Duration kMinReconnectionAge = 1s;
constexpr Duration kReconnectionInterval = 500ms;
constexpr Duration kPingLifetime = 10s;
constexpr Duration kNearlyFullLifetime = 5min;
constexpr Duration kMaxPingSample = 2s;  // The reply of a node that was paused says nothing about the load.
constexpr double kLatencyWeight = 1.0 / 16;
constexpr double kPutWeight = 1.0 / 8;
constexpr double kUploadDecay = 1 - 1.0 / 256;
constexpr double kMaxDrainSeconds = 3600;
constexpr double kRetryTokensPerSuccess = 0.1;
constexpr double kHedgeTokensPerSuccess = 0.01;
constexpr double kReservedFailoverTokens = 48;
constexpr double kMaxHedgeTokens = 8;
constexpr double kFailoverTokensPerSuccess = 0.05;

SteadyClock::duration compute_straggler_threshold(SteadyClock::duration typical_latency) {
  return std::max<SteadyClock::duration>(kMinStragglerThreshold, kStragglerFactor * typical_latency);
}

bool try_consume_token(double& token_count) {
  if (token_count < 1) return false;
  token_count -= 1;
  return true;
}

}  // namespace

void NodeHealth::Penalty::start_period(SteadyClock::time_point now) {
  if (!is_active(now)) length = std::clamp(2 * length, kMinPenalty, kMaxPenalty);
  end = now + length;
}

NodeCondition NodeHealth::get_condition(NodeIndex node) const {
  MutexLock lock(mutex_);
  const Node& state = nodes_[node];
  const SteadyClock::time_point now = clock_.now();
  const bool is_half_open =
      state.failure.length > 0s || (state.slowness.length > 0s && state.straggler_score >= kSuspectScore);
  NodeCondition condition;
  condition.is_listed = down_list_.contains(node);
  condition.is_listed_as_down = std::ranges::contains(down_list_.down_nodes, node);
  condition.is_down =
      state.failure.is_active(now) || is_ping_overdue(state, kSuspectPingAllowance) || condition.is_listed_as_down;
  condition.is_suspect = condition.is_down || condition.is_listed || state.slowness.is_active(now) ||
                         (is_half_open && state.running_request_count > 0);
  condition.has_stragglers = condition.is_suspect || state.straggler_score > 0;
  condition.is_unresponsive = is_ping_overdue(state, kUnresponsivePingAllowance);
  condition.is_silent = is_ping_overdue(state, kSilentPingAllowance);
  condition.is_busy = now < state.busy_until;
  condition.is_full = state.fullness.is_active(now);
  condition.is_failing_puts = state.put_failure.is_active(now);
  condition.is_hung =
      condition.is_failing_puts && state.last_put_failure - state.put_failure_start.value_or(now) >= kMinHangDuration;
  condition.reconnection_time = state.reconnection_time;
  return condition;
}

PutLoad NodeHealth::get_put_load(NodeIndex node) const {
  MutexLock lock(mutex_);
  const Node& state = nodes_[node];
  // The averages of all nodes count as one more sample, since a node may have none.
  const double seconds_per_byte = (state.put_averages.latency_seconds + kPutWeight * put_averages_.latency_seconds) /
                                  (state.put_averages.backlog_bytes + kPutWeight * put_averages_.backlog_bytes);
  return {clock_.now() < state.nearly_full_until, state.unacknowledged_bytes * seconds_per_byte};
}

Deadline NodeHealth::estimate_drain_time() const {
  MutexLock lock(mutex_);
  if (ended_put_bytes_ == 0) return Deadline::max();
  const double seconds = std::min(unacknowledged_bytes_ * upload_seconds_ / ended_put_bytes_, kMaxDrainSeconds);
  return clock_.now() + std::chrono::ceil<SteadyClock::duration>(Seconds(seconds));
}

bool NodeHealth::is_ping_overdue(const Node& node, Duration allowance) const {
  if (!node.ping_start) return false;
  const SteadyClock::time_point now = clock_.now();
  // Earlier pings count only once the current one is overdue as well, since the node may have returned meanwhile.
  const bool continues_silence = node.silence_start && now - *node.ping_start > kSuspectPingAllowance;
  const SteadyClock::duration silence =
      now - std::max(continues_silence ? *node.silence_start : *node.ping_start, node.last_success);
  if (silence <= allowance) return false;
  // Until another node has answered a ping, the delay may be this client's own.
  const SteadyClock::duration round_trip_time = find_round_trip_time();
  return round_trip_time > 0s && silence > allowance + kStragglerFactor * std::max(round_trip_time, mean_ping_latency_);
}

SteadyClock::duration NodeHealth::get_typical_latency(const RequestClass& request_class) const {
  const auto entry = latencies_.find(request_class);
  if (entry == latencies_.end()) return {};
  return std::chrono::duration_cast<SteadyClock::duration>(Seconds(std::exp(*entry->second.mean_log_seconds)));
}

SteadyClock::duration NodeHealth::get_straggler_threshold(const RequestClass& request_class,
                                                          SteadyClock::duration sibling_latency) const {
  MutexLock lock(mutex_);
  const auto entry = latencies_.find(request_class);
  const SteadyClock::duration newest_latency = entry == latencies_.end() ? 0s : entry->second.newest_latency;
  return compute_straggler_threshold(std::max({get_typical_latency(request_class), newest_latency, sibling_latency}));
}

Duration NodeHealth::get_attempt_timeout(const RequestClass& request_class) const {
  MutexLock lock(mutex_);
  return std::max(kMinAttemptTimeout,
                  std::chrono::ceil<Duration>(kAttemptTimeoutFactor * get_typical_latency(request_class)));
}

bool NodeHealth::has_newer_success(const RequestClass& request_class, SteadyClock::time_point start) const {
  MutexLock lock(mutex_);
  const auto entry = latencies_.find(request_class);
  return entry != latencies_.end() && entry->second.newest_start + kSiblingStartSkew >= start;
}

bool NodeHealth::has_stalled(NodeIndex node, const RequestClass& request_class, SteadyClock::time_point start) const {
  MutexLock lock(mutex_);
  const Node& state = nodes_[node];
  return state.last_transfers[request_class.is_put] <= start && clock_.now() >= state.busy_until;
}

bool NodeHealth::has_fast_ping(NodeIndex node, SteadyClock::time_point start) const {
  MutexLock lock(mutex_);
  const Node& state = nodes_[node];
  return state.ping_latency && state.ping_end >= start && kStragglerFactor * *state.ping_latency < clock_.now() - start;
}

SteadyClock::duration NodeHealth::find_round_trip_time() const {
  std::optional<SteadyClock::duration> lowest;
  const SteadyClock::time_point oldest_end = clock_.now() - kPingLifetime;
  for (const auto& [index, node] : nodes_) {
    if (node.ping_latency && node.ping_end > oldest_end && (!lowest || node.ping_latency < lowest)) {
      lowest = node.ping_latency;
    }
  }
  return lowest.value_or(0s);
}

SteadyClock::duration NodeHealth::get_round_trip_time() const {
  MutexLock lock(mutex_);
  return find_round_trip_time();
}

SteadyClock::duration NodeHealth::get_round_trip_time(NodeIndex node) const {
  MutexLock lock(mutex_);
  return nodes_[node].min_latencies[1];
}

void NodeHealth::record_start(NodeIndex node, uint64_t put_size) {
  MutexLock lock(mutex_);
  Node& state = nodes_[node];
  ++state.running_request_count;
  ++running_request_count_;
  state.unacknowledged_bytes += put_size;
  if (unacknowledged_bytes_ == 0) upload_time_ = clock_.now();
  unacknowledged_bytes_ += put_size;
}

void NodeHealth::record_end(NodeIndex node, uint64_t put_size) {
  MutexLock lock(mutex_);
  Node& state = nodes_[node];
  --state.running_request_count;
  --running_request_count_;
  if (put_size == 0) return;
  for (PutAverages* averages : {&state.put_averages, &put_averages_}) {
    averages->backlog_bytes += (state.unacknowledged_bytes - averages->backlog_bytes) * kPutWeight;
  }
  state.unacknowledged_bytes -= put_size;
  unacknowledged_bytes_ -= put_size;
  const SteadyClock::time_point now = clock_.now();
  ended_put_bytes_ = ended_put_bytes_ * kUploadDecay + put_size;
  upload_seconds_ = upload_seconds_ * kUploadDecay + Seconds(now - std::exchange(upload_time_, now)).count();
}

void NodeHealth::record_success(NodeIndex node, const RequestClass& request_class, SteadyClock::time_point start) {
  const SteadyClock::duration latency = std::max<SteadyClock::duration>(clock_.now() - start, 1us);
  const bool is_get = !request_class.is_put && request_class.size_exponent >= 0;
  if (is_get) read_hedge_budget_.record_reply(latency, get_condition(node).is_busy);
  MutexLock lock(mutex_);
  Node& state = nodes_[node];
  state.failure = {};
  state.last_success = clock_.now();
  if (is_get || request_class.is_put) state.last_transfers[request_class.is_put] = clock_.now();
  for (SteadyClock::duration& minimum : state.min_latencies) minimum = std::min(minimum, latency);
  state.silence_start.reset();
  if (request_class.is_put) {
    state.fullness = state.put_failure = {};
    state.put_failure_start.reset();
    for (PutAverages* averages : {&state.put_averages, &put_averages_}) {
      averages->latency_seconds += (Seconds(latency).count() - averages->latency_seconds) * kPutWeight;
    }
  }
  if (latency <= compute_straggler_threshold(get_typical_latency(request_class))) {
    state.straggler_score = std::max(0, state.straggler_score - 1);
    if (state.straggler_score == 0) state.slowness = {};
  }
  retry_tokens_ = std::min(kMaxRetryTokens, retry_tokens_ + kRetryTokensPerSuccess);
  hedge_tokens_ = std::min(kMaxHedgeTokens, hedge_tokens_ + kHedgeTokensPerSuccess);
  // A rack has up to a third of the fragments.
  const double max_failover_tokens = std::max({kInitialFailoverTokens, failover_tokens_, running_request_count_ / 3.0});
  failover_tokens_ = std::min(max_failover_tokens, failover_tokens_ + kFailoverTokensPerSuccess);

  Latencies& latencies = latencies_[request_class];
  const double sample = std::log(Seconds(latency).count());
  const double mean = latencies.mean_log_seconds.value_or(sample);
  latencies.mean_log_seconds =
      mean + (sample - mean) * kLatencyWeight / (state.slowness.is_active(clock_.now()) ? 8 : 1);
  // A straggler among the newest requests would otherwise raise the threshold of all others.
  const bool is_newest = start > latencies.newest_start + kSiblingStartSkew ||
                         (start + kSiblingStartSkew >= latencies.newest_start &&
                          latency <= compute_straggler_threshold(latencies.newest_latency));
  if (is_newest && !state.slowness.is_active(clock_.now())) latencies.newest_latency = latency;
  latencies.newest_start = std::max(latencies.newest_start, start);
}

void NodeHealth::record_straggler(NodeIndex node, size_t node_count, bool has_stalled) {
  MutexLock lock(mutex_);
  Node& state = nodes_[node];
  // A queue at the node confirms that the delay is the node's. In a large fleet each host sends it few requests.
  const int increment = has_stalled || clock_.now() < state.busy_until ? kSuspectScore : 1;
  state.straggler_score = std::min(kMaxScore, state.straggler_score + increment);
  if (state.straggler_score < kSuspectScore) return;
  // If many nodes look slow, the cause is load, and avoiding them would add to it.
  const size_t other_slow_count = std::ranges::count_if(
      nodes_, [&](const auto& entry) { return entry.first != node && entry.second.slowness.is_active(clock_.now()); });
  if (other_slow_count <= node_count / kNodesPerSlowNode) state.slowness.start_period(clock_.now());
}

void NodeHealth::record_failure(NodeIndex node, const RequestClass& request_class, SteadyClock::time_point start) {
  MutexLock lock(mutex_);
  Node& state = nodes_[node];
  state.failure.start_period(clock_.now());
  if (!request_class.is_put) return;
  state.last_put_failure = clock_.now();
  if (!state.put_failure_start) state.put_failure_start = start;
  if (clock_.now() - *state.put_failure_start >= kMinPutFailureDuration) state.put_failure.start_period(clock_.now());
}

void NodeHealth::record_busy(NodeIndex node) {
  MutexLock lock(mutex_);
  nodes_[node].busy_until = clock_.now() + 2 * kMinPingInterval;
}

void NodeHealth::record_full(NodeIndex node) {
  MutexLock lock(mutex_);
  nodes_[node].fullness.start_period(clock_.now());
}

void NodeHealth::record_nearly_full(NodeIndex node) {
  MutexLock lock(mutex_);
  nodes_[node].nearly_full_until = clock_.now() + kNearlyFullLifetime;
}

void NodeHealth::record_down_list(std::optional<DownList> list) {
  MutexLock lock(mutex_);
  if (list) {
    down_list_ = *std::move(list);
    down_list_time_ = clock_.now();
  } else if (clock_.now() - down_list_time_ > DownList::kLifetime) {
    down_list_ = {};
  }
}

bool NodeHealth::Node::can_start_ping(SteadyClock::time_point now) const {
  return !ping_start && now >= ping_end + kMinPingInterval;
}

bool NodeHealth::can_start_ping(NodeIndex node) const {
  MutexLock lock(mutex_);
  return nodes_[node].can_start_ping(clock_.now());
}

bool NodeHealth::try_start_ping(NodeIndex node) {
  MutexLock lock(mutex_);
  Node& state = nodes_[node];
  if (!state.can_start_ping(clock_.now())) return false;
  state.ping_start = clock_.now();
  return true;
}

void NodeHealth::finish_ping(NodeIndex node, bool is_answered) {
  MutexLock lock(mutex_);
  Node& state = nodes_[node];
  const SteadyClock::time_point now = clock_.now();
  state.ping_end = now;
  state.ping_latency = is_answered ? std::optional(now - *state.ping_start) : std::nullopt;
  if (!is_answered) state.failure.start_period(clock_.now());
  // A refused connection is no silence: the node's next process may be slow from its start.
  const bool has_timed_out = !is_answered && now - *state.ping_start > kSuspectPingAllowance;
  state.silence_start = has_timed_out ? std::optional(state.silence_start.value_or(*state.ping_start)) : std::nullopt;
  state.ping_start.reset();
  if (state.ping_latency) {
    state.min_latencies = {*state.ping_latency, std::min(state.min_latencies[0], *state.ping_latency)};
    mean_ping_latency_ +=
        (std::min<SteadyClock::duration>(*state.ping_latency, kMaxPingSample) - mean_ping_latency_) / 8;
  }
}

SteadyClock::duration NodeHealth::Node::get_ping_age(SteadyClock::time_point now) const {
  return ping_start ? now - std::max(*ping_start, last_success) : 0s;
}

SteadyClock::duration NodeHealth::get_ping_age(NodeIndex node) const {
  MutexLock lock(mutex_);
  return nodes_[node].get_ping_age(clock_.now());
}

bool NodeHealth::try_start_reconnection(NodeIndex node) {
  MutexLock lock(mutex_);
  Node& state = nodes_[node];
  const SteadyClock::time_point now = clock_.now();
  if (now < state.next_reconnection_start) return false;
  // A ping that has failed is followed by the next one only after kMinPingInterval.
  const bool has_failed_ping = !state.ping_start && state.silence_start;
  if (!has_failed_ping && state.get_ping_age(now) < kMinReconnectionAge + kStragglerFactor * mean_ping_latency_)
    return false;
  state.next_reconnection_start = now + kReconnectionInterval;
  return true;
}

bool NodeHealth::record_reconnection(NodeIndex node) {
  MutexLock lock(mutex_);
  Node& state = nodes_[node];
  if (!state.silence_start && state.get_ping_age(clock_.now()) < kMinReconnectionAge) return false;
  state.reconnection_time = clock_.now();
  state.failure = state.put_failure = {};
  state.silence_start.reset();
  state.ping_start.reset();
  return true;
}

bool NodeHealth::try_consume_retry_token() {
  MutexLock lock(mutex_);
  hedge_tokens_ = std::max(0.0, hedge_tokens_ - 1);
  return try_consume_token(retry_tokens_);
}

bool NodeHealth::try_consume_hedge_token() {
  MutexLock lock(mutex_);
  return try_consume_token(hedge_tokens_);
}

bool NodeHealth::try_consume_spare_token() {
  MutexLock lock(mutex_);
  return failover_tokens_ > kReservedFailoverTokens && try_consume_token(failover_tokens_);
}

bool NodeHealth::try_consume_failover_token() {
  MutexLock lock(mutex_);
  return try_consume_token(failover_tokens_);
}

}  // namespace sparsefs::store
