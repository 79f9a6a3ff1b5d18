// Alternates and the down list on real nodes.

#include "store/cluster/node_monitor.h"
#include "store/cluster/request_group.h"
#include "store/store_metrics.h"
#include "store_server/cluster_fixture.h"
#include "store_server/heartbeat_state.h"
#include "support/manual_clock.h"
#include "support/memory_key_value_store.h"

namespace sparsefs::store_server {
namespace {

using namespace std::chrono_literals;
using CandidatesTest = StoreClusterTest;

TEST_F(CandidatesTest, FragmentOnItsAlternateIsInPlace) {
  start_cluster(6, {2, 1});
  stop_node(2);
  put_settled_chunks(24);  // A hedge may put a fragment on a node that is no candidate.
  start_node(2);
  repair_until_settled();
  EXPECT_EQ(get_node_status(2).fragment_count, 0);
  store = open_store({2, 1});
  for (const auto& [ref, chunk] : chunks) EXPECT_TRUE(store->is_stored(ref, context));
  EXPECT_EQ(count_fully_redundant_chunks(), chunks.size());
  EXPECT_EQ(unwrap(try_redundancy_scan({2, 1})).degraded_chunk_count, 0);
  expect_readable(*store);
}

TEST_F(CandidatesTest, AlternateDeletesItsCopyOnlyInFavorOfThePrimaryNode) {
  start_cluster(3, {1, 0});
  put_chunks(1);
  store::PlacementCache cache(etcd, unwrap(store::read_placement_map(etcd, context)), 1h);
  store::NodeClient client(*server.http, cache);
  const store::Placement placement = cache.get_map()->place_chunk(chunks[0].first.key.id, 1);
  const auto delete_copy = [&](store::NodeIndex keeper) {
    const Buffer body =
        store::encode_fragment_request({{{chunks[0].first, {1, 0}}, 0}, {}, cache.get_map()->version(), {}, keeper});
    return store::call_node(client, cache.get_map(), {placement.alternate_nodes[0], store::Operation::kDelete, {body}},
                            context);
  };
  EXPECT_ERROR(delete_copy(placement.fallback_nodes.back()), kConflict);
  EXPECT_TRUE(delete_copy(placement.primary_nodes[0]));
}

TEST_F(CandidatesTest, SmallReadsOfMixedCodesNeedNoSearch) {
  start_cluster(8, {4, 2});
  const format::VerifiedBlocks data = store::make_random_chunk(kMiB, 1);
  std::vector<format::ChunkRef> refs;
  for (const store::ErasureScheme scheme : {store::ErasureScheme{2, 1}, {4, 2}, {12, 3}}) {
    const auto writer = open_store(scheme);
    const auto chunk = writer->prepare_chunk(BufferList(data.data()));
    unwrap(chunk->put(scheme.data_fragments, context));
    refs.push_back({{scheme.data_fragments, chunk->get_id()}, kMiB, chunk->get_scheme_hint()});
  }
  EXPECT_EQ(refs[2].scheme_hint.data_fragments, 5);
  repair_until_settled();
  const store::StoreMetrics& metrics = store::get_store_metrics();
  // A late reply adds pings, so one undisturbed round is the evidence.
  wait_until([&] {
    const double request_count = metrics.requests.Value();
    for (const format::ChunkRef& ref : refs) unwrap(store->get(ref, {kMiB / 2, 4096}, context));
    return metrics.requests.Value() - request_count <= 2 * refs.size();
  });
}

TEST_F(CandidatesTest, ClientLearnsOfADownNodeFromAnotherNodesReply) {
  start_cluster(4, {1, 2});
  const std::jthread monitor(store::run_node_monitor, std::ref(*server.http), std::ref(etcd),
                             store::ErasureScheme{1, 2});
  store::PlacementCache placement(etcd, unwrap(store::read_placement_map(etcd, context)), 1h);
  store::NodeClient client(*server.http, placement);
  const auto is_listed = [&] {
    unwrap(store::call_node(client, placement.get_map(), {0, store::Operation::kPing}, context));
    return client.health().get_condition(3).is_listed;
  };
  stop_node(3);
  wait_until(is_listed);
  start_node(3);
  wait_until([&] { return !is_listed(); });
}

TEST(PlacementCache, EnablesAlternatesOnceTheFormatVersionIsThree) {
  MemoryKeyValueStore etcd;
  etcd.set_format_version(2);
  const store::PlacementCache placement(etcd, unwrap(store::read_placement_map(etcd, {make_deadline(1min)})), 1h);
  EXPECT_FALSE(placement.get_map()->has_alternates());
  etcd.set_format_version(3);
  EXPECT_TRUE(placement.get_map()->has_alternates());
}

TEST(TransferMeter, CountsRunningTransfersWithTheirAgeAndForgetsOldOnes) {
  ManualClock clock;
  const auto meter = std::make_shared<TransferMeter>(clock);
  meter->begin_transfer()->set_size(2 * kMiB);
  std::array transfers{meter->begin_transfer(), meter->begin_transfer()};
  clock.advance(1s);
  EXPECT_EQ(meter->summarize_transfers().median_latency_ms, 1000);
  transfers = {};
  EXPECT_EQ(meter->summarize_transfers().bytes_per_second, kMiB);
  clock.advance(3s);
  EXPECT_EQ(meter->summarize_transfers().median_latency_ms, 0);
}

}  // namespace
}  // namespace sparsefs::store_server
