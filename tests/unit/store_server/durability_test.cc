// What an acknowledged put survives, and how missing redundancy is found and restored.

#include <future>

#include "store/cluster/chunk_put.h"
#include "store/cluster/redundancy_scan.h"
#include "store/cluster/repair_coordinator.h"
#include "store/store_metrics.h"
#include "store_server/cluster_fixture.h"
#include "store_server/data_directory.h"
#include "support/manual_clock.h"

namespace sparsefs::store_server {
namespace {

using namespace std::chrono_literals;

class DurabilityTest : public StoreClusterTest {
 protected:
  store::RedundancyScanReport run_redundancy_scan() { return unwrap(try_redundancy_scan({4, 2})); }

  uint64_t count_configured_fragments(store::ErasureScheme scheme) {
    uint64_t count = 0;
    for (const auto& [chunk, blocks] : chunks) count += store::ChunkLayout{chunk, scheme}.count_fragments();
    return count;
  }
};

TEST_F(DurabilityTest, SlowNodeIsWaitedFor) {
  start_cluster(6, {4, 2});
  set_faults(0, {.latency_ms = 700});
  put_chunks(24);
  replace_disk(1);
  replace_disk(2);
  set_faults(0, {});
  expect_readable(*open_store({4, 2}));
}

TEST_F(DurabilityTest, PutWaitsForANodeThatAnswersPingsRatherThanDropACopy) {
  start_cluster(3, {1, 2});
  set_faults(0, {.stall_puts = true});
  EXPECT_ERROR(store->put(1, store::make_random_chunk(10, 1), make_context(3s)), kUnavailable);
}

TEST_F(DurabilityTest, FewerNodesMeanFewerDataFragmentsUntilRepairConvertsThem) {
  start_cluster(6, {4, 2});
  for (size_t node = 0; node < 3; ++node) {
    stop_node(node);
    put_chunks(6);
    // Chunks from before the stop of this node have lost a fragment, so only the new ones survive two more losses.
    const auto all_chunks = std::exchange(chunks, {chunks.end() - 6, chunks.end()});
    EXPECT_EQ(count_fully_redundant_chunks(), 6);
    stop_node(4);
    stop_node(5);
    expect_readable(*open_store({4, 2}));
    start_node(4);
    start_node(5);
    store = open_store({4, 2});
    chunks = all_chunks;
  }
  for (size_t node = 0; node < 3; ++node) start_node(node);
  std::jthread reader([&, client = open_store({4, 2})](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) expect_readable(*client);
  });
  wait_until([&] { return repair_until_settled() == 0 && count_fragments() == count_configured_fragments({4, 2}); });
  reader = {};
  EXPECT_EQ(count_fully_redundant_chunks(), chunks.size());
}

TEST_F(DurabilityTest, SweepDeletesEverySchemeOfAChunk) {
  start_cluster(6, {4, 2});
  put_chunks(6);
  const auto narrow_store = open_store({2, 2});
  for (const auto& [chunk, blocks] : chunks) unwrap(narrow_store->put(1, blocks, context));
  chunks.erase(chunks.begin() + 1, chunks.end());
  unwrap(store->sweep({1, {}, {chunks[0].first.key}}, context));
  EXPECT_EQ(count_fragments(), 6 + 4);
}

TEST_F(DurabilityTest, ReaderAndRepairFallBackOnTheIntactScheme) {
  start_cluster(6, {4, 2});
  put_settled_chunks(1);
  for (size_t node = 0; node < 6; ++node) damage_data_files(node, 10);
  unwrap(open_store({1, 1})->put(1, chunks[0].second, context));
  expect_readable(*store);
  repair_until_settled();
  EXPECT_EQ(count_fragments(), 6);
  EXPECT_TRUE(store->is_stored(chunks[0].first, context));
}

TEST_F(DurabilityTest, FullNodeIsNoReasonToDropACopy) {
  add_node({.capacity = kMiB});
  start_cluster(2, {1, 2});
  EXPECT_ERROR(store->put(1, store::make_random_chunk(2 * kMiB, 1), context), kNoSpace);
}

TEST_F(DurabilityTest, ReturnedNodeGetsItsCopyAtOnce) {
  start_cluster(3, {1, 2});
  stop_node(0);
  put_chunks(3);
  start_node(0);
  put_chunks(6);
  EXPECT_EQ(count_fully_redundant_chunks(), 6);
}

// Makes every acknowledgement too old to be trusted: each reading is 2.1 s after the last.
class SteppingClock final : public Clock {
 public:
  SteadyClock::time_point now() const override { return SteadyClock::time_point(++reading_count_ * 2100ms); }
  bool sleep_for(SteadyClock::duration /*duration*/, const std::stop_token& /*stop_token*/) override { return true; }

