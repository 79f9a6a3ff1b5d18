#pragma once

#include <map>

#include "base/clock.h"
#include "metadata/collection_roots.h"

namespace sparsefs::maintenance {

// Decides which hosts to fence, from successive lists of the registrations. Time counts against a host only while
// etcd demonstrably accepts writes, that is, when some other heartbeat changes; the caller's own session provides
// one. An outage of etcd or a pause of the caller therefore counts for at most kMaxObservationGap.
class HeartbeatMonitor {
 public:
  static constexpr Duration kMaxObservationGap = std::chrono::seconds(10);

  explicit HeartbeatMonitor(Duration fence_timeout) : fence_timeout_(fence_timeout) {}

  // Returns the hosts whose heartbeat has been unchanged for the timeout.
  std::vector<metadata::HostRegistration> find_expired_hosts(const std::vector<metadata::HostRegistration>& hosts,
                                                             SteadyClock::time_point now);

 private:
  struct Observation {
    etcd::Sequence heartbeat = 0;
    SteadyClock::duration unchanged_time{};
  };

  const Duration fence_timeout_;
  std::map<std::string, Observation> observations_;  // By session ID.
  SteadyClock::time_point last_change_time_;
};

// Releases what killed and paused processes retain. Not thread-safe.
class HostFencer {
 public:
  // A pending backup retains all older garbage and is cheap to repeat, so it is cancelled long before the fencing.
  static constexpr Duration kBackupTimeout = std::chrono::seconds(20);

  HostFencer(etcd::KeyValueStore& etcd, Duration fence_timeout)
      : etcd_(etcd), fence_monitor_(fence_timeout), backup_monitor_(kBackupTimeout) {}

  // Lists the hosts once. `clock` is read after that.
  Status run_pass(const Clock& clock, const CallContext& context);

 private:
  etcd::KeyValueStore& etcd_;
  HeartbeatMonitor fence_monitor_;
  HeartbeatMonitor backup_monitor_;
};

}  // namespace sparsefs::maintenance
