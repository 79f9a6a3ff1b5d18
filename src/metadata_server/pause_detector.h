#pragma once

#include <cstddef>
#include <deque>

namespace sparsefs::metadata_server {

// Tells a leader that keeps pausing from one that is slow for a few seconds, as in a burst. Not thread-safe.
class PauseDetector {
 public:
  // Takes the samples of one leader, at equal intervals. Returns whether each of the last kPeriodCount periods has had
  // kMinSlowCount slow ones.
  bool add_sample(bool is_slow);

  static constexpr size_t kPeriodCount = 4;
  static constexpr size_t kSamplesPerPeriod = 8;
  static constexpr ptrdiff_t kMinSlowCount = 2;

 private:
  std::deque<bool> samples_ = std::deque<bool>(kPeriodCount * kSamplesPerPeriod);
};

}  // namespace sparsefs::metadata_server