 private:
  mutable std::atomic<int> reading_count_ = 0;
};

TEST_F(DurabilityTest, FragmentLostWhileThePutWaitsIsSentAgain) {
  start_cluster(3, {1, 2});
  set_faults(0, {.stall_puts = true});
  store::PlacementCache placement(etcd, unwrap(store::read_placement_map(etcd, context)), 1h);
  store::NodeClient client(*server.http, placement);
  const format::VerifiedBlocks blocks = store::make_random_chunk(8 * format::kBlockSize, 1);
  chunks.emplace_back(store::make_chunk_ref(blocks, 1), blocks);
  auto result = std::async(std::launch::async, [&] {
    const SteppingClock clock;
    store::EncodedChunk encoded{BufferList(blocks.data()), blocks.block_hashes()};
    store::ChunkPut put(client, clock, {chunks[0].first, {1, 2}}, encoded);
    wait_until([&] {
      store::RequestGroup group(client, placement.get_map(), context);
      return put.run_round(group).has_value();
    });
  });
  const store::NodeIndex acknowledging_node = placement.get_map()->find_member("store-1").value();
  wait_until(
      [&] { return count_fragments() == 2 && client.health().get_put_load(acknowledging_node).backlog_seconds == 0; });
  replace_disk(1);
  set_faults(0, {});
  result.get();
  EXPECT_EQ(count_fully_redundant_chunks(), 1);
}

TEST_F(DurabilityTest, UnnoticedDamagePreventsReuseAndAnotherPutHealsIt) {
  start_cluster(6, {4, 2});
  put_settled_chunks(1);
  const auto& [chunk, blocks] = chunks[0];
  EXPECT_TRUE(store->is_stored(chunk, context));
  EXPECT_FALSE(store->is_stored({{chunk.key.upload_id + 1, chunk.key.id}, chunk.length}, context));
  damage_data_files(0, 10);
  EXPECT_FALSE(store->is_stored(chunk, context));
  damage_data_files(1, 10);
  unwrap(store->put(1, blocks, context));
  EXPECT_TRUE(store->is_stored(chunk, context));
  stop_node(2);
  EXPECT_FALSE(store->is_stored(chunk, context));
}

TEST_F(DurabilityTest, RedundancyScanReportsAnEmptyDiskUntilItIsRefilled) {
  start_cluster(6, {4, 2});
  put_settled_chunks(12);
  EXPECT_EQ(run_redundancy_scan().degraded_chunk_count, 0);
  const uint64_t lost_count = get_node_status(0).fragment_count;
  replace_disk(0);
  EXPECT_EQ(run_redundancy_scan().degraded_chunk_count, lost_count);
  repair_until_settled();
  EXPECT_EQ(run_redundancy_scan().degraded_chunk_count, 0);
  for (size_t node = 0; node < 3; ++node) replace_disk(node);
  EXPECT_FALSE(run_redundancy_scan().incomplete_chunks.empty());
}

TEST_F(DurabilityTest, RedundancyScanIsCleanWhilePutsRun) {
  start_cluster(6, {4, 2});
  set_faults(0, {.latency_ms = 30});
  const std::jthread writer([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) put_chunks(4);
  });
  wait_until([&] { return count_fragments() > 0; });
  for (int round = 0; round < 3; ++round) {
    const store::RedundancyScanReport report = run_redundancy_scan();
    EXPECT_EQ(report.degraded_chunk_count + report.incomplete_chunks.size(), 0);
  }
}

TEST_F(DurabilityTest, NodeWithoutItsDirectoryAcknowledgesNothingButServesTheRebuild) {
  start_cluster(2, {1, 0});
  put_settled_chunks(12);
  std::filesystem::remove_all(nodes[0].options.data_directory);
  put_chunks(12);
  EXPECT_FALSE(get_node_status(0).accepts_puts);
  EXPECT_LT(count_fully_redundant_chunks(), chunks.size());
  repair_until_settled();
  replace_disk(0);
  expect_readable(*store);
}

