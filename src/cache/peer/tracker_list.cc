#include "cache/peer/tracker_list.h"

#include <algorithm>

#include "cache/coverage_map.h"
#include "cache/peer/peer_protocol.h"

namespace sparsefs::cache {
namespace {

using namespace std::chrono_literals;

constexpr size_t kTrackerCountPerChunk = 4;
constexpr Duration kListTimeout = 3s;
// A list that is not full is refreshed at intervals that double between these bounds.
constexpr Duration kMinRefreshInterval = 200ms;
constexpr Duration kMaxRefreshInterval = 5s;
// A host that closes the file keeps tracking. It stays in the list for up to this long, or the fastest hosts would take
// their records away from the slowest.
constexpr Duration kReplacementInterval = 60s;

}  // namespace

std::vector<std::string> TrackerList::get_trackers(const format::ChunkRef& chunk) {
  MutexLock lock(mutex_);
  if (!is_refreshing_ && SteadyClock::now() >= refresh_time_) {
    is_refreshing_ = true;
    refresh_time_ = make_deadline(kListTimeout);
    pool_.submit([weak_self = weak_from_this()] {
      if (const auto self = weak_self.lock()) self->refresh_hosts();
    });
  }
  while (refresh_interval_ == Duration::zero() && refreshed_.wait_until(mutex_, refresh_time_)) {
  }

  // One host can track for a few. That also makes all partial lists agree, whatever their length.
  std::vector<std::pair<uint64_t, const std::string*>> ranking;
  ranking.reserve(addresses_.size());
  for (const std::string& address : addresses_) {
    const bool is_full = addresses_.size() == kMaxTrackerCount;
    ranking.emplace_back(is_full ? compute_peer_hash(address, ~ChunkRefHasher{}(chunk)) : ranking.size(), &address);
  }
  std::ranges::sort(ranking);
  std::vector<std::string> trackers(std::min(ranking.size(), kTrackerCountPerChunk));
  for (size_t index = 0; index < trackers.size(); ++index) trackers[index] = *ranking[index].second;
  return trackers;
}

size_t TrackerList::get_host_count() {
  MutexLock lock(mutex_);
  return addresses_.size();
}

void TrackerList::refresh_hosts() {
  const auto listed = list_hosts_({make_deadline(kListTimeout), Priority::kDemandRead, stop_token_});
  MutexLock lock(mutex_);
  if (listed) {
    if (SteadyClock::now() >= replacement_time_) {
      addresses_.clear();
      replacement_time_ = make_deadline(kReplacementInterval);
    }
    for (const std::string& address : *listed) {
      if (addresses_.size() < kMaxTrackerCount && !std::ranges::contains(addresses_, address))
        addresses_.push_back(address);
    }
  }
  refresh_interval_ = std::clamp(2 * refresh_interval_, kMinRefreshInterval, kMaxRefreshInterval);
  refresh_time_ = make_deadline(refresh_interval_);
  if (addresses_.size() == kMaxTrackerCount) refresh_time_ = std::max(refresh_time_, replacement_time_);
  is_refreshing_ = false;
  refreshed_.notify_all();
}

}  // namespace sparsefs::cache
