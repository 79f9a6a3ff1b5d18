#include "cache/peer/sharing_detector.h"

#include <gtest/gtest.h>

namespace sparsefs::cache {
namespace {

format::ChunkKey make_key(format::UploadId upload_id, bool is_sampled) {
  format::ChunkKey key{upload_id};
  key.id.bytes.back() = is_sampled ? 0 : 1;
  return key;
}

// Upload 1 has reached the limit of misses.
class SharingDetectorTest : public testing::Test {
 protected:
  SharingDetectorTest() {
    for (uint32_t count = 0; count < SharingDetector::kMaxMissCount; ++count) {
      detector.record_lookup(make_key(1, false), false);
    }
  }

  SharingDetector detector{7};
};

TEST_F(SharingDetectorTest, SamplesOnlyTheUploadThatMissedUntilAHit) {
  EXPECT_FALSE(detector.should_look_up(make_key(1, false)));
  EXPECT_TRUE(detector.should_look_up(make_key(1, true)));
  EXPECT_TRUE(detector.should_look_up(make_key(2, false)));
  detector.record_lookup(make_key(1, true), true);
  EXPECT_TRUE(detector.should_look_up(make_key(1, false)));
  EXPECT_TRUE(detector.is_shared());
}

TEST_F(SharingDetectorTest, ServingBlocksEndsTheSampling) {
  detector.update_served_count(7);
  EXPECT_FALSE(detector.is_shared());
  detector.update_served_count(8);
  EXPECT_TRUE(detector.is_shared());
  EXPECT_TRUE(detector.should_look_up(make_key(1, false)));
}

}  // namespace
}  // namespace sparsefs::cache
