#include "store/policy/placement.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "store/placement_fixture.h"
#include "store/policy/repair_plan.h"

namespace sparsefs::store {
namespace {

TEST(Placement, OneMembershipChangeMovesOnlyThatNodesFragments) {
  for (const size_t rack_count : {0, 4}) {
    PlacementMap map = make_map(6, rack_count);
    std::mt19937 random(1);
    for (int step = 0; step < 40; ++step) {
      const PlacementMap previous = map;
      const NodeIndex node = random() % (map.members().size() + 1);
      StoreMember member = make_member(node, rack_count);
      if (node < map.members().size() && map.members()[node].state == ServerState::kActive) {
        member.state = ServerState::kDraining;
      }
      map.update_member(member);
      for (uint32_t group = 0; group < 200; ++group) {
        const auto before = previous.place_chunk(make_group_hash(group), 6).primary_nodes;
        const auto after = map.place_chunk(make_group_hash(group), 6).primary_nodes;
        for (size_t index = 0; index < 6; ++index) {
          ASSERT_TRUE(before[index] == after[index] || before[index] == node || after[index] == node);
        }
      }
    }
  }
}

TEST(Placement, EveryNodeGetsAnEqualShareOfEachFragmentIndex) {
  const PlacementMap map = make_map(12);
  std::map<std::pair<NodeIndex, size_t>, int> counts;
  for (uint32_t group = 0; group < kGroupCount; ++group) {
    const auto primary_nodes = map.place_chunk(make_group_hash(group), 6).primary_nodes;
    for (size_t index = 0; index < 6; ++index) ++counts[{primary_nodes[index], index}];
  }
  ASSERT_EQ(counts.size(), 12 * 6);
  for (const auto& [key, count] : counts) EXPECT_NEAR(count, kGroupCount / 12.0, kGroupCount / 12.0 * 0.05);
}

TEST(Placement, FragmentsAndTheirFallbackNodesSpreadOverRacks) {
  const PlacementMap map = make_map(14, 3);
  for (uint32_t group = 0; group < 500; ++group) {
    Placement placement = map.place_chunk(make_group_hash(group), 6);
    ASSERT_EQ(std::set(placement.primary_nodes.begin(), placement.primary_nodes.end()).size(), 6);
    ASSERT_EQ(placement.fallback_nodes.size(), 8);
    for (const NodeIndex rack : {0, 1, 2}) {
      ASSERT_EQ(std::ranges::count_if(placement.primary_nodes, [&](NodeIndex node) { return node % 3 == rack; }), 2);
    }
    const NodeIndex failed_node = std::exchange(placement.primary_nodes[0], kNoNode);
    ASSERT_EQ(map.select_fallback_node(placement.fallback_nodes, placement.primary_nodes) % 3, failed_node % 3);
  }
}

// Stored data depends on these values: a change of the hash or of the ranking would move every fragment.
TEST(Placement, IsStableAcrossVersions) {
  EXPECT_EQ(make_map(10).place_chunk(make_group_hash(12345), 6).primary_nodes,
            (std::vector<NodeIndex>{5, 0, 7, 2, 8, 6}));
}

TEST(Placement, MapSurvivesSerializationAndRefusesANewerFormat) {
  PlacementMap map = make_map(8, 3);
  map.update_member({"store-1", "other:2", "rack-1", ServerState::kDraining});
  std::string text = map.serialize();
  const PlacementMap parsed = PlacementMap::parse(text).value();
  EXPECT_EQ(parsed.serialize(), text);
  EXPECT_EQ(parsed.place_chunk({}, 6).primary_nodes, map.place_chunk({}, 6).primary_nodes);
  EXPECT_TRUE(has_error_code(PlacementMap::parse(text.substr(1)), ErrorCode::kCorrupt));
  text.replace(text.find("\"format\":1"), 10, "\"format\":2");
  EXPECT_TRUE(has_error_code(PlacementMap::parse(text), ErrorCode::kUnsupported));
}

class RepairPlanTest : public testing::Test {
 protected:
  FragmentHolder make_holder(uint8_t index, NodeIndex node) const { return {{{layout, index}}, node}; }

  const PlacementMap map = make_map(6);
  const ChunkLayout layout{{{1, {}}, 100}, {1, 2}};
  const Placement placement = map.place_chunk({}, 3);
  std::vector<NodeAvailability> availability = std::vector(6, NodeAvailability::kWritable);
  std::vector<FragmentHolder> holders = {make_holder(0, placement.primary_nodes[0]),
                                         make_holder(1, placement.primary_nodes[1])};
};

TEST_F(RepairPlanTest, WaitsForAnAbsentPrimaryNodeOnlyWhileTheChunkSurvivesAnotherLoss) {
  availability[placement.primary_nodes[2]] = NodeAvailability::kAbsent;
  EXPECT_TRUE(plan_repair(map, availability, holders).transfers.empty());
  availability[placement.primary_nodes[1]] = NodeAvailability::kAbsent;
  holders.pop_back();
  EXPECT_EQ(plan_repair(map, availability, holders).transfers.size(), 2);
}

TEST_F(RepairPlanTest, OnlyTheHomesCopyJustifiesADeletion) {
  holders.push_back(make_holder(2, placement.fallback_nodes[0]));
  holders.push_back(make_holder(2, placement.fallback_nodes[1]));
  EXPECT_EQ(plan_repair(map, availability, holders).surplus.size(), 2);
  availability[placement.primary_nodes[2]] = NodeAvailability::kDead;
  const RepairPlan plan = plan_repair(map, availability, holders);
  EXPECT_TRUE(plan.is_complete() && plan.transfers.empty() && plan.surplus.empty());
}

TEST_F(RepairPlanTest, TwoFragmentsOnOneNodeCountOnce) {
  holders.push_back(make_holder(2, placement.primary_nodes[0]));
  EXPECT_EQ(count_independent_fragments(holders), 2);
  holders.push_back(make_holder(0, placement.fallback_nodes[0]));
  EXPECT_EQ(count_independent_fragments(holders), 3);
}

}  // namespace
}  // namespace sparsefs::store
