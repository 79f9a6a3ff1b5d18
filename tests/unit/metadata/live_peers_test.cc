#include "metadata/session/live_peers.h"

#include "etcd/etcd_gateway.h"
#include "metadata/keys.h"
#include "support/etcd_fixture.h"

namespace sparsefs::metadata {
namespace {

using namespace std::chrono_literals;
using Addresses = std::vector<std::string>;

class LivePeersTest : public MetadataTest {
 protected:
  void register_host(const std::string& address, Duration age, uint64_t format_version = 5) {
    const etcd::Json record = {{"name", "host"},
                               {"peer_address", address},
                               {"format_version", format_version},
                               {"time", (get_wall_time() - age).time_since_epoch().count()}};
    const etcd::Put put{keys::format_host(generate_process_id(start_time += 1ms)), record.dump()};
    unwrap(etcd.execute({.on_success = {put}}, context));
  }

  Timestamp start_time{0x10000ms};
};

TEST_F(LivePeersTest, ListsTheOldestHostsThatCanTrack) {
  for (int index = 0; index < 5; ++index) register_host(std::format("dead:{}", index), 1min);
  register_host("", 0s);
  register_host("old-release:1", 0s, 4);
  for (const char* address : {"a:1", "a:1", "b:1", "c:1"}) register_host(address, 0s);
  EXPECT_EQ(unwrap(list_live_peers(etcd, 2, context)), (Addresses{"a:1", "b:1"}));
  EXPECT_EQ(unwrap(list_live_peers(etcd, 9, context)), (Addresses{"a:1", "b:1", "c:1"}));
}

TEST_F(LivePeersTest, SkipsTheRestOfADeadFleet) {
  for (int index = 0; index < 20; ++index) register_host(std::format("dead:{}", index), 1min);
  register_host("survivor:1", 0s);
  start_time += 5min;
  for (const char* address : {"a:1", "b:1"}) register_host(address, 0s);
  EXPECT_EQ(unwrap(list_live_peers(etcd, 2, context)), (Addresses{"a:1", "b:1"}));
  EXPECT_EQ(unwrap(list_live_peers(etcd, 3, context)), (Addresses{"survivor:1", "a:1", "b:1"}));
}

TEST_F(LivePeersTest, OneClockThatIsAheadHidesNoHost) {
  register_host("a:1", 0s);
  register_host("ahead:1", -1h);
  EXPECT_EQ(unwrap(list_live_peers(etcd, 2, context)), (Addresses{"a:1", "ahead:1"}));
}

TEST_F(LivePeersTest, LocalClockThatIsAheadHidesNoHost) {
  for (const char* address : {"a:1", "b:1"}) register_host(address, 1h);
  EXPECT_EQ(unwrap(list_live_peers(etcd, 2, context)), (Addresses{"a:1", "b:1"}));
}

}  // namespace
}  // namespace sparsefs::metadata
