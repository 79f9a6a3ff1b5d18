#include <future>

#include "store/cluster/membership.h"
#include "store/store_metrics.h"
#include "store_server/cluster_fixture.h"

namespace sparsefs::store_server {
namespace {

using namespace std::chrono_literals;

TEST_F(StoreClusterTest, ReaderFindsChunksOfEveryScheme) {
  start_cluster(9, {1, 0});
  for (const store::ErasureScheme scheme : {store::ErasureScheme{1, 0}, {1, 2}, {4, 2}, {6, 3}}) {
    store = open_store(scheme);
    put_chunks(7);
  }
  expect_readable(*store);
  expect_readable(*open_store({1, 2}));
}

TEST_F(StoreClusterTest, SmallReadFetchesOneBlockAndPutSendsLittleOverhead) {
  start_cluster(6, {4, 2});
  store::StoreMetrics& metrics = store::get_store_metrics();
  const format::VerifiedBlocks chunk = store::make_random_chunk(format::kMaxChunkSize, 1);
  const double sent_bytes = metrics.sent_bytes.Value();
  unwrap(store->put(1, chunk, context));
  EXPECT_NEAR(metrics.sent_bytes.Value() - sent_bytes, 6 * kMiB, 16 * kKiB);
  const double received_bytes = metrics.received_bytes.Value();
  const double hedge_count = metrics.hedges.Value();
  unwrap(store->get(store::make_chunk_ref(chunk), {3 * kMiB + 5000, 4096}, context));
  EXPECT_LE(metrics.received_bytes.Value() - received_bytes, (1 + metrics.hedges.Value() - hedge_count) * 67 * kKiB);
}

TEST_F(StoreClusterTest, ReadsSurviveTwoLostNodesAndWaitAfterThree) {
  start_cluster(6, {4, 2});
  put_chunks(36);
  ASSERT_EQ(count_fully_redundant_chunks(), chunks.size());
  stop_node(1);
  stop_node(4);
  expect_readable(*store);
  stop_node(0);
  EXPECT_ERROR(store->get(chunks[0].first, {0, chunks[0].first.length}, make_context(300ms)), kUnavailable);
  start_node(4);
  expect_readable(*store);
}

TEST_F(StoreClusterTest, PutNeedsTwoCopies) {
  start_cluster(3, {1, 2});
  stop_node(0);
  put_chunks(6);
  stop_node(1);
  expect_readable(*store);
  EXPECT_ERROR(store->put(1, store::make_random_chunk(10, 100), make_context(300ms)), kUnavailable);
  auto blocked_put =
      std::async(std::launch::async, [&] { return store->put(1, store::make_random_chunk(10, 101), context); });
  start_node(0);
  EXPECT_TRUE(blocked_put.get());
}

TEST_F(StoreClusterTest, PutFailsOverToAFallbackNode) {
  start_cluster(8, {4, 2});
  stop_node(2);
  put_chunks(18);
  ASSERT_EQ(count_fully_redundant_chunks(), chunks.size());
  stop_node(3);
  stop_node(5);
  expect_readable(*open_store({4, 2}));
}

TEST_F(StoreClusterTest, ErrorsCorruptionAndLostRepliesAreRetried) {
  start_cluster(6, {4, 2});
  set_all_faults({.latency_ms = 1, .error_rate = 0.15, .corrupt_rate = 0.15, .drop_reply_rate = 0.1});
  put_chunks(24);
  expect_readable(*store);
  set_all_faults({});
  for (const char* kind : {"latency", "error", "corrupt", "drop_reply"})
    EXPECT_GT(count_injected_faults(kind), 0) << kind;
  for (size_t index = 0; index < nodes.size(); ++index) EXPECT_EQ(get_node_status(index).damaged_fragment_count, 0);
}

TEST_F(StoreClusterTest, CorruptionInTransitIsNeverReportedAsDataLoss) {
  start_cluster(1, {1, 0});
  put_chunks(1);
  set_faults(0, {.corrupt_rate = 1});
  EXPECT_ERROR(store->get(chunks[0].first, {0, 1}, make_context(300ms)), kUnavailable);
  EXPECT_ERROR(store->put(1, store::make_random_chunk(10, 5), make_context(300ms)), kUnavailable);
  EXPECT_EQ(count_fragments(), 1);
}

TEST_F(StoreClusterTest, DiscardingNodeVerifiesLargeFragmentsAndStoresOnlySmallOnes) {
  start_cluster(1, {1, 0});
  const format::VerifiedBlocks large_chunk = store::make_random_chunk(store::kMinDiscardedChunkSize, 1);
  set_faults(0, {.discard = true});
  unwrap(store->put(1, large_chunk, context));
  EXPECT_EQ(count_fragments(), 0);
  unwrap(store->put(1, store::make_random_chunk(store::kMinDiscardedChunkSize - 1, 2), context));
  EXPECT_EQ(count_fragments(), 1);
  set_faults(0, {.corrupt_rate = 1, .discard = true});
  EXPECT_ERROR(store->put(1, large_chunk, make_context(300ms)), kUnavailable);
  set_faults(0, {});
  unwrap(store->put(1, large_chunk, context));
  EXPECT_EQ(count_fragments(), 2);
}

TEST_F(StoreClusterTest, NotFoundNeedsAnAnswerFromEveryNode) {
  start_cluster(12, {1, 2});
  const format::ChunkRef absent = store::make_chunk_ref(store::make_random_chunk(10, 1));
  EXPECT_ERROR(store->get(absent, {0, 10}, context), kNotFound);
  stop_node(unwrap(store::read_placement_map(etcd, context)).place_chunk(absent.key.id, 3).fallback_nodes.back());
  EXPECT_ERROR(store->get(absent, {0, 10}, make_context(300ms)), kUnavailable);
}

TEST_F(StoreClusterTest, StaleReaderFindsChunksOnNodesThatItHasNeverSeen) {
  start_cluster(1, {1, 0});
  const auto stale_reader = open_store({1, 0});
  for (int count = 0; count < 3; ++count) add_node();
  store = open_store({1, 0});
  put_chunks(12);
  expect_readable(*stale_reader);
}

TEST_F(StoreClusterTest, StalledNodeIsHedgedAround) {
  start_cluster(7, {4, 2});
  const double hedge_count = store::get_store_metrics().hedges.Value();
  set_faults(3, {.stall_puts = true});
  put_chunks(24);
  EXPECT_EQ(get_node_status(3).fragment_count, 0);
  ASSERT_EQ(count_fully_redundant_chunks(), chunks.size());
  set_faults(0, {.stall_gets = true});
  expect_readable(*open_store({4, 2}));
  EXPECT_GT(store::get_store_metrics().hedges.Value(), hedge_count);
}

TEST_F(StoreClusterTest, StalledCallResumesOrIsCancelled) {
  start_cluster(3, {1, 2});
  set_all_faults({.stall_puts = true});
  std::stop_source stop_source;
  auto cancelled_put = std::async(std::launch::async, [&] {
    return store->put(1, store::make_random_chunk(10, 1),
                      {context.deadline, Priority::kCommit, stop_source.get_token()});
  });
  auto resumed_put =
      std::async(std::launch::async, [&] { return store->put(1, store::make_random_chunk(10, 2), context); });
  wait_until([&] { return count_injected_faults("stall") >= 6; });
  stop_source.request_stop();
  EXPECT_ERROR(cancelled_put.get(), kCancelled);
  EXPECT_EQ(resumed_put.wait_for(0s), std::future_status::timeout);
  set_all_faults({});
  EXPECT_TRUE(resumed_put.get());
}

TEST_F(StoreClusterTest, FullStoreRefusesPutsAndRecoversAfterASweep) {
  start_cluster(3, {1, 2}, {.capacity = 3 * kMiB});
  unwrap(store->put(1, store::make_random_chunk(2 * kMiB, 1), context));
  EXPECT_ERROR(store->put(2, store::make_random_chunk(2 * kMiB, 2), context), kNoSpace);
  EXPECT_LT(unwrap(store->get_usage(context)).available_bytes, 2 * kMiB);
  unwrap(store->sweep({1}, context));
  EXPECT_TRUE(store->put(2, store::make_random_chunk(2 * kMiB, 2), context));
}

TEST_F(StoreClusterTest, NodeRefusesALockedOrForeignDirectory) {
  start_cluster(1, {1, 0});
  StoreNodeOptions options = nodes[0].options;
  const auto run_server = [&] { return run_store_node(options, server.tls, *server.http, etcd, [] { FAIL(); }, {}); };
  EXPECT_TRUE(run_server().error().message.contains("another store node is using"));
  stop_node(0);
  options.name = "other";
  EXPECT_TRUE(run_server().error().message.contains("belongs to store node"));
  options.name = "store-0";
  const etcd::Put foreign_map{"sparsefs/store/placement", store::PlacementMap("foreign").serialize()};
  unwrap(etcd.execute({.on_success = {foreign_map, etcd::Put{"sparsefs/format", R"({"version":2})"}}}, context));
  EXPECT_TRUE(run_server().error().message.contains("belongs to store node"));
}

TEST_F(StoreClusterTest, FaultsAreRefusedUnlessAllowedAndValid) {
  start_cluster(1, {1, 0});
  const std::string& address = nodes[0].options.listen_address;
  EXPECT_ERROR(store::set_node_faults(*server.http, address, {.error_rate = 2}, context), kInvalidArgument);
  stop_node(0);
  nodes[0].options.allow_fault_injection = false;
  start_node(0);
  EXPECT_ERROR(store::set_node_faults(*server.http, address, {}, context), kPermissionDenied);
}

}  // namespace
}  // namespace sparsefs::store_server
