#include "store_server/heartbeat_state.h"

#include <algorithm>

namespace sparsefs::store_server {
namespace {

constexpr Duration kSampleLifetime = std::chrono::seconds(2);
constexpr size_t kMaxSampleCount = 1024;

}  // namespace

TransferMeter::Transfer::Transfer(std::shared_ptr<TransferMeter> meter) : meter_(std::move(meter)) {
  const MutexLock lock(meter_->mutex_);
  start_ = meter_->running_starts_.insert(meter_->running_starts_.end(), meter_->clock_.now());
}

TransferMeter::Transfer::~Transfer() {
  const MutexLock lock(meter_->mutex_);
  const SteadyClock::time_point now = meter_->clock_.now();
  meter_->samples_.push_back({now, now - *start_, size_});
  if (meter_->samples_.size() > kMaxSampleCount) meter_->samples_.pop_front();
  meter_->running_starts_.erase(start_);
}

store::HeartbeatReply TransferMeter::summarize_transfers() const {
  const MutexLock lock(mutex_);
  const SteadyClock::time_point now = clock_.now();
  std::vector<SteadyClock::duration> latencies;
  latencies.reserve(running_starts_.size() + samples_.size());
  for (const SteadyClock::time_point start : running_starts_) latencies.push_back(now - start);
  SteadyClock::duration period = kSampleLifetime;
  if (samples_.size() == kMaxSampleCount) {
    period = std::clamp<SteadyClock::duration>(now - samples_.front().end, Duration(1), period);
  }
  uint64_t size = 0;
  for (const Sample& sample : samples_) {
    if (now - sample.end > period) continue;
    latencies.push_back(sample.latency);
    size += sample.size;
  }
  if (latencies.empty()) return {};
  const auto median = latencies.begin() + latencies.size() / 2;
  std::ranges::nth_element(latencies, median);
  return {static_cast<uint32_t>(std::chrono::duration_cast<Duration>(*median).count()),
          static_cast<uint64_t>(size / std::chrono::duration<double>(period).count())};
}

void DownListRelay::set_list(const store::DownList& list) {
  const MutexLock lock(mutex_);
  text_ = list.serialize();
  expiry_ = clock_.now() + store::DownList::kLifetime;
}

std::optional<std::string> DownListRelay::get_header_value() const {
  const MutexLock lock(mutex_);
  return clock_.now() < expiry_ ? std::optional(text_) : std::nullopt;
}

}  // namespace sparsefs::store_server
