// Chunks that have vanished, or that depend on one rack.

#include "store/cluster/chunk_finder.h"
#include "store/policy/repair_plan.h"
#include "store_server/cluster_fixture.h"

namespace sparsefs::store_server {
namespace {

using namespace std::chrono_literals;

using RedundancyScanTest = StoreClusterTest;

TEST_F(RedundancyScanTest, OnlyChunksWithoutAnyFragmentAreAbsent) {
  start_cluster(1, {1, 0});
  put_chunks(24);
  // For about half of the chunks, the only holder then ranks below the nodes that are asked first.
  for (int index = 0; index < 7; ++index) add_node();
  std::vector<format::ChunkRef> expected(store::kMaxFindKeyCount + 1, chunks[0].first);
  for (size_t index = 0; index < expected.size(); ++index) expected[index].key.upload_id += index + 1;
  std::vector<format::ChunkRef> requested = expected;
  for (const auto& [chunk, blocks] : chunks) requested.push_back(chunk);
  store::PlacementCache placement(etcd, unwrap(store::read_placement_map(etcd, context)), 1h);
  store::NodeClient client(*server.http, placement);
  EXPECT_EQ(unwrap(store::find_absent_chunks(client, requested, context)), expected);
}

TEST_F(RedundancyScanTest, ChunksFromARackOutageAreDegradedUntilRepairSpreadsThem) {
  for (const char* rack : {"a", "b", "b"}) add_node({.rack = rack});
  store = open_store({1, 1});
  stop_node(0);
  put_chunks(12);
  start_node(0);
  store = open_store({1, 1});
  EXPECT_EQ(unwrap(try_redundancy_scan({1, 1})).rack_dependent_chunk_count, chunks.size());
  EXPECT_EQ(count_fully_redundant_chunks(), 0);
  // A pass without time for moves still makes these.
  wait_until(
      [&] { return store->repair({0, 0s, 0s, 0s}, context) && count_fully_redundant_chunks() == chunks.size(); });
  EXPECT_EQ(unwrap(try_redundancy_scan({1, 1})).rack_dependent_chunk_count, 0);
  stop_node(1);
  stop_node(2);
  expect_readable(*store);
}

TEST(RackSpread, PrimaryNodesSurviveARackExactlyIfTheMapCan) {
  std::mt19937 random(1);
  int survivable_count = 0;
  for (int round = 0; round < 3000; ++round) {
    store::PlacementMap map("cluster");
    const store::ErasureScheme scheme{static_cast<uint8_t>(1 << random() % 4), static_cast<uint8_t>(1 + random() % 3)};
    const store::ChunkLayout layout{{{1, {{static_cast<uint8_t>(random())}}}, format::kMaxChunkSize}, scheme};
    const size_t rack_count = 1 + random() % 8;
    for (size_t node = layout.count_fragments() + random() % 10; node > 0; --node) {
      map.update_member({std::to_string(node), "", std::to_string(random() % rack_count)});
    }
    std::vector<store::FragmentHolder> holders;
    std::map<std::string, int> rack_counts;
    int max_count = 0;
    for (const store::NodeIndex node : map.place_chunk(layout.chunk.key.id, layout.count_fragments()).primary_nodes) {
      holders.push_back({{{layout, static_cast<uint8_t>(holders.size())}}, node});
      max_count = std::max(max_count, ++rack_counts[map.members()[node].rack]);
    }
    const bool is_survivable = map.can_survive_rack_loss(scheme.data_fragments, scheme.parity_fragments);
    ASSERT_EQ(is_survivable, max_count <= scheme.parity_fragments) << round;
    ASSERT_FALSE(store::depends_on_one_rack(map, holders)) << round;
    survivable_count += is_survivable;
  }
  EXPECT_NEAR(survivable_count, 1500, 1000);
}

}  // namespace
}  // namespace sparsefs::store_server
