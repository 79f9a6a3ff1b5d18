#include "store_server/repair_pacer.h"

#include <cmath>

namespace sparsefs::store_server {
namespace {

constexpr double kThroughputShare = 0.2;
constexpr uint64_t kMinRate = 2 * kMiB;  // Redundancy is restored under any overload.
// The duration of a smaller transfer is mostly latency.
constexpr uint64_t kMinMeasuredSize = 512 * kKiB;
constexpr double kSampleWeight = 1.0 / 8;

}  // namespace

uint64_t RepairPacer::compute_rate(uint64_t configured_rate) const {
  MutexLock lock(mutex_);
  if (!mean_log_throughput_) return configured_rate;
  const auto share = static_cast<uint64_t>(kThroughputShare * std::exp(*mean_log_throughput_));
  return std::min(configured_rate, std::max(share, kMinRate));
}

void RepairPacer::record_transfer(uint64_t size, SteadyClock::duration duration) {
  if (size < kMinMeasuredSize) return;
  const double sample = std::log(size / std::max(std::chrono::duration<double>(duration).count(), 1e-6));
  MutexLock lock(mutex_);
  const double mean = mean_log_throughput_.value_or(sample);
  mean_log_throughput_ = mean + (sample - mean) * kSampleWeight;
}

}  // namespace sparsefs::store_server
