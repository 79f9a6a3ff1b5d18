#include "store_server/repair_pacer.h"

#include <gtest/gtest.h>

#include "support/manual_clock.h"

namespace sparsefs::store_server {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kConfiguredRate = 32 * kMiB;

void record_transfers(RepairPacer& pacer, uint64_t size, Duration duration) {
  for (int count = 0; count < 100; ++count) pacer.record_transfer(size, duration);
}

TEST(RepairPacer, RateFollowsTheThroughputBetweenItsBounds) {
  const ManualClock clock;
  RepairPacer pacer(clock);
  EXPECT_EQ(pacer.compute_rate(kConfiguredRate), kConfiguredRate);
  record_transfers(pacer, 4 * kMiB, 100ms);
  EXPECT_NEAR(pacer.compute_rate(kConfiguredRate), 8 * kMiB, kKiB);
  record_transfers(pacer, 4 * kMiB, 20s);
  EXPECT_EQ(pacer.compute_rate(kConfiguredRate), 2 * kMiB);
  EXPECT_EQ(pacer.compute_rate(kMiB), kMiB);
  EXPECT_EQ(pacer.compute_rate(0), 0);
  record_transfers(pacer, 4 * kMiB, 2ms);
  EXPECT_EQ(pacer.compute_rate(kConfiguredRate), kConfiguredRate);
}

TEST(RepairPacer, TransfersAreSpacedAndIdleTimeEarnsNoBurst) {
  ManualClock clock;
  RepairPacer pacer(clock);
  EXPECT_EQ(pacer.reserve_transfer(8 * kMiB, kConfiguredRate), clock.now() + 250ms);
  EXPECT_EQ(pacer.reserve_transfer(8 * kMiB, kConfiguredRate), clock.now() + 500ms);
  clock.advance(1h);
  EXPECT_EQ(pacer.reserve_transfer(8 * kMiB, kConfiguredRate), clock.now() + 250ms);
}

TEST(RepairPacer, SmallTransfersDoNotLowerTheRate) {
  const ManualClock clock;
  RepairPacer pacer(clock);
  record_transfers(pacer, 64 * kKiB, 20ms);
  EXPECT_EQ(pacer.compute_rate(kConfiguredRate), kConfiguredRate);
}

}  // namespace
}  // namespace sparsefs::store_server