TEST_F(DurabilityTest, FragmentsOfADeletedDataFileAreMissingAfterARestart) {
  start_cluster(3, {1, 2});
  put_settled_chunks(12);
  stop_node(0);
  std::filesystem::remove(nodes[0].options.data_directory / "data.1");
  start_node(0);
  EXPECT_LT(get_node_status(0).fragment_count, chunks.size());
}

TEST_F(DurabilityTest, IdleRepairPassOnlyAsksForEachNodesStatus) {
  start_cluster(6, {4, 2});
  put_settled_chunks(12);
  // A result omits the rebuilds of a worker whose shard was taken over, which this clock prevents.
  const ManualClock stopped_clock;
  store::PlacementCache placement(etcd, unwrap(store::read_placement_map(etcd, context)), 1h);
  store::NodeClient client(*server.http, placement);
  store::RepairCoordinator coordinator(client, etcd, {4, 2}, stopped_clock);
  const auto run_pass = [&] { return unwrap(coordinator.run_pass({0, 0s, 0s}, context)); };
  run_pass();
  const uint64_t initial_count = count_injected_faults("latency");
  set_all_faults({.latency_ms = 0.001});
  EXPECT_EQ(run_pass().scanned_chunk_count, 0);
  set_all_faults({});
  // A status request and, if that is late, a ping.
  EXPECT_LT(count_injected_faults("latency") - initial_count, 6 * 6);
  const uint64_t fragment_count = count_fragments();
  damage_data_files(0, 10);
  const size_t intact_count = count_fully_redundant_chunks();
  EXPECT_LT(intact_count, chunks.size());
  EXPECT_EQ(run_pass().rebuilt_fragment_count, chunks.size() - intact_count);
  EXPECT_EQ(count_fully_redundant_chunks(), chunks.size());
  EXPECT_LE(count_fragments(), fragment_count);  // The pass also deletes the late copies of hedged puts.
}

TEST_F(DurabilityTest, NodeThatDiesDuringAPassIsRebuiltByThatPass) {
  start_cluster(5, {1, 2});
  put_settled_chunks(24);
  replace_disk(0);
  set_faults(0, {.stall_puts = true});
  std::stop_source stop_source;
  auto pass = std::async(std::launch::async, [&] {
    return store->repair({0, 0s, 0s}, {context.deadline, Priority::kMaintenance, stop_source.get_token()});
  });
  wait_until([&] { return count_injected_faults("stall") > 0; });
  const uint64_t initial_count = count_fragments();
  const uint64_t lost_count = get_node_status(1).fragment_count;
  stop_node(1);
  wait_until([&] { return count_fragments() > initial_count - lost_count; });
  stop_source.request_stop();
  EXPECT_FALSE(pass.get()) << "the stalled puts should have kept the pass running";
  set_faults(0, {});
}

TEST(DataDirectory, PathInFilesystemRevealsAMissingMount) {
  const std::string root = "1 0 8:1 / / rw - ext4 /dev/a rw\n";
  const auto mounted = procfs::parse_mounts(root + "2 1 8:2 / /mnt/my\\040disk rw - ext4 /dev/b rw\n");
  EXPECT_EQ(find_path_in_filesystem(mounted, "/mnt/my disk"), "/");
  EXPECT_EQ(find_path_in_filesystem(mounted, "/mnt/my disk/data"), "/data");
  EXPECT_EQ(find_path_in_filesystem(mounted, "/mnt/my disk2/\xff"), "/mnt/my\\040disk2/\\377");
  EXPECT_EQ(find_path_in_filesystem(procfs::parse_mounts(root + "2 1 8:1 /mnt/disk/data /volume rw - ext4 /dev/a rw\n"),
                                    "/volume"),
            "/mnt/disk/data");
  EXPECT_TRUE(is_under_missing_mount("/data", "/mnt/disk/data"));
  EXPECT_TRUE(is_under_missing_mount("/", "/mnt/disk"));
  EXPECT_FALSE(is_under_missing_mount("/data", "/data"));
  EXPECT_FALSE(is_under_missing_mount("/mnt/disk/data", "/data"));
  EXPECT_FALSE(is_under_missing_mount("", "/data"));
}

}  // namespace
}  // namespace sparsefs::store_server
