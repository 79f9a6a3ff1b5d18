// Failed and hung disks, and what the node, the redundancy scan and repair make of them.

#include "store_server/cluster_fixture.h"
#include "store_server/probe_file.h"
#include "support/manual_clock.h"

namespace sparsefs::store_server {
namespace {

using namespace std::chrono_literals;

TEST(DiskHealth, FailsPermanentlyOnlyAfterRepeatedErrors) {
  ManualClock clock;
  DiskHealth health(clock, 30s);
  for (int index = 0; index < 10; ++index) {
    health.record_error({ErrorCode::kNoSpace, "full"});
    health.record_error({ErrorCode::kIo, "rare"});
    clock.advance(DiskHealth::kErrorWindow * 2 / 3);
  }
  EXPECT_TRUE(health.check_usable());
  for (size_t index = 0; index < DiskHealth::kMaxErrorCount; ++index) health.record_error({ErrorCode::kIo, "frequent"});
  clock.advance(24h);
  EXPECT_ERROR(health.check_usable(), kIo);
}

TEST(DiskHealth, IsHungWhileTheOldestOperationExceedsTheTimeout) {
  ManualClock clock;
  DiskHealth health(clock, 30s);
  DiskHealth::Operation first = health.begin_operation();
  clock.advance(29s);
  const DiskHealth::Operation second = health.begin_read();
  EXPECT_TRUE(health.check_usable());
  clock.advance(1s);
  EXPECT_ERROR(health.check_usable(), kIo);
  EXPECT_FALSE(health.has_hung_read());
  first.reset();
  EXPECT_TRUE(health.check_usable());
  clock.advance(29s);
  EXPECT_TRUE(health.has_hung_read() && health.is_hung());
}

TEST(ProbeFile, WriteErrorsFailTheDiskUnlessItIsOnlyFull) {
  DiskHealth health(get_system_clock(), 1h);
  EXPECT_TRUE(ProbeFile("/dev/full", health).probe_disk());
  EXPECT_ERROR(ProbeFile("/dev/zero", health).probe_disk(), kIo);
  EXPECT_TRUE(health.has_failed());
}

using HungDiskTest = StoreClusterTest;

TEST_F(HungDiskTest, NodeRefusesPutsAndIsRebuiltElsewhereUntilItsDiskResponds) {
  add_node({.disk_timeout = 1s});
  start_cluster(3, {1, 2});
  put_settled_chunks(12);
  set_faults(0, {.stall_puts = true});
  wait_until([&] { return get_node_status(0).is_disk_hung; });
  EXPECT_FALSE(get_node_status(0).accepts_puts);
  EXPECT_FALSE(try_redundancy_scan({1, 2}));
  put_chunks(12);
  EXPECT_GT(repair_until_settled(), 0);
  EXPECT_EQ(count_injected_faults("stall"), 0);
  EXPECT_EQ(unwrap(store->sweep({1, {1}}, context)).skipped_nodes, std::vector<std::string>{"store-0"});
  EXPECT_EQ(count_fully_redundant_chunks(), chunks.size());
  set_faults(0, {});
  wait_until([&] { return get_node_status(0).accepts_puts && try_redundancy_scan({1, 2}); });
}

TEST_F(HungDiskTest, RedundancyScanFailsBeforeTheNodeReachesItsTimeout) {
  start_cluster(3, {1, 2});
  set_faults(1, {.stall_puts = true});
  store::PlacementCache placement(etcd, unwrap(store::read_placement_map(etcd, context)), 1h);
  store::NodeClient client(*server.http, placement);
  wait_until([&] {
    EXPECT_ERROR(store::run_redundancy_scan(client, etcd, {1, 2}, make_context(1s)), kUnavailable);
    return count_injected_faults("stall") > 0;
  });
}

}  // namespace
}  // namespace sparsefs::store_server
