#include "store_server/repair_pacer.h"

#include <cmath>

namespace sparsefs::store_server {
namespace {

constexpr double kThroughputShare = 1.0 / 6;
constexpr uint64_t kInitialRate = 4 * kMiB;  // The first batch is one chunk, which is harmless on any link.
constexpr uint64_t kMinRate = kMiB;          // Redundancy is restored under any overload.
constexpr uint64_t kMaxBatchSize = 256 * kMiB;
// The duration of a smaller batch is mostly latency.
constexpr uint64_t kMinMeasuredSize = 512 * kKiB;
constexpr double kSampleWeight = 1.0 / 4;

}  // namespace

uint64_t RepairPacer::compute_rate(uint64_t configured_rate) const {
  MutexLock lock(mutex_);
  if (!mean_log_throughput_) return std::min(configured_rate, kInitialRate);
  const auto share = static_cast<uint64_t>(kThroughputShare * std::exp(*mean_log_throughput_));
  return std::min(configured_rate, std::max(share, kMinRate));
}

uint64_t RepairPacer::compute_batch_size(uint64_t configured_rate) const {
  return std::min(compute_rate(configured_rate == 0 ? UINT64_MAX : configured_rate) / 2, kMaxBatchSize);
}

Deadline RepairPacer::get_next_start_time() const {
  MutexLock lock(mutex_);
  return next_start_time_;
}

void RepairPacer::record_batch(uint64_t size, SteadyClock::time_point start, SteadyClock::time_point end,
                               uint64_t configured_rate) {
  using Seconds = std::chrono::duration<double>;
  if (size >= kMinMeasuredSize) {
    const double sample = std::log(size / std::max(Seconds(end - start).count(), 1e-6));
    MutexLock lock(mutex_);
    const double mean = mean_log_throughput_.value_or(sample);
    mean_log_throughput_ = mean + (sample - mean) * kSampleWeight;
  }
  if (configured_rate == 0) return;
  const Seconds period(static_cast<double>(size) / compute_rate(configured_rate));
  MutexLock lock(mutex_);
  next_start_time_ = std::max(next_start_time_, start) + std::chrono::round<SteadyClock::duration>(period);
}

}  // namespace sparsefs::store_server
