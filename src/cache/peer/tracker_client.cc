#include "cache/peer/tracker_client.h"

namespace sparsefs::cache {
namespace {

constexpr size_t kMaxPendingLookupCount = 4;  // For one request.

}  // namespace

// The lookups of one request, in the order of the chunk's trackers. Shared with their callbacks.
class TrackerClient::Lookups {
 public:
  struct Progress {
    std::optional<LookupResponse> response;     // The response of the first tracker that has answered.
    std::vector<std::string> pending_trackers;  // Those before it.
  };

  size_t add_lookup(const std::string& tracker) EXCLUDES(mutex_) {
    MutexLock lock(mutex_);
    lookups_.push_back({tracker});
    return lookups_.size() - 1;
  }

  void set_result(size_t index, Result<LookupResponse> result) EXCLUDES(mutex_) {
    {
      MutexLock lock(mutex_);
      lookups_[index].result = std::move(result);
    }
    wake_waiter();
  }

  void wake_waiter() EXCLUDES(mutex_) {
    MutexLock lock(mutex_);
    is_changed_ = true;
    changed_.notify_one();
  }

  Progress wait_for_progress(Deadline deadline) EXCLUDES(mutex_) {
    MutexLock lock(mutex_);
    while (!std::exchange(is_changed_, false) && changed_.wait_until(mutex_, deadline)) {
    }
    Progress progress;
    for (const auto& [tracker, result] : lookups_) {
      if (!result) {
        progress.pending_trackers.push_back(tracker);
      } else if (*result) {
        progress.response = **result;
        break;
      }
    }
    return progress;
  }

 private:
  struct Lookup {
    std::string tracker;
    std::optional<Result<LookupResponse>> result;
  };

  Mutex mutex_;
  ConditionVariable changed_;
  bool is_changed_ GUARDED_BY(mutex_) = false;
  std::vector<Lookup> lookups_ GUARDED_BY(mutex_);
};

std::optional<LookupResponse> TrackerClient::look_up(const LookupRequest& request, bool is_shared,
                                                     const CallContext& context) {
  const std::vector<std::string> trackers = trackers_.get_trackers(request.chunk);
  const Deadline start_time = SteadyClock::now();
  const CallContext total_context = context.with_timeout(2 * timeouts_.max_response);
  const auto lookups = std::make_shared<Lookups>();
  const std::stop_callback on_stop(context.stop_token, [&] { lookups->wake_waiter(); });
  const auto is_usable = [&](const std::string& tracker) { return is_shared || !client_.is_slow(tracker); };

  Lookups::Progress progress;
  Deadline hedge_time = Deadline::max();
  Deadline failure_time = Deadline::max();  // Of the pending trackers, once a later one has answered.
  for (auto next = trackers.begin(); !total_context.is_expired();) {
    if (progress.pending_trackers.empty() || SteadyClock::now() >= hedge_time) {
      hedge_time = Deadline::max();
      next = std::find_if(next, trackers.end(), is_usable);
      if (next != trackers.end()) {
        start_lookup(*next++, request, lookups);
        if (progress.pending_trackers.size() + 1 < kMaxPendingLookupCount) {
          hedge_time = make_deadline(is_shared ? downloads_.get_response_timeout() : timeouts_.hedge_delay);
        }
      } else if (progress.pending_trackers.empty()) {
        break;
      }
    }
    progress = lookups->wait_for_progress(std::min({hedge_time, failure_time, total_context.deadline}));
    if (!progress.response) continue;
    if (progress.pending_trackers.empty()) break;
    if (!is_shared && !progress.response->has_peer()) {
      for (const std::string& tracker : progress.pending_trackers) client_.mark_slow(tracker, timeouts_.max_response);
      break;
    }
    // The timeout rises with the latency of the other trackers, as when a whole fleet connects to them at once.
    hedge_time = Deadline::max();
    failure_time = start_time + downloads_.get_response_timeout() * 3 / 2;
    if (SteadyClock::now() < failure_time) continue;
    for (const std::string& tracker : progress.pending_trackers) {
      client_.exclude_peer(tracker, {ErrorCode::kUnavailable, "a lookup took far longer than at another tracker"});
    }
    break;
  }
  if (!progress.response && !context.is_expired()) trackers_.report_outdated();
  return progress.response;
}

void TrackerClient::announce_fetch(const LookupRequest& request) {
  const std::vector<std::string> trackers = trackers_.get_trackers(request.chunk);
  const auto lookups = std::make_shared<Lookups>();
  for (const std::string& tracker : trackers) {
    if (client_.is_slow(tracker)) continue;
    start_lookup(tracker, request, lookups);
    const Lookups::Progress progress = lookups->wait_for_progress(Deadline());
    if (progress.response || !progress.pending_trackers.empty()) return;
  }
}

void TrackerClient::start_lookup(const std::string& tracker, const LookupRequest& request,
                                 const std::shared_ptr<Lookups>& lookups) {
  const size_t index = lookups->add_lookup(tracker);
  if (tracker == request.requester) return lookups->set_result(index, local_tracker_.assign_sources(request));
  client_.start_lookup(tracker, request, timeouts_.max_response, [lookups, index](Result<LookupResponse> result) {
    lookups->set_result(index, std::move(result));
  });
}

}  // namespace sparsefs::cache
