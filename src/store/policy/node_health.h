#pragma once

#include <map>
#include <optional>

#include "base/call_context.h"
#include "base/clock.h"
#include "base/mutex.h"
#include "store/policy/down_list.h"
#include "store/policy/read_hedge_budget.h"

namespace sparsefs::store {

// Requests whose latencies are comparable.
struct RequestClass {
  bool is_put = false;
  Priority priority = Priority::kDemandRead;
  int size_exponent = 0;

  auto operator<=>(const RequestClass&) const = default;
};

// Of a fragment's two candidates, the one with the lesser load gets it.
struct PutLoad {
  bool is_nearly_full = false;
  double backlog_seconds = 0;  // This client's unacknowledged bytes, over the rate at which the node acknowledges them.

  auto operator<=>(const PutLoad&) const = default;
};

// What one client knows about a node at one instant.
struct NodeCondition {
  // The node is on the down list, as down or as slow. Only `is_down` and `is_suspect` depend on that list too.
  bool is_listed = false;
  bool is_listed_as_down = false;
  // A request has recently failed, a ping is overdue, or the node is listed as down.
  bool is_down = false;
  // The node is down, listed, or much slower than the others. Once its penalty expires, it gets one real request at a
  // time until it proves healthy.
  bool is_suspect = false;
  bool has_stragglers = false;   // Recent requests were late, but perhaps too few to make it suspect.
  bool is_unresponsive = false;  // A ping has gone unanswered for 4 s.
  bool is_silent = false;        // Pings have gone unanswered for 10 s: the node is unreachable, and not merely slow.
  bool is_busy = false;          // A recent reply said that requests wait for admission.
  bool is_full = false;          // A recent put failed with kNoSpace.
  bool is_failing_puts = false;  // Every put has failed for 1 s, the last one recently.
  bool is_hung = false;          // Every put has failed for 40 s, whether or not the node answers pings.
  // The node then answered a new connection, but not an older one. Earlier attempts have probably been lost.
  SteadyClock::time_point reconnection_time;

  // Whether the node would store a put if it had space.
  bool is_working() const { return !is_failing_puts && !is_unresponsive; }
  // Whether a put should wait for the node.
  bool is_usable() const { return is_working() && !is_full; }
};

// One client's view of which nodes to avoid. A node is judged against the other nodes, never against a fixed latency,
// so a saturated client link or a uniformly slow store makes no node suspect. No I/O. Thread-safe.
class NodeHealth {
 public:
  explicit NodeHealth(const Clock& clock) : clock_(clock) {}

  NodeCondition get_condition(NodeIndex node) const;
  PutLoad get_put_load(NodeIndex node) const;
  // When all running puts would end at this client's recent rate, or the maximum if that is unknown.
  Deadline estimate_drain_time() const;

  // The age past which a request of the class is a straggler. `sibling_latency` is that of a request sent with it.
  SteadyClock::duration get_straggler_threshold(const RequestClass& request_class,
                                                SteadyClock::duration sibling_latency) const;
  // The age past which an attempt is abandoned.
  Duration get_attempt_timeout(const RequestClass& request_class) const;
  // True if a comparable request that started no earlier than `start` has succeeded.
  bool has_newer_success(const RequestClass& request_class, SteadyClock::time_point start) const;
  // True if the node has completed no put since `start`, or no get, as `request_class` says, and reports no queue.
  bool has_stalled(NodeIndex node, const RequestClass& request_class, SteadyClock::time_point start) const;
  // True if a ping that ended after `start` took a small part of the time since: the path to the node is not the delay.
  bool has_fast_ping(NodeIndex node, SteadyClock::time_point start) const;
  // The lowest recent ping latency: what a request costs without queueing or transfer.
  SteadyClock::duration get_round_trip_time() const;
  // The round-trip time to one node, or zero before its second ping.
  SteadyClock::duration get_round_trip_time(NodeIndex node) const;

  // `put_size` is the body size of a put, and 0 for other requests.
  void record_start(NodeIndex node, uint64_t put_size);
  void record_end(NodeIndex node, uint64_t put_size);
  void record_success(NodeIndex node, const RequestClass& request_class, SteadyClock::time_point start);
  // With `has_stalled`, this one straggler makes the node suspect.
  void record_straggler(NodeIndex node, size_t node_count, bool has_stalled = false);
  void record_failure(NodeIndex node, const RequestClass& request_class, SteadyClock::time_point start);
  void record_busy(NodeIndex node);
  void record_full(NodeIndex node);
  void record_nearly_full(NodeIndex node);
  // Call it for each reply, also one without a list. An idle client keeps its list for its next requests.
  void record_down_list(std::optional<DownList> list);
  // Both return false if the node has a running or a recent ping.
  bool can_start_ping(NodeIndex node) const;
  bool try_start_ping(NodeIndex node);
  void finish_ping(NodeIndex node, bool is_answered);
  // How long the running ping has waited without any reply from the node, or zero.
  SteadyClock::duration get_ping_age(NodeIndex node) const;
  // After an outage, TCP retries an old connection only every few seconds. So a ping that waits is followed by others.
  // Returns whether one is due.
  bool try_start_reconnection(NodeIndex node);
  // For a reply to one of those. Returns true if it ends the running ping, which must then not be finished.
  bool record_reconnection(NodeIndex node);

