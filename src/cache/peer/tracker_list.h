#pragma once

#include "base/clock.h"
#include "base/thread_pool.h"
#include "cache/block_source.h"

namespace sparsefs::cache {

// Bounds the connections that a host needs for its lookups, whatever the size of the cluster.
inline constexpr size_t kMaxTrackerCount = 32;

// Returns the peer addresses of the kMaxTrackerCount oldest live mounts of the cluster, oldest first. Later mounts do
// not change the result, so hosts agree on it even while the fleet is starting.
using HostLister = std::function<Result<std::vector<std::string>>(const CallContext&)>;

// The hosts that track chunks. It is loaded on first use and refreshed in the background while it is in use.
// Thread-safe.
class TrackerList {
 public:
  TrackerList(HostLister list_hosts, const Clock& clock) : list_hosts_(std::move(list_hosts)), clock_(clock) {}
  ~TrackerList() { stop_source_.request_stop(); }

  // Returns the chunk's tracker, then those to use if it is down. Empty if the hosts could not be listed.
  std::vector<std::string> get_trackers(const format::ChunkRef& chunk) EXCLUDES(mutex_);
  // Brings the next refresh forward.
  void report_outdated() EXCLUDES(mutex_);

 private:
  void refresh_hosts() EXCLUDES(mutex_);

  const HostLister list_hosts_;
  const Clock& clock_;
  std::stop_source stop_source_;
  Mutex mutex_;
  ConditionVariable refreshed_;
  std::vector<std::string> addresses_ GUARDED_BY(mutex_);
  bool is_refreshing_ GUARDED_BY(mutex_) = false;
  bool is_stable_ GUARDED_BY(mutex_) = false;
  std::optional<SteadyClock::time_point> last_refresh_time_ GUARDED_BY(mutex_);
  std::optional<Deadline> first_list_deadline_ GUARDED_BY(mutex_);
  double refresh_factor_ GUARDED_BY(mutex_) = 1;
  ThreadPool pool_{"peer-discovery", 1};
};

}  // namespace sparsefs::cache
