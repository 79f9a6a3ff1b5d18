#pragma once

#include <thread>

#include "base/timed_mutex.h"
#include "etcd/key_value_store.h"
#include "store/policy/placement.h"

namespace sparsefs::store {

// Returns an empty map, of version 0, until the first store node registers.
Result<PlacementMap> read_placement_map(etcd::KeyValueStore& etcd, const CallContext& context);

// Supplies the newest placement map. Each user has its own copy, which it calls from one thread at a time.
using PlacementSource = std::function<Result<PlacementMap>(const CallContext&)>;
PlacementSource make_placement_source(etcd::KeyValueStore& etcd);

// Applies `update` to the current map and stores the result atomically, repeating after a conflict or a lost reply.
// `update` must therefore leave a map that already has its change as it is.
Result<PlacementMap> update_placement_map(etcd::KeyValueStore& etcd, const std::function<Status(PlacementMap&)>& update,
                                          const CallContext& context);

// A process's copy of the placement map. A stale map costs time, never correctness. Thread-safe.
class PlacementCache {
 public:
  // Rereads the map in the background, every `poll_interval` and on request. The default `source` is `etcd`.
  PlacementCache(etcd::KeyValueStore& etcd, PlacementMap map, Duration poll_interval, PlacementSource source = {});

  std::shared_ptr<const PlacementMap> get_map() const EXCLUDES(mutex_);
  // Rereads the map, unless a read that began at most `max_age` ago has finished; then returns the status of that one.
  Status refresh(Duration max_age, const CallContext& context) EXCLUDES(mutex_);
  // Does not block.
  void request_refresh() EXCLUDES(mutex_);

 private:
  void run_refresh_loop(Duration poll_interval, const std::stop_token& stop_token) EXCLUDES(mutex_);

  etcd::KeyValueStore& etcd_;
  const PlacementSource source_;
  TimedMutex read_mutex_;  // Held across a read from etcd, and taken before `mutex_`.
  SteadyClock::time_point last_read_start_ GUARDED_BY(read_mutex_);
  Status last_read_status_ GUARDED_BY(read_mutex_);
  mutable Mutex mutex_;
  ConditionVariable changed_;
  mutable std::shared_ptr<const PlacementMap> map_ GUARDED_BY(mutex_);
  bool is_refresh_requested_ GUARDED_BY(mutex_) = false;
  std::jthread refresh_thread_;
};

}  // namespace sparsefs::store
