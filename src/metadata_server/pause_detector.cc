#include "metadata_server/pause_detector.h"

#include <algorithm>
#include <ranges>

namespace sparsefs::metadata_server {

bool PauseDetector::add_sample(bool is_slow) {
  samples_.pop_front();
  samples_.push_back(is_slow);
  return std::ranges::all_of(samples_ | std::views::chunk(kSamplesPerPeriod),
                             [](const auto& period) { return std::ranges::count(period, true) >= kMinSlowCount; });
}

}  // namespace sparsefs::metadata_server
