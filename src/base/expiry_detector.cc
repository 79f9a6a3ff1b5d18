#include "base/expiry_detector.h"

#include <algorithm>
#include <utility>

namespace sparsefs {

std::set<std::string> ExpiryDetector::find_expired_ids(const Heartbeats& heartbeats, SteadyClock::time_point now) {
  const auto is_unchanged = [&](const Heartbeats::value_type& entry) {
    const auto previous = observations_.find(entry.first);
    return previous != observations_.end() && previous->second.heartbeat == entry.second;
  };
  SteadyClock::duration elapsed{};
  if (!options_.needs_other_heartbeat || !std::ranges::all_of(heartbeats, is_unchanged)) {
    elapsed = std::min<SteadyClock::duration>(now - std::exchange(last_counted_time_, now), options_.max_gap);
  }
  std::map<std::string, Observation> observations;
  std::set<std::string> expired_ids;
  for (const auto& entry : heartbeats) {
    const auto& [id, heartbeat] = entry;
    Observation& observation = observations[id] = {heartbeat};
    if (is_unchanged(entry)) observation.unchanged_time = observations_.at(id).unchanged_time + elapsed;
    if (observation.unchanged_time >= options_.timeout) expired_ids.insert(id);
  }
  observations_ = std::move(observations);
  return expired_ids;
}

}  // namespace sparsefs
