#include "store/policy/down_list_policy.h"

#include <algorithm>

namespace sparsefs::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinSilence = 1500ms;
constexpr int kSlownessFactor = 3;
constexpr Duration kMinExtraLatency = 200ms;
constexpr Duration kSevereExtraLatency = 1500ms;
constexpr int kMinSlowSampleCount = 2;
constexpr size_t kNodesPerSlowNode = 3;  // Enough for one of three racks.
// A listed node gets no transfers and so looks healthy. Each return to service is a test that delays some puts.
constexpr Duration kMinPenalty = 4s;
constexpr Duration kMaxPenalty = 64s;
constexpr int kPenaltyFactor = 4;

}  // namespace

bool DownListPolicy::try_start_heartbeat(NodeIndex node) {
  const MutexLock lock(mutex_);
  Node& state = nodes_[node];
  if (state.heartbeat_start) return false;
  state.heartbeat_start = clock_.now();
  return true;
}

void DownListPolicy::finish_heartbeat(NodeIndex node, const std::optional<HeartbeatReply>& reply) {
  const MutexLock lock(mutex_);
  Node& state = nodes_[node];
  const SteadyClock::time_point now = clock_.now();
  const SteadyClock::duration round_trip_time = now - std::exchange(state.heartbeat_start, {}).value_or(now);
  if (!reply) return;
  state.sample = {round_trip_time, round_trip_time + Duration(reply->median_latency_ms), reply->bytes_per_second};
  state.has_disk_error = reply->has_disk_error;
  state.silent_interval_count = 0;
}

// A node with a queue and the throughput of the others is merely loaded, and avoiding it would overload them.
bool DownListPolicy::is_slow(const Sample& sample, const Sample& median) {
  if (sample.latency < kSlownessFactor * median.latency) return false;
  const SteadyClock::duration extra_latency = sample.latency - median.latency;
  return (extra_latency >= kMinExtraLatency && sample.bytes_per_second < median.bytes_per_second / 4) ||
         (extra_latency >= kSevereExtraLatency && sample.bytes_per_second < median.bytes_per_second / 3 * 2);
}

DownListPolicy::Sample DownListPolicy::compute_median_sample(std::span<const NodeIndex> nodes) {
  std::vector<Sample> samples;
  for (const NodeIndex node : nodes) {
    if (const std::optional<Sample>& sample = nodes_[node].sample) samples.push_back(*sample);
  }
  if (samples.empty()) return {};
  const auto compute_median = [&](auto field) {
    const auto middle = samples.begin() + samples.size() / 2;
    std::ranges::nth_element(samples, middle, {}, field);
    return (*middle).*field;
  };
  return {compute_median(&Sample::round_trip_time), compute_median(&Sample::latency),
          compute_median(&Sample::bytes_per_second)};
}

void DownListPolicy::update_penalty(Node& node, const Sample& median) const {
  if (!node.sample || node.silent_interval_count > 0) return;
  node.slow_sample_count =
      is_slow(*node.sample, median) ? std::min(node.slow_sample_count + 1, kMinSlowSampleCount) : 0;
  if (node.slow_sample_count < kMinSlowSampleCount) return;
  const SteadyClock::time_point now = clock_.now();
  if (now >= node.penalty_end + kMaxPenalty) node.penalty = {};
  if (now >= node.penalty_end) node.penalty = std::clamp(kPenaltyFactor * node.penalty, kMinPenalty, kMaxPenalty);
  node.penalty_end = now + node.penalty;
}

DownList DownListPolicy::finish_interval(std::span<const NodeIndex> nodes) {
  const MutexLock lock(mutex_);
  const Sample median = compute_median_sample(nodes);
  const auto min_silence = std::max<SteadyClock::duration>(kMinSilence, kSlownessFactor * median.round_trip_time);
  DownList list;
  for (const NodeIndex node : nodes) {
    Node& state = nodes_[node];
    update_penalty(state, median);
    if (state.silent_interval_count++ * kHeartbeatInterval >= min_silence || state.has_disk_error) {
      list.down_nodes.push_back(node);
    } else if (clock_.now() < state.penalty_end) {
      list.slow_nodes.push_back(node);
    }
  }
  // If most nodes are silent, the fault is probably the monitor's.
  if (list.down_nodes.size() > nodes.size() / 2) return {};
  list.down_nodes.resize(std::min(list.down_nodes.size(), DownList::kMaxNodeCount));
  list.slow_nodes.resize(std::min({list.slow_nodes.size(), nodes.size() / kNodesPerSlowNode, DownList::kMaxNodeCount}));
  return list;
}

}  // namespace sparsefs::store
