#include "metadata_server/pause_detector.h"

#include <gtest/gtest.h>

namespace sparsefs::metadata_server {
namespace {

constexpr size_t kWindowSize = PauseDetector::kPeriodCount * PauseDetector::kSamplesPerPeriod;

TEST(PauseDetector, FindsRepeatedPausesWithinOneWindow) {
  PauseDetector detector;
  bool is_pausing = false;
  for (size_t index = 0; index < kWindowSize; ++index) is_pausing = detector.add_sample({index % 3 == 0});
  EXPECT_TRUE(is_pausing);
}

TEST(PauseDetector, IgnoresOneBurstAndRarePauses) {
  PauseDetector detector;
  for (size_t index = 0; index < 3 * kWindowSize; ++index) {
    EXPECT_FALSE(detector.add_sample({index < kWindowSize / 2 || index % PauseDetector::kSamplesPerPeriod == 0}))
        << index;
  }
}

TEST(PauseDetector, IgnoresALinkThatDelaysTheOtherFollowersToo) {
  PauseDetector detector;
  for (size_t index = 0; index < 3 * kWindowSize; ++index) {
    EXPECT_FALSE(detector.add_sample({.is_leader_slow = index % 3 == 0, .is_follower_slow = index % 7 == 0})) << index;
  }
}

TEST(PauseDetector, FindsRepeatedPausesBesideOneSlowReplyOfAFollower) {
  PauseDetector detector;
  bool is_pausing = false;
  for (size_t index = 0; index < kWindowSize; ++index) is_pausing = detector.add_sample({index % 3 == 0, index == 20});
  EXPECT_TRUE(is_pausing);
}

}  // namespace
}  // namespace sparsefs::metadata_server
