#pragma once

#include <map>
#include <set>
#include <string>

#include "base/units.h"

namespace sparsefs {

// Finds the processes that have stopped their heartbeats, from successive observations. It compares no clocks of
// different machines. Not thread-safe.
class ExpiryDetector {
 public:
  struct Options {
    Duration timeout{};
    // The most that the time between two observations counts. A longer gap may be a pause of the observer, or an outage
    // in which no process could send a heartbeat.
    Duration max_gap{};
    // Time counts only when some heartbeat has changed, which shows that writes succeed. The observer must send one.
    bool needs_other_heartbeat = false;
  };
  // A number that changes with each heartbeat, by the ID of its sender.
  using Heartbeats = std::map<std::string, uint64_t>;

  explicit ExpiryDetector(const Options& options) : options_(options) {}

  // Records an observation, and returns the IDs whose heartbeat has been unchanged for the timeout.
  std::set<std::string> find_expired_ids(const Heartbeats& heartbeats, SteadyClock::time_point now);
  void clear_observations() { observations_.clear(); }

 private:
  struct Observation {
    uint64_t heartbeat = 0;
    SteadyClock::duration unchanged_time{};
  };

  const Options options_;
  std::map<std::string, Observation> observations_;
  SteadyClock::time_point last_counted_time_;
};

}  // namespace sparsefs
