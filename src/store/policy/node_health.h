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

// One client's view of which nodes to avoid. A node is judged against the other nodes, never against a fixed latency,
// so a saturated client link or a uniformly slow store makes no node suspect. No I/O. Thread-safe.
class NodeHealth {
 public:
  explicit NodeHealth(const Clock& clock) : clock_(clock) {}

  // A suspect node has failed, has not answered a ping, is much slower than the others, or is listed. Once its penalty
  // expires, it gets one real request at a time until it proves healthy.
  bool is_suspect(NodeIndex node) const;
  // Suspect for another reason than slowness.
  bool is_down(NodeIndex node) const;
  // True if the node is on the down list. No predicate below this one depends on that list.
  bool is_listed(NodeIndex node) const;
  // True if a ping has gone unanswered for seconds.
  bool is_unresponsive(NodeIndex node) const;
  // True if a recent reply said that requests wait for admission.
  bool is_busy(NodeIndex node) const;
  // True if every put has failed for a second or more, the last one recently.
  bool is_failing_puts(NodeIndex node) const;
  // True if that has lasted so long that the node is hung and not merely slow, whether or not it answers pings.
  bool is_hung(NodeIndex node) const;
  // True if pings have gone unanswered for so long that the node is unreachable and not merely slow.
  bool is_silent(NodeIndex node) const;
  // False if a put should not wait for the node: it is full, failing puts or unresponsive.
  bool is_usable(NodeIndex node) const;
  // True if the node is usable, or would be if it had space.
  bool is_working(NodeIndex node) const;
  PutLoad get_put_load(NodeIndex node) const;

  // The age past which a request of the class is a straggler. `sibling_latency` is that of a request sent with it.
  SteadyClock::duration get_straggler_threshold(const RequestClass& request_class,
                                                SteadyClock::duration sibling_latency) const;
  // The age past which an attempt is abandoned.
  Duration get_attempt_timeout(const RequestClass& request_class) const;
  // True if a comparable request that started no earlier than `start` has succeeded.
  bool has_newer_success(const RequestClass& request_class, SteadyClock::time_point start) const;
  // The lowest recent ping latency: what a request costs without queueing or transfer.
  SteadyClock::duration get_round_trip_time() const;
  // The same for one node, or zero before its second ping.
  SteadyClock::duration get_round_trip_time(NodeIndex node) const;

  // `put_size` is the body size of a put, and 0 for other requests.
  void record_start(NodeIndex node, uint64_t put_size);
  void record_end(NodeIndex node, uint64_t put_size);
  void record_success(NodeIndex node, const RequestClass& request_class, SteadyClock::time_point start);
  void record_straggler(NodeIndex node, size_t node_count);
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

  // The retry budget: successes earn the right to retry without a backoff.
  bool try_consume_retry_token();
  // The hedge budgets. Without them, hedges slow the nodes down and so cause more hedges (journal/fleet-overload.md).
  // 100 successes earn one hedge of a straggler at a healthy node. Retries draw on the same tokens, so that together
  // they stay within the allowance for extra traffic.
  bool try_consume_hedge_token();
  // 20 successes earn one hedge at a suspect node. The initial tokens cover the requests in flight when a node fails.
  bool try_consume_failover_token();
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
    std::optional<SteadyClock::time_point> put_failure_start;  // Of the first failed put since the last success.
    SteadyClock::time_point last_put_failure;
    int straggler_score = 0;
    size_t running_request_count = 0;
    std::optional<SteadyClock::time_point> ping_start;
    SteadyClock::time_point ping_end;
    std::optional<SteadyClock::time_point> silence_start;  // Of the first of a series of pings that timed out.
    SteadyClock::time_point last_success;
    Deadline busy_until;
    Deadline nearly_full_until;
    uint64_t unacknowledged_bytes = 0;
    PutAverages put_averages;
    std::optional<SteadyClock::duration> ping_latency;
    // The lowest latency of any request, from the last ping on and from the one before it on.
    std::array<SteadyClock::duration, 2> min_latencies{};

    bool can_start_ping(SteadyClock::time_point now) const;
  };
  struct Latencies {
    std::optional<double> mean_log_seconds;  // A geometric mean, which one slow node moves little.
    SteadyClock::time_point newest_start;    // Of a request that succeeded.
    SteadyClock::duration newest_latency{};  // Of that request. It follows a growing queue sooner than the mean does.
  };

  SteadyClock::duration get_typical_latency(const RequestClass& request_class) const REQUIRES(mutex_);
  SteadyClock::duration find_round_trip_time() const REQUIRES(mutex_);
  bool is_ping_overdue(const Node& node, Duration allowance) const REQUIRES(mutex_);

  static constexpr double kMaxRetryTokens = 100;
  static constexpr double kMaxFailoverTokens = 64;

  const Clock& clock_;
  ReadHedgeBudget read_hedge_budget_{clock_};
  mutable Mutex mutex_;
  PutAverages put_averages_ GUARDED_BY(mutex_){kMiB, 0.01};  // Of all nodes.
  DownList down_list_ GUARDED_BY(mutex_);
  SteadyClock::time_point down_list_time_ GUARDED_BY(mutex_);
  mutable std::map<NodeIndex, Node> nodes_ GUARDED_BY(mutex_);
  std::map<RequestClass, Latencies> latencies_ GUARDED_BY(mutex_);
  SteadyClock::duration mean_ping_latency_ GUARDED_BY(mutex_){};
  double retry_tokens_ GUARDED_BY(mutex_) = kMaxRetryTokens;
  double failover_tokens_ GUARDED_BY(mutex_) = kMaxFailoverTokens;
  double hedge_tokens_ GUARDED_BY(mutex_) = 0;
};

}  // namespace sparsefs::store
