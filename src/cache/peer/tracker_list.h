#pragma once

#include <memory>

#include "base/thread_pool.h"
#include "cache/block_source.h"

namespace sparsefs::cache {

inline constexpr size_t kMaxTrackerCount = 32;

// Returns the peer addresses of the first kMaxTrackerCount hosts that opened a file and still have it open, oldest
// first. Later hosts do not change the result, so hosts agree on it even while the fleet is opening the file.
using HostLister = std::function<Result<std::vector<std::string>>(const CallContext&)>;

// The hosts that track the chunks of one file. It is loaded on first use and refreshed in the background while it is in
// use. Thread-safe.
class TrackerList : public std::enable_shared_from_this<TrackerList> {
 public:
  // `stop_token` cancels the refreshes, which run in `pool`.
  TrackerList(HostLister list_hosts, ThreadPool& pool, std::stop_token stop_token)
      : list_hosts_(std::move(list_hosts)), pool_(pool), stop_token_(std::move(stop_token)) {}

  // Returns the chunk's tracker, then those to use if it is down. Empty if the hosts could not be listed.
  std::vector<std::string> get_trackers(const format::ChunkRef& chunk) EXCLUDES(mutex_);
  size_t get_host_count() EXCLUDES(mutex_);

 private:
  void refresh_hosts() EXCLUDES(mutex_);

  const HostLister list_hosts_;
  ThreadPool& pool_;
  const std::stop_token stop_token_;
  Mutex mutex_;
  ConditionVariable refreshed_;
  std::vector<std::string> addresses_ GUARDED_BY(mutex_);
  bool is_refreshing_ GUARDED_BY(mutex_) = false;
  Duration refresh_interval_ GUARDED_BY(mutex_){0};  // 0 until the first refresh ends.
  Deadline refresh_time_ GUARDED_BY(mutex_);
  Deadline replacement_time_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::cache
