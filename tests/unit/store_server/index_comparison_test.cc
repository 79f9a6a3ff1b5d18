// What repair and the redundancy scan conclude from the nodes' summaries, and what fsck leaves to the nodes.

#include "store/cluster/index_comparison.h"

#include "store_server/cluster_fixture.h"
#include "store_server/group_repair.h"

namespace sparsefs::store_server {
namespace {

using namespace std::chrono_literals;

using IndexComparisonTest = StoreClusterTest;

TEST_F(IndexComparisonTest, PassListsOnlyTheChunksThatNeedWork) {
  start_cluster(6, {4, 2});
  put_settled_chunks(24);
  EXPECT_EQ(unwrap(open_store({4, 2})->repair({0, 0s, 0s}, context)).scanned_chunk_count, 0);
  damage_data_files(0, 10);
  const size_t damaged_count = chunks.size() - count_fully_redundant_chunks();
  ASSERT_GT(damaged_count, 0);
  const store::RepairResult result = run_repair();
  EXPECT_EQ(result.scanned_chunk_count, damaged_count);
  EXPECT_EQ(result.rebuilt_fragment_count, damaged_count);
}

TEST_F(IndexComparisonTest, PartlySweptGarbageIsNeitherReportedNorRebuiltAndHidesNoLoss) {
  start_cluster(3, {1, 2});
  for (const format::UploadId upload_id : {1, 2, 3}) put_settled_chunks(12, upload_id);
  stop_node(0);
  unwrap(store->sweep({1}, context));
  stop_node(1);
  unwrap(store->sweep({2}, context));
  start_node(0);
  start_node(1);
  store = open_store({1, 2});
  EXPECT_EQ(unwrap(try_redundancy_scan({1, 2})).degraded_chunk_count, 0);
  EXPECT_EQ(run_repair().scanned_chunk_count, 0);
  replace_disk(1);
  EXPECT_EQ(unwrap(try_redundancy_scan({1, 2})).degraded_chunk_count, 12);
  EXPECT_EQ(repair_until_settled(), 12);
}

TEST_F(IndexComparisonTest, SweepsThatEtcdDisownsAreNoCutoffs) {
  const auto select_cutoffs = [&](std::vector<uint64_t> sequences) {
    const store::NodeReport report{{}, store::NodeStatus{.sweep_sequences = std::move(sequences)}};
    return unwrap(store::select_sweep_cutoffs({&report, 1}, etcd, context));
  };
  EXPECT_EQ(select_cutoffs({0, 1}), std::vector<uint64_t>{1});
  EXPECT_EQ(select_cutoffs({1, uint64_t{1} << 60}), std::vector<uint64_t>());
}

TEST_F(IndexComparisonTest, ChunksWithTheFewestFragmentsAreRebuiltFirst) {
  start_cluster(5, {1, 2});
  put_settled_chunks(36);
  const uint64_t lost_count = get_node_status(0).fragment_count + get_node_status(1).fragment_count;
  stop_node(0);
  stop_node(1);
  store::PlacementCache placement(etcd, unwrap(store::read_placement_map(etcd, context)), 1h);
  GroupRepair worker(*server.http, placement);
  store::RepairRequest request{
      .dead_nodes = {0, 1}, .options = {0, 0s, 0s}, .is_rebuild_only = true, .max_spare_count = 0};
  const store::RepairReply first = unwrap(worker.repair_groups(request, {}));
  const uint64_t first_count = first.result.rebuilt_fragment_count;
  EXPECT_GT(first_count, 0);
  EXPECT_EQ(chunks.size() - count_fully_redundant_chunks(), lost_count - first_count) << "each lacks one fragment";
  ASSERT_EQ(first.next_spare_count, 1);
  request.max_spare_count = 1;
  EXPECT_EQ(unwrap(worker.repair_groups(request, {})).next_spare_count, store::kAnySpareCount);
  EXPECT_EQ(count_fully_redundant_chunks(), chunks.size());
}

TEST_F(IndexComparisonTest, NodesConfirmExactlyTheHealthyChunks) {
  start_cluster(6, {4, 2});
  put_settled_chunks(40);
  damage_data_files(0, 10);
  std::vector<format::ChunkRef> references{{{99, chunks[0].first.key.id}, chunks[0].first.length}};
  for (const auto& [chunk, blocks] : chunks) references.push_back(chunk);
  std::atomic<size_t> healthy_count = 0;
  const auto suspect_chunks = store->find_suspect_chunks(references, [&](const auto&) { ++healthy_count; }, context);
  EXPECT_EQ(healthy_count + suspect_chunks.size(), references.size());
  std::erase_if(references, [&](const auto& chunk) { return unwrap(store->verify(chunk, context)).is_healthy(); });
  EXPECT_GT(references.size(), 1);
  EXPECT_EQ(suspect_chunks, references);
}

TEST(RepairOptions, RateLimitFollowsTheSizeOfARebuild) {
  EXPECT_EQ(store::RepairOptions().compute_rate_limit(kGiB), 32 * kMiB);
  EXPECT_NEAR(store::RepairOptions().compute_rate_limit(900 * kGiB), 256 * kMiB, kKiB);
  EXPECT_EQ(store::RepairOptions{kMiB}.compute_rate_limit(900 * kGiB), kMiB);
  EXPECT_EQ(store::RepairOptions{0}.compute_rate_limit(kGiB), 0);
  EXPECT_EQ(store::RepairOptions{.rebuild_time = 0s}.compute_rate_limit(kGiB), kGiB);
}

TEST(RepairOptions, DeadNodeTimeoutGrowsWithTheIndex) {
  EXPECT_EQ(store::RepairOptions().compute_dead_node_timeout(999'999), 30s);
  EXPECT_EQ(store::RepairOptions().compute_dead_node_timeout(35'000'000), 310s);
}

}  // namespace
}  // namespace sparsefs::store_server
