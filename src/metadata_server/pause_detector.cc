#include "metadata_server/pause_detector.h"

#include <algorithm>
#include <ranges>

namespace sparsefs::metadata_server {

bool PauseDetector::add_sample(Sample sample) {
  samples_.pop_front();
  samples_.push_back(sample);
  const auto count_slow_leader_samples = [](const auto& samples) {
    return std::ranges::count_if(samples, &Sample::is_leader_slow);
  };
  return count_slow_leader_samples(samples_) >=
             kMinSlowRatio * std::ranges::count_if(samples_, &Sample::is_follower_slow) &&
         std::ranges::all_of(samples_ | std::views::chunk(kSamplesPerPeriod),
                             [&](const auto& period) { return count_slow_leader_samples(period) >= kMinSlowCount; });
}

bool PauseDetector::has_slow_leader_sample() const { return std::ranges::any_of(samples_, &Sample::is_leader_slow); }

}  // namespace sparsefs::metadata_server
