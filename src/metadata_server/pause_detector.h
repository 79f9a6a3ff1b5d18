#pragma once

#include <cstddef>
#include <deque>

namespace sparsefs::metadata_server {

// Tells a leader that keeps pausing from one that is slow for a few seconds, as in a burst, and from a fault of this
// machine's link, which delays the replies of the other followers too. Not thread-safe.
class PauseDetector {
 public:
  struct Sample {
    bool is_leader_slow = false;
    bool is_follower_slow = false;
  };

  // Takes the samples of one leader, at equal intervals. Returns whether the leader was slow kMinSlowCount times in
  // each of the last kPeriodCount periods, and kMinSlowRatio times as often as the other followers.
  bool add_sample(Sample sample);
  bool has_slow_leader_sample() const;

  static constexpr size_t kPeriodCount = 4;
  static constexpr size_t kSamplesPerPeriod = 8;
  static constexpr ptrdiff_t kMinSlowCount = 2;
  static constexpr ptrdiff_t kMinSlowRatio = 4;

 private:
  std::deque<Sample> samples_ = std::deque<Sample>(kPeriodCount * kSamplesPerPeriod);
};

}  // namespace sparsefs::metadata_server
