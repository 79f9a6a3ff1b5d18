#include "store_server/repair_pacer.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/units.h"

namespace sparsefs::store_server {
namespace {

using namespace std::chrono_literals;

// Returns the time from the start of the first job to that of the fifth. Each has 1 MiB.
SteadyClock::duration time_five_jobs(RepairPacer& pacer, uint64_t bytes_per_second) {
  const SteadyClock::time_point start = SteadyClock::now();
  for (int count = 0; count < 5; ++count) pacer.cancel_job(pacer.start_job(kMiB, bytes_per_second, {}));
  return SteadyClock::now() - start;
}

TEST(RepairPacerTest, JobsKeepTheConfiguredRateAndIdleTimeEarnsNoBurst) {
  RepairPacer pacer;
  EXPECT_GE(time_five_jobs(pacer, 20 * kMiB), 195ms);
  std::this_thread::sleep_for(400ms);
  EXPECT_GE(time_five_jobs(pacer, 20 * kMiB), 195ms);
}

}  // namespace
}  // namespace sparsefs::store_server
