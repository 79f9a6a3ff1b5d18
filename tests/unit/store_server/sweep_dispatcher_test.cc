#include "store/cluster/sweep_dispatcher.h"

#include "base/problem_registry.h"
#include "etcd/restore_generation.h"
#include "store_server/cluster_fixture.h"
#include "support/memory_key_value_store.h"

namespace sparsefs::store_server {
namespace {

using namespace std::chrono_literals;
using Names = std::vector<std::string>;

constexpr size_t kChunkCount = 6;

class SweepDispatcherTest : public StoreClusterTest {
 protected:
  SweepDispatcherTest() {
    start_cluster(3, {1, 2});
    put_chunks(kChunkCount);
    placement = std::make_unique<store::PlacementCache>(etcd, unwrap(store::read_placement_map(etcd, context)), 1h);
    client = std::make_unique<store::NodeClient>(*server.http, *placement);
  }

  const store::SweepRequest request{.max_upload_id = 1, .continues_in_background = true};
  std::unique_ptr<store::PlacementCache> placement;
  std::unique_ptr<store::NodeClient> client;
};

TEST_F(SweepDispatcherTest, SkippedNodeIsAProblemUntilItHasCaughtUpAndKeepsLaterUploads) {
  store::SweepDispatcher dispatcher(*client, etcd, {.retry_interval = 20ms, .problem = 100ms});
  put_chunks(kChunkCount, 2);
  stop_node(0);
  EXPECT_EQ(unwrap(dispatcher.sweep_nodes(request, context)).skipped_nodes, Names{"store-0"});
  wait_until([] { return !list_problems().empty(); });
  EXPECT_TRUE(list_problems().at(0).contains("store-0"));
  start_node(0);
  wait_until([] { return list_problems().empty(); });
  EXPECT_EQ(get_node_status(0).fragment_count, kChunkCount);
  EXPECT_EQ(unwrap(dispatcher.sweep_nodes(request, context)).deleted_object_count, kChunkCount);
}

TEST_F(SweepDispatcherTest, SlowNodeDelaysNoSweepAndFinishesLater) {
  store::SweepDispatcher dispatcher(*client, etcd, {.request = 1h, .straggler = 10ms});
  set_faults(0, {.latency_ms = 3'600'000});  // Clearing the faults ends the delay.
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(std::ranges::contains(unwrap(dispatcher.sweep_nodes(request, context)).skipped_nodes, "store-0"));
  }
  ASSERT_FALSE(context.is_expired());
  set_faults(0, {});
  wait_until([&] { return count_fragments() == 0; });
}

TEST_F(SweepDispatcherTest, PlanIsDroppedOnceEtcdIsBehindItsSnapshot) {
  MemoryKeyValueStore older_etcd;
  const std::string generation = unwrap(etcd.get(etcd::kRestoreGenerationKey, context)).value().value;
  unwrap(older_etcd.execute({.on_success = {etcd::Put{etcd::kRestoreGenerationKey, generation}}}, context));
  store::SweepDispatcher dispatcher(*client, older_etcd, {.retry_interval = 20ms, .problem = 0ms});
  stop_node(0);
  unwrap(dispatcher.sweep_nodes({.max_upload_id = 3, .continues_in_background = true}, context));
  wait_until([] { return !list_problems().at(0).contains("store node store-0"); });
  start_node(0);
  std::this_thread::sleep_for(200ms);
  EXPECT_EQ(get_node_status(0).fragment_count, kChunkCount);
}

TEST(SweepPlan, RequestFromAnyGroupKeepsTheMarkedKeysOfItsRange) {
  store::SweepRequest request{.max_upload_id = 9};
  for (int number = 0; number < 2000; ++number) {
    request.marked_keys.push_back({5, compute_hash({as_byte_span(std::to_string(number))})});
  }
  const store::SweepPlan plan(request, 300);
  size_t checked_count = 0;
  for (uint32_t group = 0; group < store::kGroupCount;) {
    const std::vector<Buffer> parts = plan.encode_request(group);
    const store::SweepFilter filter = unwrap(store::SweepFilter::decode(store::join_record({parts[0], parts[1]})));
    ASSERT_EQ(filter.groups().begin, group);
    // A node may stop before the end of the range.
    const uint32_t end_group = std::min(filter.groups().end, group + 5000);
    for (const format::ChunkKey& key : request.marked_keys) {
      const uint32_t key_group = store::get_placement_group(key.id);
      if (key_group < group || key_group >= end_group) continue;
      ++checked_count;
      EXPECT_FALSE(filter.is_garbage(key));
      EXPECT_TRUE(filter.is_garbage({6, key.id}));
    }
    group = end_group;
  }
  EXPECT_EQ(checked_count, request.marked_keys.size());
}

}  // namespace
}  // namespace sparsefs::store_server
