#include "store_server/deletion_monitor.h"

#include <gtest/gtest.h>

namespace sparsefs::store_server {
namespace {

using namespace std::chrono_literals;

TEST(DeletionMonitor, LoadIsThePutRateOverTheDeletionRateOfOneWindow) {
  const SteadyClock::time_point start{100h};
  DeletionMonitor monitor(start);
  for (int put = 0; put < 6000; ++put) monitor.record_put();
  EXPECT_FALSE(monitor.record_batch(500, start, start + 100s));
  EXPECT_FALSE(monitor.record_batch(1, start + 100s, start + 600s));
  EXPECT_DOUBLE_EQ(monitor.record_batch(500, start + 500s, start + 600s).value_or(0), 2);

  for (int put = 0; put < 600; ++put) monitor.record_put();
  EXPECT_DOUBLE_EQ(monitor.record_batch(1000, start + 1190s, start + 1200s).value_or(0), 0.01);
}

}  // namespace
}  // namespace sparsefs::store_server
