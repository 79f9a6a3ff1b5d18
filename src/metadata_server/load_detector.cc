#include "metadata_server/load_detector.h"

#include <charconv>

namespace sparsefs::metadata_server {

bool LoadDetector::needs_sample(SteadyClock::time_point now) const {
  return now < sampling_end_time_ && (!last_sample_ || now - last_sample_->time >= kMinSampleInterval);
}

void LoadDetector::add_sample(std::string_view metrics, SteadyClock::time_point now) {
  constexpr std::string_view kLineStart = "\nprocess_cpu_seconds_total ";
  const size_t start = metrics.find(kLineStart);
  if (start == std::string_view::npos) return;
  metrics.remove_prefix(start + kLineStart.size());
  Sample sample{.time = now};
  if (std::from_chars(metrics.begin(), metrics.end(), sample.cpu_seconds).ec != std::errc()) return;
  if (last_sample_ && sample.cpu_seconds - last_sample_->cpu_seconds >=
                          kMinLoadedCoreCount * std::chrono::duration<double>(now - last_sample_->time).count()) {
    load_end_time_ = now + kRetention;
  }
  last_sample_ = sample;
}

}  // namespace sparsefs::metadata_server
