#include "fuse/write_sequence.h"

#include <gtest/gtest.h>

namespace sparsefs::fuse {
namespace {

class WriteSequenceTest : public testing::Test {
 protected:
  void record_writes(uint64_t count) {
    for (uint64_t index = 0; index < count; ++index) {
      now_ += WriteSequence::kMaxInterval / 2;
      sequence_.record_write(now_, /*is_only_request=*/true);
    }
  }

  void expect_restart() {
    EXPECT_FALSE(sequence_.is_active(now_));
    record_writes(WriteSequence::kMinLength - 1);
    EXPECT_FALSE(sequence_.is_active(now_));
    record_writes(1);
    EXPECT_TRUE(sequence_.is_active(now_));
  }

  void SetUp() override { expect_restart(); }

  WriteSequence sequence_;
  SteadyClock::time_point now_;
};

TEST_F(WriteSequenceTest, EndsWhenAWriteBlocks) {
  now_ += WriteSequence::kMaxInterval;
  expect_restart();
}

TEST_F(WriteSequenceTest, EndsAtAConcurrentRequest) {
  sequence_.record_write(now_, /*is_only_request=*/false);
  expect_restart();
}

TEST_F(WriteSequenceTest, EndsAtAnotherKindOfRequest) {
  sequence_.record_other_request();
  expect_restart();
}

}  // namespace
}  // namespace sparsefs::fuse
