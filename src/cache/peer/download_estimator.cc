#include "cache/peer/download_estimator.h"

#include <algorithm>
#include <cmath>

namespace sparsefs::cache {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kMinWindowSize = 768 * kKiB;
constexpr uint64_t kMaxWindowSize = 128 * kMiB;
constexpr Duration kTargetQueueDelay = 20ms;
// A rate limiter lets this much pass at once, which says nothing about its rate.
constexpr uint64_t kBurstSize = 256 * kKiB;
constexpr Duration kMaxIntervalLength = 2s;
constexpr Duration kPeakLifetime = 10min;
constexpr Duration kLatencyLifetime = 10s;
constexpr Duration kLatencyHalfLife = 2s;

// A source is evaluated once it has had blocks to send for this long, with no gap of this length.
constexpr Duration kEvaluationTime = 300ms;
constexpr double kMaxSlowdown = 1.45;
// If every source seems slow, then this host has become slower, and the complaints must end.
constexpr double kPeakDecay = 0.9;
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
  return {now, size, outstanding_bytes_};
}

void DownloadEstimator::record_received_bytes(uint64_t byte_count, Deadline now) {
  received_bytes_ += byte_count;
  if (now > peak_time_ + kPeakLifetime) peak_rate_ = 0;
  for (const Interval& interval : {busy_interval_, long_interval_}) {
    if (received_bytes_ <= interval.excluded_bytes || now <= interval.start_time) continue;
    const auto rate = static_cast<uint64_t>((received_bytes_ - interval.excluded_bytes) / to_seconds(now - interval.start_time));
    if (rate <= peak_rate_) continue;
    peak_rate_ = rate;
    peak_time_ = now;
  }
}

void DownloadEstimator::finish_store_transfer(const Transfer& transfer, uint64_t received_bytes, Deadline now) {
  outstanding_bytes_ -= transfer.size;
  record_received_bytes(received_bytes, now);
  if (received_bytes < kMinSampleSize || now <= transfer.start_time) return;
  store_sample_time_ = now;
  const auto rate = static_cast<uint64_t>((received_bytes - kBurstSize) / to_seconds(now - transfer.start_time));
  if (rate <= peak_rate_) return;
  peak_rate_ = rate;
  peak_time_ = now;
}

DownloadEstimator::Verdict DownloadEstimator::finish_peer_transfer(const Transfer& transfer, uint64_t received_bytes,
                                                                   const std::string& source, uint64_t backlog_bytes,
                                                                   uint64_t source_rate, Deadline now) {
  outstanding_bytes_ -= transfer.size;
  if (received_bytes == 0) return {};
  record_received_bytes(received_bytes, now);
  record_latency(now - transfer.start_time, now);
  // The latency of a link that is not full says nothing about its rate.
  if (peak_rate_ == 0 || transfer.outstanding_bytes < kMinWindowSize / 4) return {};
  if (sources_.size() >= kMaxSourceCount) sources_.clear();
  SourceStatistics& statistics = sources_[source];
  if (transfer.start_time > statistics.last_time + kEvaluationTime) statistics = {transfer.start_time};
  statistics.last_time = now;
  statistics.observed_seconds += to_seconds(now - transfer.start_time);
  statistics.expected_seconds +=
      static_cast<double>(std::max(transfer.outstanding_bytes, outstanding_bytes_ + transfer.size)) / peak_rate_;
  if (now < statistics.start_time + kEvaluationTime || statistics.observed_seconds < to_seconds(kEvaluationTime)) return {};
  const Verdict verdict = evaluate_source(statistics, backlog_bytes, source_rate, now);
  statistics = {now, now};
  return verdict;
}

DownloadEstimator::Verdict DownloadEstimator::evaluate_source(const SourceStatistics& statistics,
                                                              uint64_t backlog_bytes, uint64_t source_rate,
                                                              Deadline now) {
  if (statistics.observed_seconds > kMaxSlowdown * statistics.expected_seconds) {
    const Verdict verdict{.missed_rate = peak_rate_};
    peak_rate_ = std::max<uint64_t>(1, peak_rate_ * kPeakDecay);
    return verdict;
  }
  if (backlog_bytes < kMinSampleSize) return {};
  if (!store_sample_time_ || now > *store_sample_time_ + kStoreSampleLifetime) {
    store_sample_time_ = now;
    return {.needs_store_sample = true};
  }
  return {.is_download_slow = now > *store_sample_time_ + kEvaluationTime && peak_rate_ < source_rate / 3};
}

void DownloadEstimator::record_latency(SteadyClock::duration latency, Deadline now) {
  if (latency < min_latency_ || now > min_latency_time_ + kLatencyLifetime) {
    min_latency_ = latency;
    min_latency_time_ = now;
  }
  max_latency_ = std::max(latency, get_max_latency(now).value_or(latency));
  last_latency_time_ = now;
}

std::optional<SteadyClock::duration> DownloadEstimator::get_max_latency(Deadline now) const {
  if (!last_latency_time_ || now > *last_latency_time_ + kLatencyLifetime) return std::nullopt;
  const double decay = std::exp2(-to_seconds(now - *last_latency_time_) / to_seconds(kLatencyHalfLife));
  return std::chrono::duration_cast<SteadyClock::duration>(max_latency_ * decay);
}

uint64_t DownloadEstimator::get_window_size() const {
  const auto size = static_cast<uint64_t>(peak_rate_ * to_seconds(kTargetQueueDelay + min_latency_));
  return std::clamp(size, kMinWindowSize, kMaxWindowSize);
}

}  // namespace sparsefs::cache
