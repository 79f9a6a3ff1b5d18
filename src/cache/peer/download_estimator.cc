#include "cache/peer/download_estimator.h"

#include <algorithm>
#include <cmath>

namespace sparsefs::cache {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kMinWindowSize = 768 * kKiB;
constexpr uint64_t kMaxWindowSize = 128 * kMiB;
constexpr Duration kTargetLatency = 30ms;
constexpr Duration kAdjustmentInterval = 150ms;
constexpr size_t kMinFullWindowCount = 4;
constexpr double kMinUtilization = 0.85;
constexpr double kWindowGrowth = 1.3;
constexpr double kWindowDecay = 0.95;
// A peer that is late usually has a full queue, which a larger window makes worse. A bucket can be far away.
constexpr double kMaxWindowFactor = 2;
constexpr double kMaxStoreWindowFactor = 16;
// A rate limiter lets this much pass at once, which says nothing about its rate.
constexpr uint64_t kBurstSize = 256 * kKiB;
constexpr Duration kMinIntervalLength = 100ms;
constexpr Duration kMaxIntervalLength = 2s;
constexpr Duration kPeakLifetime = 10min;
constexpr Duration kLatencyLifetime = 10s;
constexpr Duration kLatencyHalfLife = 2s;

constexpr double kMaxSlowdown = 1.45;
constexpr double kOverloadSlowdown = 4;
// If every source seems slow, then this host has become slower, and the complaints must end.
constexpr double kPeakDecay = 0.9;
constexpr double kMinDownloadRatio = 0.4;
constexpr int kMinSlowDownloadCount = 2;
constexpr uint64_t kMinEvaluatedSize = 128 * kKiB;
constexpr uint64_t kMinSampleSize = 512 * kKiB;
constexpr Duration kStoreSampleLifetime = 60s;
constexpr size_t kMaxSourceCount = 256;

double to_seconds(SteadyClock::duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

DownloadEstimator::Transfer DownloadEstimator::start_transfer(uint64_t size, Deadline now) {
  const Interval interval{now, received_bytes_ + outstanding_bytes_ + kBurstSize};
  if (outstanding_bytes_ == 0) busy_interval_ = interval;
  if (now > long_interval_.start_time + kMaxIntervalLength) long_interval_ = interval;
  outstanding_bytes_ += size;
  return {now, size, received_bytes_};
}

void DownloadEstimator::record_received_bytes(uint64_t byte_count, Deadline now) {
  received_bytes_ += byte_count;
  if (now > peak_time_ + kPeakLifetime) peak_rate_ = 0;
  for (const Interval& interval : {busy_interval_, long_interval_}) {
    if (now < interval.start_time + kMinIntervalLength) continue;
    raise_peak(received_bytes_ - std::min(received_bytes_, interval.excluded_bytes), now - interval.start_time, now);
  }
  adjust_window(now);
}

void DownloadEstimator::raise_peak(uint64_t byte_count, SteadyClock::duration duration, Deadline now) {
  if (duration.count() <= 0 || byte_count <= peak_rate_ * to_seconds(duration)) return;
  peak_rate_ = static_cast<uint64_t>(byte_count / to_seconds(duration));
  peak_time_ = now;
}

// The latency of a busy source can be far above its minimum, so the window grows while it keeps the link from filling.
void DownloadEstimator::adjust_window(Deadline now) {
  if (now < window_interval_.start_time + kAdjustmentInterval) return;
  const double rate =
      (received_bytes_ - window_interval_.excluded_bytes) / to_seconds(now - window_interval_.start_time);
  const bool is_limiting = full_window_count_ >= kMinFullWindowCount && rate < kMinUtilization * peak_rate_;
  window_factor_ = std::clamp(window_factor_ * (is_limiting ? kWindowGrowth : kWindowDecay), 1.0,
                              store_transfer_count_ > 0 ? kMaxStoreWindowFactor : kMaxWindowFactor);
  window_interval_ = {now, received_bytes_};
  full_window_count_ = 0;
}

void DownloadEstimator::finish_store_transfer(const Transfer& transfer, uint64_t received_bytes, Deadline now) {
  outstanding_bytes_ -= transfer.size;
  --store_transfer_count_;
  if (received_bytes == 0) return;
  record_received_bytes(received_bytes, now);
  if (received_bytes < kMinSampleSize) return;
  store_sample_time_ = now;
  raise_peak(received_bytes - kBurstSize, now - transfer.start_time, now);
}

DownloadEstimator::Verdict DownloadEstimator::finish_peer_transfer(const Transfer& transfer, uint64_t received_bytes,
                                                                   const std::string& source, uint64_t backlog_bytes,
                                                                   uint64_t source_rate, Deadline now) {
  outstanding_bytes_ -= transfer.size;
  if (received_bytes == 0) return {};
  record_received_bytes(received_bytes, now);
  record_latency(now - transfer.start_time, now);
  // A small transfer is bound by latency. One from the store may be filling the link, and reports only at its end.
  if (transfer.size < kMinEvaluatedSize || store_transfer_count_ > 0) return {};
  if (sources_.size() >= kMaxSourceCount) sources_.clear();
  SourceStatistics& statistics = sources_[source];
  if (transfer.start_time > statistics.last_time + evaluation_time_) statistics = {};
  const bool overlaps = transfer.start_time < statistics.last_time;
  statistics.busy_time += now - (overlaps ? statistics.last_time : transfer.start_time);
  statistics.received_bytes += received_bytes_ - (overlaps ? statistics.last_total_bytes : transfer.total_bytes);
  statistics.last_time = now;
  statistics.last_total_bytes = received_bytes_;
  if (statistics.busy_time < evaluation_time_) return {};
  const Verdict verdict = evaluate_source(statistics, backlog_bytes, source_rate, now);
  statistics = {now, {}, 0, received_bytes_};
  return verdict;
}

DownloadEstimator::Verdict DownloadEstimator::evaluate_source(const SourceStatistics& statistics,
                                                              uint64_t backlog_bytes, uint64_t source_rate,
                                                              Deadline now) {
  if (kMaxSlowdown * statistics.received_bytes < peak_rate_ * to_seconds(statistics.busy_time)) {
    const Verdict verdict{
        peak_rate_, kOverloadSlowdown * statistics.received_bytes < peak_rate_ * to_seconds(statistics.busy_time)};
    peak_rate_ = std::max<uint64_t>(1, peak_rate_ * kPeakDecay);
    return verdict;
  }
  const bool is_far_slower = peak_rate_ < kMinDownloadRatio * source_rate;
  slow_download_count_ = is_far_slower ? slow_download_count_ + 1 : 0;
  // A host that is as fast as a source which is still fetching has nothing to gain.
  const bool is_as_fast = source_rate > 0 && kMaxSlowdown * peak_rate_ > source_rate;
  const bool has_sample = store_sample_time_ && now < *store_sample_time_ + kStoreSampleLifetime;
  if (has_sample || is_as_fast || backlog_bytes < kMinSampleSize) {
    return {.is_download_slow = has_sample && slow_download_count_ >= kMinSlowDownloadCount};
  }
  store_sample_time_ = now;
  return {.needs_store_sample = true};
}

void DownloadEstimator::record_latency(SteadyClock::duration latency, Deadline now) {
  max_latency_ = std::max(latency, get_max_latency(now).value_or(latency));
  last_latency_time_ = now;
}

std::optional<SteadyClock::duration> DownloadEstimator::get_max_latency(Deadline now) const {
  if (!last_latency_time_ || now > *last_latency_time_ + kLatencyLifetime) return std::nullopt;
  const double decay = std::exp2(-to_seconds(now - *last_latency_time_) / to_seconds(kLatencyHalfLife));
  return std::chrono::duration_cast<SteadyClock::duration>(max_latency_ * decay);
}

uint64_t DownloadEstimator::get_window_size() const {
  const double size = std::max<double>(kMinWindowSize, peak_rate_ * to_seconds(kTargetLatency)) * window_factor_;
  return std::min(static_cast<uint64_t>(size), kMaxWindowSize);
}

}  // namespace sparsefs::cache
