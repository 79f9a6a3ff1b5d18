#include <gtest/gtest.h>

#include <random>

#include "store/cluster/group_summary.h"
#include "store/cluster/repair_scheduler.h"
#include "store/policy/put_policy.h"
#include "store/policy/repair_plan.h"
#include "support/manual_clock.h"

namespace sparsefs::store {
namespace {

using namespace std::chrono_literals;

constexpr format::ChunkRef kChunk{{1, {}}, format::kMaxChunkSize};

TEST(PutPolicy, EverySchemeSizeAndNodeCountMeetsTheDurabilityRule) {
  for (uint8_t data_count = 1; data_count <= kMaxDataFragments; ++data_count) {
    for (uint8_t parity_count = 0; parity_count <= kMaxParityFragments; ++parity_count) {
      for (uint32_t length = 1; length <= format::kMaxChunkSize; length += format::kBlockSize) {
        for (size_t node_count = 1; node_count <= 25; ++node_count) {
          const ChunkLayout configured{{{}, length}, {data_count, parity_count}};
          const ChunkLayout layout{configured.chunk, select_write_scheme(configured, node_count)};
          const size_t required_count = count_required_fragments(layout, node_count);
          ASSERT_EQ(required_count - layout.count_data_fragments(),
                    std::min<size_t>(parity_count, std::max<size_t>(node_count - 1, 1)));
          ASSERT_EQ(required_count > node_count, node_count == 1 && parity_count > 0);
          ASSERT_TRUE(node_count < configured.count_fragments() || layout == configured);
        }
      }
    }
  }
}

// Returns fragments of up to three schemes, some missing, damaged, duplicated or on the same node.
std::vector<FragmentHolder> draw_holders(std::mt19937& random, NodeIndex node_count) {
  std::vector<FragmentHolder> holders;
  for (const ErasureScheme scheme : {ErasureScheme{1, 2}, {3, 2}, {4, 2}}) {
    if (random() % 2 == 0) continue;
    const ChunkLayout layout{kChunk, scheme};
    for (NodeIndex node = 0; node < layout.count_fragments(); ++node) {
      const auto index = static_cast<uint8_t>(node);
      if (random() % 8 > 0) holders.push_back({{{layout, index}, random() % 16 == 0}, node});
      const NodeIndex other_node = random() % node_count;
      if (random() % 8 == 0 && other_node != node) holders.push_back({{{layout, index}}, other_node});
    }
  }
  sort_holders(holders);
  return holders;
}

TEST(RedundancyScan, DigestsCancelOutOnlyUnderFullRedundancy) {
  std::mt19937 random(1);
  int balanced_count = 0;
  for (int round = 0; round < 20'000; ++round) {
    const std::vector<FragmentHolder> holders = draw_holders(random, 8);
    std::map<NodeIndex, std::vector<StoredFragment>> fragments_by_node;
    for (const auto& [fragment, node] : holders) fragments_by_node[node].push_back(fragment);
    uint64_t sum = 0;
    for (const auto& [node, fragments] : fragments_by_node) sum += compute_group_digest(fragments);
    if (holders.empty() || sum != 0) continue;
    ++balanced_count;
    ASSERT_TRUE(assess_redundancy(holders).is_full()) << round;
  }
  EXPECT_GT(balanced_count, 1000);
}

TEST(RepairPlan, DeletesOnlyLesserSchemesAndOnlyForACompleteOne) {
  PlacementMap map("cluster");
  for (int node = 0; node < 7; ++node) map.update_member({std::to_string(node)});
  std::mt19937 random(2);
  int conversion_count = 0;
  for (int round = 0; round < 20'000; ++round) {
    std::vector<NodeAvailability> availability(7);
    for (NodeAvailability& state : availability)
      state = random() % 3 == 0 ? NodeAvailability(random() % 5) : NodeAvailability::kWritable;
    std::vector<FragmentHolder> holders = draw_holders(random, 7);
    std::erase_if(holders,
                  [&](const FragmentHolder& holder) { return availability[holder.node] >= NodeAvailability::kAbsent; });
    if (holders.empty()) continue;
    const RepairPlan plan = plan_repair(map, availability, holders, {4, 2});
    ASSERT_EQ(plan.is_recoverable, assess_redundancy(holders).is_readable());
    if (plan.superseded.empty()) continue;
    ++conversion_count;
    ASSERT_TRUE(plan.is_complete());
    ASSERT_EQ(std::set(plan.targets.begin(), plan.targets.end()).size(), plan.layout.count_fragments());
    for (const FragmentHolder& holder : plan.superseded)
      ASSERT_LT(holder.fragment.id.layout.scheme, plan.layout.scheme);
  }
  EXPECT_GT(conversion_count, 1000);
}

TEST(RepairPlan, ConvertsOnlyToMoreParityOrMoreDataFragments) {
  PlacementMap map("cluster");
  for (int node = 0; node < 9; ++node) map.update_member({std::to_string(node)});
  const std::vector availability(9, NodeAvailability::kWritable);
  const ChunkLayout layout{kChunk, {3, 2}};
  std::vector<FragmentHolder> holders;
  for (const NodeIndex node : map.place_chunk(kChunk.key.id, 5).primary_nodes) {
    holders.push_back({{{layout, static_cast<uint8_t>(holders.size())}}, node});
  }
  for (const ErasureScheme scheme : {ErasureScheme{1, 2}, {3, 2}, {6, 1}}) {
    EXPECT_FALSE(plan_repair(map, availability, holders, scheme).has_work());
  }
  for (const ErasureScheme scheme : {ErasureScheme{4, 2}, {6, 3}, {1, 3}}) {
    const RepairPlan plan = plan_repair(map, availability, holders, scheme);
    EXPECT_EQ(plan.layout.scheme, scheme);
    EXPECT_EQ(plan.superseded.size(), 5);
  }
}

TEST(RepairPlan, SlowNodeIsTheLastChoiceForARebuild) {
  PlacementMap map("cluster");
  for (int node = 0; node < 5; ++node) map.update_member({std::to_string(node)});
  const Placement placement = map.place_chunk(kChunk.key.id, 3);
  const std::vector<NodeIndex>& primary_nodes = placement.primary_nodes;
  const std::vector<NodeIndex>& fallback_nodes = placement.fallback_nodes;
  std::vector availability(5, NodeAvailability::kWritable);
  availability[primary_nodes[2]] = NodeAvailability::kDead;
  availability[fallback_nodes[0]] = NodeAvailability::kSlow;
  const ChunkLayout layout{kChunk, {1, 2}};
  const std::vector<FragmentHolder> holders = {{{{layout, 0}}, primary_nodes[0]}, {{{layout, 1}}, primary_nodes[1]}};
  EXPECT_EQ(plan_repair(map, availability, holders).targets[2], fallback_nodes[1]);
  availability[fallback_nodes[1]] = NodeAvailability::kFull;
  EXPECT_EQ(plan_repair(map, availability, holders).targets[2], fallback_nodes[0]);
}

TEST(RepairScheduler, IdleWorkerTakesOverTheRestOfAnOverdueShard) {
  ManualClock clock;
  RepairScheduler scheduler(clock, std::array{GroupRange{0, 10}, GroupRange{10, 20}});
  ASSERT_TRUE(scheduler.assign_shard(0));
  ASSERT_TRUE(scheduler.assign_shard(1));
  clock.advance(10s);
  scheduler.record_progress(0, 10);
  scheduler.record_progress(1, 12);
  EXPECT_FALSE(scheduler.assign_shard(0));
  clock.advance(14s);
  const RepairScheduler::Assignment assignment = scheduler.assign_shard(0).value();
  EXPECT_EQ(assignment.groups.begin, 12);
  EXPECT_EQ(assignment.replaced_worker, 1);
  scheduler.record_progress(1, 20);
  EXPECT_FALSE(scheduler.is_finished());
  clock.advance(30s);
  EXPECT_FALSE(scheduler.assign_shard(1));
  EXPECT_FALSE(scheduler.assign_shard(2));
  scheduler.retire_worker(0);
  EXPECT_EQ(scheduler.assign_shard(2).value().groups.begin, 12);
  scheduler.record_progress(2, 20);
  EXPECT_TRUE(scheduler.is_finished());
}

}  // namespace
}  // namespace sparsefs::store
