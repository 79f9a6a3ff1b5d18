#include "cache/peer/upload_policy.h"

#include <algorithm>

namespace sparsefs::cache {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRateInterval = 500ms;
// A reduction that follows the last within kMaxReductionTime lasts four times as long.
constexpr Duration kMinReductionTime = 3s;
constexpr Duration kMaxReductionTime = 48s;
constexpr double kMinRateRatio = 0.7;
// The share of a slow host leaves part of its uplink free, because its chunks come in bursts.
constexpr double kSlowUplinkLoad = 0.6;
// It differs from 0, so that trackers can still use the host as a last resort.
constexpr uint8_t kMinShare = 1;

}  // namespace

uint8_t UploadPolicy::get_share() {
  if (has_puts_()) return 0;
  MutexLock lock(mutex_);
  return clock_.now() < reduction_end_time_ ? reduced_share_ : kFullShare;
}

std::optional<Deadline> UploadPolicy::reserve_upload(uint64_t byte_count, Deadline deadline) {
  MutexLock lock(mutex_);
  const Deadline now = clock_.now();
  if (next_start_time_ > std::max(now, deadline)) return std::nullopt;
  const Deadline start_time = std::max(now, next_start_time_);
  if (max_bytes_per_second_ != 0) {
    next_start_time_ = start_time + std::chrono::nanoseconds(byte_count * std::nano::den / max_bytes_per_second_);
  }
  forget_old_uploads(now);
  if (recent_uploads_.empty() || recent_uploads_.back().time + 1ms <= now) recent_uploads_.push_back({now});
  recent_uploads_.back().byte_count += byte_count;
  return start_time;
}

void UploadPolicy::record_missed_rate(uint64_t expected_rate) {
  MutexLock lock(mutex_);
  const Deadline now = clock_.now();
  forget_old_uploads(now);
  uint64_t byte_count = 0;
  for (const Upload& upload : recent_uploads_) byte_count += upload.byte_count;
  const double ratio = byte_count / std::chrono::duration<double>(kRateInterval).count() / expected_rate;
  if (ratio >= kMinRateRatio) return;
  reduce_share(std::max(kMinShare, static_cast<uint8_t>(ratio * kSlowUplinkLoad * kFullShare)), now);
}

void UploadPolicy::record_slow_download() {
  MutexLock lock(mutex_);
  reduce_share(kMinShare, clock_.now());
}

void UploadPolicy::reduce_share(uint8_t share, Deadline now) {
  if (now < reduction_end_time_) {
    reduced_share_ = std::min(reduced_share_, share);
    return;
  }
  const bool is_repeated = now < reduction_end_time_ + kMaxReductionTime;
  reduction_time_ = std::clamp(is_repeated ? 4 * reduction_time_ : 0s, kMinReductionTime, kMaxReductionTime);
  reduction_end_time_ = now + reduction_time_;
  reduced_share_ = share;
}

void UploadPolicy::forget_old_uploads(Deadline now) {
  while (!recent_uploads_.empty() && recent_uploads_.front().time + kRateInterval < now) recent_uploads_.pop_front();
}

}  // namespace sparsefs::cache
