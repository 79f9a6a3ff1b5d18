#include "store/cluster/index_comparison.h"
#include "store/cluster/node_lifecycle.h"
#include "store/cluster/request_group.h"
#include "store/cluster/sweep_filter.h"
#include "store_server/cluster_fixture.h"

namespace sparsefs::store_server {
namespace {

using namespace std::chrono_literals;

using RepairTest = StoreClusterTest;

TEST_F(RepairTest, SweepKeepsMarkedPinnedAndNewerChunks) {
  start_cluster(6, {4, 2});
  for (const format::UploadId upload_id : {1, 2, 3, 4}) put_settled_chunks(6, upload_id);
  const store::SweepResult result =
      unwrap(store->sweep({3, {2}, {chunks[0].first.key, chunks[12].first.key}}, context));
  EXPECT_GT(result.deleted_bytes, 0);
  for (size_t index = 0; index < chunks.size(); ++index) {
    const bool is_live = index == 0 || index == 12 || chunks[index].first.key.upload_id % 2 == 0;
    const store::ChunkHealth health = unwrap(store->verify(chunks[index].first, context));
    EXPECT_EQ(health.is_readable, is_live) << index;
    EXPECT_EQ(health.is_fully_redundant, is_live) << index << health.problem;
  }
  stop_node(2);
  EXPECT_EQ(unwrap(store->sweep({4}, context)).skipped_nodes, std::vector<std::string>{"store-2"});
  EXPECT_EQ(count_fragments(), 0);
}

TEST_F(RepairTest, SweepInSeveralShardsKeepsEveryMarkedChunk) {
  start_cluster(1, {1, 0});
  put_chunks(60);
  store::SweepRequest request{1, {}, std::vector<format::ChunkKey>(2 * store::SweepFilter::kMaxKeyCount)};
  chunks.erase(chunks.begin(), chunks.begin() + 30);
  for (const auto& [ref, chunk] : chunks) request.marked_keys.push_back(ref.key);
  EXPECT_EQ(unwrap(store->sweep(request, context)).deleted_object_count, 30);
  expect_readable(*store);
}

TEST_F(RepairTest, DeadNodeIsRebuiltAfterItsTimeoutAndCleanedUpOnReturn) {
  start_cluster(8, {4, 2});
  put_settled_chunks(24);
  const uint64_t fragment_count = count_fragments();
  const uint64_t lost_count = get_node_status(1).fragment_count;
  stop_node(1);
  const store::RepairResult deferred = unwrap(store->repair({0, 1h, 0s}, context));
  EXPECT_EQ(deferred.written_bytes, 0);
  EXPECT_EQ(deferred.degraded_chunk_count, lost_count);
  EXPECT_EQ(repair_until_settled(), lost_count);
  EXPECT_EQ(count_fully_redundant_chunks(), chunks.size());
  start_node(1);
  EXPECT_EQ(repair_until_settled(), 0);
  EXPECT_EQ(count_fragments(), fragment_count);
}

TEST_F(RepairTest, PassStillRebuildsAfterItsTimeForMoves) {
  start_cluster(6, {4, 2});
  put_settled_chunks(24);
  add_node();
  const store::RepairOptions options{
      .bytes_per_second = 0, .dead_node_timeout = 0s, .min_chunk_age = 0s, .move_duration = 0s};
  EXPECT_EQ(unwrap(store->repair(options, context)).written_bytes, 0);
  stop_node(1);
  EXPECT_GT(unwrap(store->repair(options, context)).rebuilt_fragment_count, 0);
  EXPECT_EQ(count_fully_redundant_chunks(), chunks.size());
}

TEST_F(RepairTest, EmptyDiskAndOldDiskCatchUp) {
  start_cluster(6, {4, 2});
  put_settled_chunks(12);
  stop_node(0);
  put_chunks(12);
  start_node(0);
  stop_node(1);
  std::filesystem::remove_all(nodes[1].options.data_directory);
  start_node(1);
  EXPECT_LT(count_fully_redundant_chunks(), chunks.size());
  expect_readable(*store);
  repair_until_settled();
  EXPECT_EQ(count_fully_redundant_chunks(), chunks.size());
  stop_node(2);
  stop_node(3);
  expect_readable(*store);
}

TEST_F(RepairTest, ScrubFindsBitRotAndRepairReplacesIt) {
  start_cluster(3, {1, 2}, {.scrub_interval = 1s});
  put_settled_chunks(6);
  damage_data_files(0, 10);
  wait_until([&] { return get_node_status(0).damaged_fragment_count == 4; });
  EXPECT_EQ(repair_until_settled(), 4);
  EXPECT_EQ(get_node_status(0).damaged_fragment_count, 0);
  EXPECT_EQ(count_fully_redundant_chunks(), chunks.size());
}

TEST_F(RepairTest, CopiesThatAreAllDamagedInDifferentBlocksAreMerged) {
  start_cluster(3, {1, 2});
  put_settled_chunks(1);
  for (size_t node = 0; node < 3; ++node) damage_data_files(node, node * format::kBlockSize);
  expect_readable(*store);
  EXPECT_EQ(count_fully_redundant_chunks(), 0);
  repair_until_settled();
  EXPECT_EQ(count_fully_redundant_chunks(), 1);
  for (size_t node = 0; node < 3; ++node) damage_data_files(node, 0);
  EXPECT_ERROR(store->get(chunks[0].first, {0, 1}, context), kCorrupt);
}

TEST_F(RepairTest, AddingAndDrainingANodeMoveOnlyItsShare) {
  start_cluster(6, {4, 2});
  put_settled_chunks(36);
  const uint64_t fragment_count = count_fragments();
  EXPECT_ERROR(store::drain_store_node(etcd, "store-0", 6, context), kInvalidArgument);
  // Only a fragment that is on neither of its candidates may move, and it goes to the newer one. With `former_map`,
  // this lists only the fragments that are on their primary nodes of that map.
  const auto list_move_targets = [&](const store::PlacementMap* former_map = nullptr) {
    store::PlacementCache placement(etcd, unwrap(store::read_placement_map(etcd, context)), 1h);
    store::NodeClient client(*server.http, placement);
    const auto map = placement.get_map();
    const std::array<store::GroupCells, 2> all_groups{{{0}, {store::kGroupCount - 1}}};
    const auto holders =
        store::IndexComparison(client, map, map->list_serving_nodes(), {}).list_cells(all_groups, context);
    std::vector<store::NodeIndex> targets;
    for (const auto& [fragment, node] : holders) {
      const auto& [layout, index] = fragment.id;
      if (former_map != nullptr &&
          former_map->place_chunk(layout.chunk.key.id, layout.count_fragments()).primary_nodes[index] != node)
        continue;
      const store::Placement chunk_nodes = map->place_chunk(layout.chunk.key.id, layout.count_fragments());
      if (!std::ranges::contains(chunk_nodes.get_candidates(index), node))
        targets.push_back(chunk_nodes.newest_nodes[index]);
    }
    return targets;
  };
  const store::PlacementMap former_map = unwrap(store::read_placement_map(etcd, context));
  add_node();
  const std::vector<store::NodeIndex> join_targets = list_move_targets();
  for (const store::NodeIndex target : list_move_targets(&former_map)) EXPECT_EQ(target, 6);
  const uint64_t moved_count = repair_until_settled();
  EXPECT_EQ(moved_count, join_targets.size());
  EXPECT_GT(moved_count, 0);
  // The primary node that the new one displaces can displace an alternate in turn, which a put may have chosen by load.
  const uint64_t gained_count = get_node_status(6).fragment_count;
  EXPECT_EQ(gained_count, std::ranges::count(join_targets, 6));
  EXPECT_LE(moved_count, gained_count * 3 / 2);

  const uint64_t drained_count = get_node_status(0).fragment_count;
  EXPECT_ERROR(store::remove_store_node(*server.http, etcd, "store-0", false, context), kNotEmpty);
  unwrap(store::drain_store_node(etcd, "store-0", 6, context));
  EXPECT_ERROR(store::remove_store_node(*server.http, etcd, "store-0", false, context), kNotEmpty);
  // An alternate that takes the place of the drained node hands over the fragment that it had.
  const uint64_t count_after_drain = list_move_targets().size();
  const uint64_t written_count = repair_until_settled();
  EXPECT_EQ(written_count, count_after_drain);
  EXPECT_LE(written_count, drained_count * 3 / 2);
  unwrap(store::remove_store_node(*server.http, etcd, "store-0", false, context));
  stop_node(0);
  EXPECT_EQ(count_fragments(), fragment_count);
  EXPECT_EQ(count_fully_redundant_chunks(), chunks.size());
}

// A chunk with a fragment on every node has no alternates, so the load during its put cannot affect its placement.
TEST_F(RepairTest, JoinMovesFragmentsOfFullWidthChunksOnlyToTheNewNode) {
  start_cluster(6, {4, 2});
  for (size_t index = 0; index < 36; ++index) {
    unwrap(store->put(1, store::make_random_chunk(8 * format::kBlockSize, index), context));
  }
  repair_until_settled();
  ASSERT_EQ(count_fragments(), 36 * 6);
  add_node();
  const uint64_t moved_count = repair_until_settled();
  EXPECT_GT(moved_count, 0);
  EXPECT_EQ(moved_count, get_node_status(6).fragment_count);
  EXPECT_EQ(count_fragments(), 36 * 6);
}

TEST_F(RepairTest, ConcurrentPassesUnderMembershipChangesLoseNoSingleCopy) {
  start_cluster(4, {1, 0});
  put_chunks(24);
  const auto repair_until_stopped = [&](const std::stop_token& stop_token) {
    const auto client = open_store({1, 0});
    while (!stop_token.stop_requested()) std::ignore = client->repair({0, 0s, 0s}, context);
  };
  {
    const std::jthread first(repair_until_stopped);
    const std::jthread second(repair_until_stopped);
    for (int step = 0; step < 12; ++step) {
      unwrap(store::drain_store_node(etcd, nodes[step % 4].options.name, 1, context));
      expect_readable(*store);
      unwrap(store::activate_store_node(etcd, nodes[step % 4].options.name, context));
    }
  }
  wait_until([&] { return repair_until_settled() == 0 && count_fragments() == chunks.size(); });
  expect_readable(*store);
}

TEST_F(RepairTest, DeletionIsRefusedAtThePrimaryNodeAndUnderAVersionOlderThanACheck) {
  start_cluster(1, {1, 0});
  put_chunks(1);
  store::PlacementCache placement(etcd, unwrap(store::read_placement_map(etcd, context)), 1h);
  store::NodeClient client(*server.http, placement);
  const store::FragmentId id{{chunks[0].first, {1, 0}}, 0};
  const auto send_request = [&](store::Operation operation, uint64_t version) {
    return store::call_node(client, placement.get_map(),
                            {0, operation, {store::encode_fragment_request({id, {}, version})}, id.get_payload_size()},
                            context);
  };
  EXPECT_ERROR(send_request(store::Operation::kDelete, 3), kConflict);
  unwrap(store::drain_store_node(etcd, "store-0", 0, context));
  unwrap(send_request(store::Operation::kCheck, 3));
  EXPECT_ERROR(send_request(store::Operation::kDelete, 2), kConflict);
  unwrap(send_request(store::Operation::kDelete, 3));
  EXPECT_ERROR(send_request(store::Operation::kCheck, 3), kNotFound);
}

}  // namespace
}  // namespace sparsefs::store_server
