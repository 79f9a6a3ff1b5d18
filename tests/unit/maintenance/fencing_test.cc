#include "maintenance/collection/fencing.h"

#include <gtest/gtest.h>

namespace sparsefs::maintenance {
namespace {

using namespace std::chrono_literals;

class Fencing : public testing::Test {
 protected:
  // Advances the clock by `step`, `count` times. Returns the sessions that the last observation reported.
  std::set<std::string> observe_hosts(int count, Duration step, bool does_etcd_accept_writes = true) {
    std::set<std::string> session_ids;
    for (; count > 0; --count) {
      if (does_etcd_accept_writes) ++heartbeats_["own"];
      session_ids = detector_.find_expired_ids(heartbeats_, now_ += step);
    }
    return session_ids;
  }

  ExpiryDetector detector_{HostFencer::make_detector_options(60s)};
  SteadyClock::time_point now_{100h};
  ExpiryDetector::Heartbeats heartbeats_{{"own", 0}, {"silent", 0}};
  const std::set<std::string> silent_only_{"silent"};
};

TEST_F(Fencing, ReportsAHostOnlyAfterTheWholeTimeoutWasObserved) {
  EXPECT_TRUE(observe_hosts(12, 5s).empty());
  EXPECT_EQ(observe_hosts(1, 5s), silent_only_);
}

TEST_F(Fencing, OneHeartbeatRestartsTheTimeout) {
  observe_hosts(12, 5s);
  ++heartbeats_["silent"];
  EXPECT_TRUE(observe_hosts(12, 5s).empty());
  EXPECT_EQ(observe_hosts(1, 5s), silent_only_);
}

TEST_F(Fencing, APauseOfTheObserverCountsForOneGap) {
  observe_hosts(1, 5s);
  EXPECT_TRUE(observe_hosts(5, 1h).empty());
  EXPECT_EQ(observe_hosts(1, 1h), silent_only_);
}

TEST_F(Fencing, TimeWithoutAnyWriteToEtcdDoesNotCount) {
  observe_hosts(2, 5s);
  EXPECT_TRUE(observe_hosts(1000, 5s, false).empty());
  EXPECT_TRUE(observe_hosts(1, 5s).empty());
}

}  // namespace
}  // namespace sparsefs::maintenance
