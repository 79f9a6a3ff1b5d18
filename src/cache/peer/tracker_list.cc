#include "cache/peer/tracker_list.h"

#include <algorithm>
#include <random>

#include "cache/coverage_map.h"
#include "cache/peer/peer_protocol.h"

namespace sparsefs::cache {
namespace {

using namespace std::chrono_literals;

// Reads go to the store after kFirstListTimeout. The listing continues, since a new one would add to etcd's load.
constexpr Duration kFirstListTimeout = 3s;
constexpr Duration kListTimeout = 15s;
// For a list that is not full or has just changed. After an outage of etcd, live hosts look dead for a moment.
constexpr Duration kShortRefreshInterval = 3s;
constexpr Duration kLongRefreshInterval = 60s;
// Spreads the refreshes of hosts that began to read together.
constexpr double kMinRefreshFactor = 0.75;
constexpr double kMaxRefreshFactor = 1.5;

}  // namespace

std::vector<std::string> TrackerList::get_trackers(const format::ChunkRef& chunk) {
  MutexLock lock(mutex_);
  const auto interval = (is_stable_ ? kLongRefreshInterval : kShortRefreshInterval) * refresh_factor_;
  if (!is_refreshing_ && (!last_refresh_time_ || clock_.now() >= *last_refresh_time_ + interval)) {
    is_refreshing_ = true;
    pool_.submit([this] { refresh_hosts(); });
  }
  if (!first_list_deadline_) first_list_deadline_ = make_deadline(kFirstListTimeout);
  while (!last_refresh_time_ && refreshed_.wait_until(mutex_, *first_list_deadline_)) {
  }

  // One host can track for a few. That also makes all partial lists agree, whatever their length.
  if (addresses_.size() < kMaxTrackerCount) return addresses_;
  std::vector<std::string> trackers = addresses_;
  std::ranges::sort(trackers, {}, [seed = ~ChunkRefHasher{}(chunk)](const std::string& address) {
    return compute_peer_hash(address, seed);
  });
  return trackers;
}

void TrackerList::report_outdated() {
  MutexLock lock(mutex_);
  is_stable_ = false;
}

void TrackerList::refresh_hosts() {
  auto listed = list_hosts_({make_deadline(kListTimeout), Priority::kDemandRead, stop_source_.get_token()});
  MutexLock lock(mutex_);
  if (listed) {
    is_stable_ = listed->size() == kMaxTrackerCount && (addresses_.empty() || addresses_ == *listed);
    addresses_ = *std::move(listed);
  }
  last_refresh_time_ = clock_.now();
  std::random_device random;
  refresh_factor_ = std::uniform_real_distribution(kMinRefreshFactor, kMaxRefreshFactor)(random);
  is_refreshing_ = false;
  refreshed_.notify_all();
}

}  // namespace sparsefs::cache
