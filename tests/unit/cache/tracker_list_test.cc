#include "cache/peer/tracker_list.h"

#include "cache/cache_test_helpers.h"
#include "support/manual_clock.h"

namespace sparsefs::cache {
namespace {

using namespace std::chrono_literals;

TEST(TrackerListTest, FullListIsRefreshedSoonOnlyAfterAChangeOrAReport) {
  ManualClock clock;
  std::atomic<int> list_count = 0;
  const auto list_hosts = [&](const CallContext&) -> Result<std::vector<std::string>> {
    const int port = ++list_count;
    std::vector<std::string> addresses(kMaxTrackerCount);
    for (size_t index = 0; index < addresses.size(); ++index) addresses[index] = std::format("host-{}:{}", index, port);
    return addresses;
  };
  {
    TrackerList trackers(list_hosts, clock);
    for (int count = 0; count < 5; ++count, clock.advance(10s)) trackers.get_trackers({});
  }
  ASSERT_EQ(list_count, 1);

  TrackerList trackers(list_hosts, clock);
  trackers.get_trackers({});
  trackers.report_outdated();
  for (const char* port : {":3", ":4"}) {
    clock.advance(5s);
    wait_until([&] { return trackers.get_trackers({}).front().ends_with(port); });
  }
}

}  // namespace
}  // namespace sparsefs::cache
