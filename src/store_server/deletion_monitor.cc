#include "store_server/deletion_monitor.h"

#include <utility>

namespace sparsefs::store_server {

std::optional<double> DeletionMonitor::record_batch(uint64_t fragment_count, SteadyClock::time_point start,
                                                    SteadyClock::time_point end) {
  if (fragment_count < kMinBatchSize) return std::nullopt;
  const MutexLock lock(mutex_);
  deleted_count_ += fragment_count;
  deletion_time_ += end - start;
  if (end - window_start_ < kMinWindow) return std::nullopt;
  const auto time_per_fragment = std::exchange(deletion_time_, {}) / std::exchange(deleted_count_, 0);
  return time_per_fragment * put_count_.exchange(0) / (end - std::exchange(window_start_, end));
}

}  // namespace sparsefs::store_server
