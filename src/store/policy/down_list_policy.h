#pragma once

#include <map>

#include "base/clock.h"
#include "base/mutex.h"
#include "store/policy/down_list.h"

namespace sparsefs::store {

// Derives the down list from heartbeats. Nodes are judged against the median node, so neither an overloaded store nor
// a monitor that is cut off lists any. No I/O. Thread-safe.
class DownListPolicy {
 public:
  static constexpr Duration kHeartbeatInterval{500};

  explicit DownListPolicy(const Clock& clock) : clock_(clock) {}

  // Returns false while the node's previous heartbeat runs.
  bool try_start_heartbeat(NodeIndex node) EXCLUDES(mutex_);
  // `reply` is absent if the node did not answer.
  void finish_heartbeat(NodeIndex node, const std::optional<HeartbeatReply>& reply) EXCLUDES(mutex_);
  // Call it once per kHeartbeatInterval, with the serving nodes.
  DownList finish_interval(std::span<const NodeIndex> nodes) EXCLUDES(mutex_);

 private:
  struct Sample {
    SteadyClock::duration round_trip_time{};
    SteadyClock::duration latency{};  // The median duration of a transfer, with the round trip.
    uint64_t bytes_per_second = 0;
  };
  struct Node {
    std::optional<SteadyClock::time_point> heartbeat_start;
    std::optional<Sample> sample;
    bool has_disk_error = false;
    // Intervals are counted instead of time, so that a pause of the monitor is no silence of the nodes.
    int64_t silent_interval_count = 0;
    int slow_sample_count = 0;  // Consecutive ones.
    SteadyClock::time_point penalty_end;
    Duration penalty{};
  };

  static bool is_slow(const Sample& sample, const Sample& median);
  Sample compute_median_sample(std::span<const NodeIndex> nodes) REQUIRES(mutex_);
  void update_penalty(Node& node, const Sample& median) const;

  const Clock& clock_;
  Mutex mutex_;
  std::map<NodeIndex, Node> nodes_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::store
