#pragma once

#include <array>
#include <list>

#include "base/clock.h"
#include "base/units.h"

namespace sparsefs::store_server {

// Decides when a node's repair may start the transfer of a fragment. Priorities cannot protect the clients when links,
// cores or disks are the bottleneck, so the bytes in flight follow the delay that the transfers meet: they may fill a
// queue while the node has no clients, and otherwise yield to any (journal/rebuild-rate.md). No I/O. Not thread-safe.
class RepairWindow {
  struct Transfer {
    uint64_t cost;
    SteadyClock::time_point start;
  };

 public:
  using TransferId = std::list<Transfer>::iterator;

  // Returns when a transfer may start, unless one ends before.
  Deadline compute_start_time(SteadyClock::time_point now, bool has_clients) const;
  TransferId start_transfer(uint64_t size, SteadyClock::time_point now);
  // Only a successful get `is_sample`: the latency of a put includes the sync of its disk.
  void finish_transfer(TransferId id, SteadyClock::time_point now, bool has_clients, bool is_sample);
  uint64_t get_limit(bool has_clients) const { return limits_[has_clients]; }

 private:
  static constexpr uint64_t kMinLimit = 256 * kKiB;

  void record_latency(SteadyClock::duration latency, SteadyClock::time_point now);

  std::list<Transfer> transfers_;                         // Oldest first.
  std::array<uint64_t, 2> limits_{kMinLimit, kMinLimit};  // Without and with clients.
  Deadline pause_end_;
  // The lowest latencies of this period and of the one before it.
  std::array<SteadyClock::duration, 2> min_latencies_{};
  Deadline period_end_;
  SteadyClock::duration mean_latency_{};
};

}  // namespace sparsefs::store_server
