#pragma once

#include <atomic>
#include <optional>

#include "base/mutex.h"
#include "base/units.h"

namespace sparsefs::store_server {

// Measures a node's deletion load: the share of its time that the disk needs to delete fragments as fast as they are
// written. Nearly every fragment becomes garbage, so above 1 the garbage grows without bound. Thread-safe.
class DeletionMonitor {
 public:
  static constexpr Duration kMinWindow = std::chrono::minutes(10);  // Longer than a burst of writes.
  // The time of a smaller batch is mostly that of its sync.
  static constexpr uint64_t kMinBatchSize = 256;

  explicit DeletionMonitor(SteadyClock::time_point now) : window_start_(now) {}

  void record_put() { put_count_.fetch_add(1, std::memory_order_relaxed); }
  // Returns the load if the batch ends a window.
  std::optional<double> record_batch(uint64_t fragment_count, SteadyClock::time_point start,
                                     SteadyClock::time_point end) EXCLUDES(mutex_);

 private:
  std::atomic<uint64_t> put_count_ = 0;
  Mutex mutex_;
  SteadyClock::time_point window_start_ GUARDED_BY(mutex_);
  uint64_t deleted_count_ GUARDED_BY(mutex_) = 0;
  std::chrono::duration<double> deletion_time_ GUARDED_BY(mutex_){};
};

}  // namespace sparsefs::store_server
