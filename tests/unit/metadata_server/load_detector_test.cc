#include "metadata_server/load_detector.h"

#include <gtest/gtest.h>

#include <format>

namespace sparsefs::metadata_server {
namespace {

using namespace std::chrono_literals;

constexpr SteadyClock::time_point kStartTime(24h);

std::string format_metrics(double cpu_seconds) {
  return std::format("# TYPE process_cpu_seconds_total counter\nprocess_cpu_seconds_total {}\nother 1\n", cpu_seconds);
}

TEST(LoadDetector, SamplesOnlyAfterASlowReply) {
  LoadDetector detector;
  EXPECT_FALSE(detector.needs_sample(kStartTime));
  detector.record_slow_reply(kStartTime);
  EXPECT_TRUE(detector.needs_sample(kStartTime));
  EXPECT_FALSE(detector.needs_sample(kStartTime + LoadDetector::kRetention));
}

TEST(LoadDetector, LoadFollowsTheCpuTimeAndOutlastsAnElection) {
  LoadDetector detector;
  detector.add_sample(format_metrics(100), kStartTime);
  detector.add_sample(format_metrics(100.1), kStartTime + 1s);
  EXPECT_FALSE(detector.is_loaded(kStartTime + 1s));
  detector.add_sample(format_metrics(104.1), kStartTime + 2s);
  detector.record_leader_change();
  detector.add_sample(format_metrics(1e6), kStartTime + 3s);
  EXPECT_TRUE(detector.is_loaded(kStartTime + 3s));
  EXPECT_FALSE(detector.is_loaded(kStartTime + 2s + LoadDetector::kRetention));
}

}  // namespace
}  // namespace sparsefs::metadata_server
