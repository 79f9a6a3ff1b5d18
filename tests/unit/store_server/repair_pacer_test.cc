#include "store_server/repair_pacer.h"

#include <gtest/gtest.h>

namespace sparsefs::store_server {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

constexpr uint64_t kChunkSize = 4 * kMiB;

class RepairPacerTest : public testing::Test {
 protected:
  // Runs batches of whole chunks over a link with 10 ms of latency. Returns the rate of the last ones.
  double measure_rate(double bandwidth, uint64_t configured_rate = kGiB) {
    double rate = 0;
    for (int count = 0; count < 50; ++count) {
      const uint64_t size = (pacer.compute_batch_size(configured_rate) + kChunkSize - 1) / kChunkSize * kChunkSize;
      const SteadyClock::time_point start = now;
      now += std::chrono::round<SteadyClock::duration>(10ms + Seconds(size / bandwidth));
      pacer.record_batch(size, start, now, configured_rate);
      now = std::max(now, pacer.get_next_start_time());
      rate = size / Seconds(now - start).count();
    }
    return rate;
  }

  RepairPacer pacer;
  SteadyClock::time_point now;
};

TEST_F(RepairPacerTest, RateIsASixthOfTheBandwidthAsThatChanges) {
  for (const double bits_per_second : {200e6, 25e9, 1e9, 10e9, 100e6}) {
    EXPECT_NEAR(measure_rate(bits_per_second / 8) / (bits_per_second / 8), 0.155, 0.015) << bits_per_second;
  }
}

TEST_F(RepairPacerTest, RateStaysWithinItsBounds) {
  EXPECT_LE(pacer.compute_batch_size(kGiB), kChunkSize);
  EXPECT_NEAR(measure_rate(2 * kMiB), kMiB, kKiB);
  EXPECT_NEAR(measure_rate(kGiB, 32 * kMiB), 32 * kMiB, kKiB);
  EXPECT_NEAR(measure_rate(kGiB, 64 * kKiB), 64 * kKiB, kKiB);
  EXPECT_GT(measure_rate(kGiB, 0), 0.8 * kGiB);
}

TEST_F(RepairPacerTest, IdleTimeEarnsNoBurst) {
  measure_rate(kGiB, 32 * kMiB);
  now += 1h;
  pacer.record_batch(8 * kMiB, now, now + 8ms, 32 * kMiB);
  EXPECT_EQ(pacer.get_next_start_time(), now + 250ms);
}

TEST_F(RepairPacerTest, SmallBatchesDoNotLowerTheRate) {
  measure_rate(kGiB);
  const uint64_t rate = pacer.compute_rate(kGiB);
  pacer.record_batch(64 * kKiB, now, now + 20ms, kGiB);
  EXPECT_EQ(pacer.compute_rate(kGiB), rate);
}

}  // namespace
}  // namespace sparsefs::store_server
