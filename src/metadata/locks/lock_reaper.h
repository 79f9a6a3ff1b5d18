#pragma once

#include <map>

#include "base/clock.h"
#include "etcd/key_value_store.h"

namespace sparsefs::metadata {

// Releases the file locks of hosts that have stopped their heartbeats. It compares no clocks: a holder is dead once
// this object has seen its key unchanged for kHolderTimeout. Any number of reapers may run. Not thread-safe.
class LockReaper {
 public:
  static constexpr Duration kPassInterval = std::chrono::seconds(1);
  static constexpr Duration kHolderTimeout = std::chrono::seconds(20);
  // The most that the time between two passes counts. A longer gap may be an outage of etcd, in which no holder can
  // send a heartbeat.
  static constexpr Duration kMaxPassGap = 3 * kPassInterval;

  LockReaper(etcd::KeyValueStore& etcd, Clock& clock) : etcd_(etcd), clock_(clock) {}

  // Call every kPassInterval.
  Status run_pass(const CallContext& context);

 private:
  struct Observation {
    etcd::Sequence heartbeat = 0;
    SteadyClock::duration unchanged_time{};
  };

  Status remove_holder(const etcd::KeyValue& holder, const CallContext& context);

  etcd::KeyValueStore& etcd_;
  Clock& clock_;
  std::map<std::string, Observation> observations_;  // By holder key.
  SteadyClock::time_point last_pass_time_;
};

}  // namespace sparsefs::metadata
