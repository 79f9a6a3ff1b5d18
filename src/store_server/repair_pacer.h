#pragma once

#include <optional>

#include "base/mutex.h"
#include "base/units.h"

namespace sparsefs::store_server {

// Limits a node's repair traffic to the configured rate, and to a sixth of the bandwidth that is available to it. The
// transfers of a batch run at once and at full speed, which measures that bandwidth, and a pause follows. Priorities
// cannot protect clients when links or cores are the bottleneck, but there the measurement falls as the load rises
// (journal/rebuild-rate.md). It does no I/O and never waits. Thread-safe.
class RepairPacer {
 public:
  // Returns bytes per second. A `configured_rate` of 0 is unlimited, and so is the result.
  uint64_t compute_rate(uint64_t configured_rate) const EXCLUDES(mutex_);
  // Returns the bytes at which a batch is full: those of half a second.
  uint64_t compute_batch_size(uint64_t configured_rate) const EXCLUDES(mutex_);
  Deadline get_next_start_time() const EXCLUDES(mutex_);
  // `size` counts the bytes read and written.
  void record_batch(uint64_t size, SteadyClock::time_point start, SteadyClock::time_point end, uint64_t configured_rate)
      EXCLUDES(mutex_);

 private:
  mutable Mutex mutex_;
  std::optional<double> mean_log_throughput_ GUARDED_BY(mutex_);  // Geometric, so that one slow node moves it little.
  Deadline next_start_time_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::store_server