  // The retry budget: successes earn the right to retry without a backoff.
  bool try_consume_retry_token();
  // The hedge budgets. Without them, hedges slow the nodes down and so cause more hedges (journal/fleet-overload.md).
  // 100 successes earn one hedge of a straggler at a healthy node. Retries draw on the same tokens, so that together
  // they stay within the allowance for extra traffic.
  bool try_consume_hedge_token();
  // 20 successes earn one hedge at a suspect node. The saved tokens cover the requests in flight when a rack fails.
  bool try_consume_failover_token();
  // The same tokens, for a hedge on weaker evidence. It leaves most of the saved ones for a real fault.
  bool try_consume_spare_token();
  ReadHedgeBudget& read_hedge_budget() { return read_hedge_budget_; }

 private:
  // Doubles each time that it starts again after it expired.
  struct Penalty {
    SteadyClock::time_point end;
    Duration length{};

    bool is_active(SteadyClock::time_point now) const { return now < end; }
    void start_period(SteadyClock::time_point now);
  };
  // Moving averages over puts. By Little's law, their ratio is the rate of acknowledgements.
  struct PutAverages {
    double backlog_bytes = 0;
    double latency_seconds = 0;
  };
  struct Node {
    Penalty failure;
    Penalty slowness;
    Penalty fullness;
    Penalty put_failure;
    std::optional<SteadyClock::time_point> put_failure_start;  // The first failed put since the last success.
    SteadyClock::time_point last_put_failure;
    int straggler_score = 0;
    size_t running_request_count = 0;
    std::optional<SteadyClock::time_point> ping_start;
    SteadyClock::time_point ping_end;
    std::optional<SteadyClock::time_point> silence_start;  // When a series of pings that timed out began.
    SteadyClock::time_point last_success;
    std::array<SteadyClock::time_point, 2> last_transfers;  // The last successful get, and the last put.
    Deadline next_reconnection_start;
    SteadyClock::time_point reconnection_time;
    Deadline busy_until;
    Deadline nearly_full_until;
    uint64_t unacknowledged_bytes = 0;
    PutAverages put_averages;
    std::optional<SteadyClock::duration> ping_latency;
    // The lowest latency of any request, from the last ping on and from the one before it on.
    std::array<SteadyClock::duration, 2> min_latencies{};

    bool can_start_ping(SteadyClock::time_point now) const;
    SteadyClock::duration get_ping_age(SteadyClock::time_point now) const;
  };
  struct Latencies {
    std::optional<double> mean_log_seconds;  // A geometric mean, which one slow node moves little.
    SteadyClock::time_point newest_start;    // The latest start of a request that succeeded.
    SteadyClock::duration newest_latency{};  // That request's latency follows a growing queue sooner than the mean.
  };

  SteadyClock::duration get_typical_latency(const RequestClass& request_class) const REQUIRES(mutex_);
  SteadyClock::duration find_round_trip_time() const REQUIRES(mutex_);
  bool is_ping_overdue(const Node& node, Duration allowance) const REQUIRES(mutex_);

  static constexpr double kMaxRetryTokens = 100;
  static constexpr double kInitialFailoverTokens = 64;

  const Clock& clock_;
  ReadHedgeBudget read_hedge_budget_{clock_};
  mutable Mutex mutex_;
  PutAverages put_averages_ GUARDED_BY(mutex_){kMiB, 0.01};  // The averages over all nodes.
  DownList down_list_ GUARDED_BY(mutex_);
  SteadyClock::time_point down_list_time_ GUARDED_BY(mutex_);
  mutable std::map<NodeIndex, Node> nodes_ GUARDED_BY(mutex_);
  std::map<RequestClass, Latencies> latencies_ GUARDED_BY(mutex_);
  SteadyClock::duration mean_ping_latency_ GUARDED_BY(mutex_){};
  size_t running_request_count_ GUARDED_BY(mutex_) = 0;
  uint64_t unacknowledged_bytes_ GUARDED_BY(mutex_) = 0;
  // Decaying sums over the puts that have ended: their bytes, and the time during which any was running.
  double ended_put_bytes_ GUARDED_BY(mutex_) = 0;
  double upload_seconds_ GUARDED_BY(mutex_) = 0;
  SteadyClock::time_point upload_time_ GUARDED_BY(mutex_);  // Up to which `upload_seconds_` counts.
  double retry_tokens_ GUARDED_BY(mutex_) = kMaxRetryTokens;
  double failover_tokens_ GUARDED_BY(mutex_) = kInitialFailoverTokens;
  double hedge_tokens_ GUARDED_BY(mutex_) = 0;
};

}  // namespace sparsefs::store
