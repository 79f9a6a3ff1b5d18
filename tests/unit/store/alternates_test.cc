// The second candidate of each fragment, in placement and in repair plans.

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "store/placement_fixture.h"
#include "store/policy/default_scheme.h"
#include "store/policy/repair_plan.h"

namespace sparsefs::store {
namespace {

TEST(Alternates, ChangeNoPrimaryNodeAndKeepEveryChoiceWithinTheRackLimit) {
  std::mt19937 random(1);
  for (const size_t rack_count : {0, 3, 10}) {
    PlacementMap plain_map = make_map(5, rack_count);
    for (uint32_t step = 0; step < 120; ++step) {
      StoreMember member = make_member(std::min<size_t>(random() % 40, plain_map.members().size()), rack_count);
      if (random() % 4 == 0) member.state = ServerState::kDraining;
      plain_map.update_member(member);
      PlacementMap map = plain_map;
      map.enable_alternates();
      const Placement plain = plain_map.place_chunk(make_group_hash(step), 6);
      const Placement placement = map.place_chunk(make_group_hash(step), 6);
      ASSERT_EQ(plain.alternate_nodes, std::vector(6, kNoNode));
      ASSERT_EQ(placement.primary_nodes, plain.primary_nodes);
      const std::vector<NodeIndex> candidates = placement.list_candidates();
      ASSERT_EQ(std::set(candidates.begin(), candidates.end()).size(), candidates.size());
      for (const NodeIndex node : candidates) {
        ASSERT_EQ(map.members()[node].state, ServerState::kActive);
        size_t index_count = 0;
        for (size_t index = 0; index < 6; ++index)
          index_count += map.count_in_rack(node, placement.get_candidates(index)) > 0;
        ASSERT_LE(index_count, plain.rack_limit);
      }
    }
  }
}

TEST(Alternates, ExistForEveryFragmentInEqualRacks) {
  for (const auto [node_count, rack_count, width] :
       {std::array{12, 0, 6}, {12, 3, 6}, {30, 5, 15}, {96, 8, 15}, {100, 10, 15}, {100, 20, 15}}) {
    const PlacementMap map = make_map_with_alternates(node_count, rack_count);
    for (uint32_t group = 0; group < 100; ++group) {
      ASSERT_EQ(map.place_chunk(make_group_hash(group), width).list_candidates().size(), 2 * width);
    }
  }
}

TEST(Alternates, ScarceOnesAreSharedEvenlyAmongThePrimaryNodes) {
  const PlacementMap map = make_map_with_alternates(7);
  std::array<int, 7> counts{};
  for (uint32_t group = 0; group < 7000; ++group) {
    const Placement placement = map.place_chunk(make_group_hash(group), 6);
    for (size_t index = 0; index < 6; ++index) {
      counts[placement.primary_nodes[index]] += placement.alternate_nodes[index] != kNoNode;
    }
  }
  for (const int count : counts) EXPECT_NEAR(count, 1000, 120);
}

TEST(Alternates, JoinDisplacesAboutOneAndAHalfTimesTheNewNodesShare) {
  for (const size_t rack_count : {0, 5, 10}) {
    const PlacementMap before = make_map_with_alternates(50, rack_count);
    const PlacementMap after = make_map_with_alternates(51, rack_count);
    double displaced_count = 0;
    double gained_count = 0;
    for (uint32_t group = 0; group < 300; ++group) {
      const Placement previous = before.place_chunk(make_group_hash(group), 15);
      const Placement next = after.place_chunk(make_group_hash(group), 15);
      gained_count += std::ranges::count(next.list_candidates(), 50);
      for (size_t index = 0; index < 15; ++index) {
        for (const NodeIndex node : previous.get_candidates(index)) {
          displaced_count += !std::ranges::contains(next.get_candidates(index), node);
        }
      }
    }
    RecordProperty(std::format("ratio_with_{}_racks", rack_count), std::to_string(displaced_count / gained_count));
    EXPECT_LT(displaced_count / gained_count, 1.7) << rack_count;
  }
}

class AlternateRepairTest : public testing::Test {
 protected:
  void add_holder(size_t index, NodeIndex node) { holders.push_back({{{layout, static_cast<uint8_t>(index)}}, node}); }

  RepairPlan make_plan() {
    sort_holders(holders);
    return plan_repair(map, availability, holders);
  }

  PlacementMap map = make_map_with_alternates(20);
  ChunkLayout layout = make_layout(7, {4, 2});
  Placement placement = map.place_chunk(layout.chunk.key.id, 6);
  std::vector<NodeAvailability> availability = std::vector(20, NodeAvailability::kWritable);
  std::vector<FragmentHolder> holders;
};

TEST_F(AlternateRepairTest, CopyJustifiesDeletingOnlyThoseOfALowerRank) {
  for (size_t index = 0; index < 6; ++index) add_holder(index, placement.get_candidates(index)[index % 2]);
  EXPECT_FALSE(make_plan().has_work());
  add_holder(0, placement.alternate_nodes[0]);
  add_holder(1, placement.fallback_nodes.back());
  const RepairPlan plan = make_plan();
  EXPECT_TRUE(plan.transfers.empty());
  ASSERT_EQ(plan.surplus.size(), 2);
  EXPECT_EQ(plan.surplus[0].node, placement.alternate_nodes[0]);
  EXPECT_EQ(plan.surplus[1].node, placement.fallback_nodes.back());
}

TEST_F(AlternateRepairTest, DamagedCopyOnThePrimaryNodeIsOverwrittenFromTheAlternate) {
  for (size_t index = 0; index < 6; ++index) add_holder(index, placement.primary_nodes[index]);
  holders.front().fragment.is_damaged = true;
  add_holder(0, placement.alternate_nodes[0]);
  const RepairPlan plan = make_plan();
  ASSERT_EQ(plan.transfers.size(), 1);
  EXPECT_EQ(plan.transfers[0].source, placement.alternate_nodes[0]);
  EXPECT_EQ(plan.transfers[0].target, placement.primary_nodes[0]);
  availability[placement.primary_nodes[0]] = NodeAvailability::kFull;
  EXPECT_FALSE(make_plan().has_work());
}

TEST_F(AlternateRepairTest, WaitsForEitherAbsentCandidateAndRebuildsOnTheOtherOnceItIsDead) {
  for (size_t index = 1; index < 6; ++index) add_holder(index, placement.primary_nodes[index]);
  for (const size_t choice : {0, 1}) {
    NodeAvailability& state = availability[placement.get_candidates(0)[choice]];
    state = NodeAvailability::kAbsent;
    EXPECT_FALSE(make_plan().has_work());
    state = NodeAvailability::kDead;
    EXPECT_EQ(make_plan().targets[0], placement.get_candidates(0)[1 - choice]);
    state = NodeAvailability::kWritable;
  }
}

TEST_F(AlternateRepairTest, OnePassBringsAnyArrangementToCandidatesWithinTheRackLimit) {
  std::mt19937 random(1);
  for (uint32_t group = 0; group < 1000; ++group) {
    const size_t node_count = 7 + random() % 14;
    map = make_map_with_alternates(node_count, 3 + random() % 5);
    layout = make_layout(group, {4, 2});
    placement = map.place_chunk(layout.chunk.key.id, 6);
    holders.clear();
    for (size_t index = random() % 3; index < 6; ++index) {
      std::set<NodeIndex> nodes{placement.get_candidates(index)[random() % 2]};
      if (nodes.erase(kNoNode) > 0 || random() % 4 == 0) nodes.insert(random() % node_count);
      for (const NodeIndex node : nodes) add_holder(index, node);
    }
    const RepairPlan plan = make_plan();
    ASSERT_TRUE(plan.is_complete());
    for (const RepairPlan::Transfer& transfer : plan.transfers) add_holder(transfer.index, transfer.target);
    for (const auto& [fragment, node] : plan.surplus) {
      ASSERT_NE(node, placement.primary_nodes[fragment.id.index]);
      std::erase_if(holders,
                    [&](const auto& holder) { return holder.node == node && holder.fragment.id == fragment.id; });
    }
    ASSERT_FALSE(make_plan().has_work()) << group;
    ASSERT_EQ(holders.size(), 6);
    for (const auto& [fragment, node] : holders) {
      ASSERT_TRUE(std::ranges::contains(placement.get_candidates(fragment.id.index), node));
      ASSERT_LE(map.count_in_rack(node, plan.targets), placement.rack_limit);
    }
  }
}

TEST(DefaultScheme, IsWideFromThirtyMachinesUnlessThatLosesRackSurvival) {
  const std::vector<std::tuple<size_t, size_t, ErasureScheme>> cases = {
      {1, 1, {1, 0}},   {5, 1, {1, 2}},   {6, 1, {4, 2}},  {29, 1, {4, 2}}, {30, 1, {12, 3}},
      {1, 30, {12, 3}}, {2, 15, {12, 3}}, {3, 10, {4, 2}}, {4, 25, {4, 2}}, {5, 6, {12, 3}}};
  for (const auto& [rack_count, rack_size, expected] : cases) {
    EXPECT_EQ(choose_default_scheme(std::vector(rack_count, rack_size)), expected) << rack_count << " " << rack_size;
  }
  EXPECT_EQ(choose_default_scheme(std::vector<size_t>{10, 10, 10, 10, 2}), (ErasureScheme{4, 2}));
}

TEST(DefaultScheme, ExistingClusterKeepsAnErasureCodeThatFits) {
  EXPECT_EQ(choose_default_scheme(std::vector<size_t>(100, 1), {{4, 2}}), (ErasureScheme{4, 2}));
  EXPECT_EQ(choose_default_scheme(std::vector<size_t>(15, 1), {{12, 3}}), (ErasureScheme{12, 3}));
  EXPECT_EQ(choose_default_scheme(std::vector<size_t>(14, 1), {{12, 3}}), (ErasureScheme{4, 2}));
  EXPECT_EQ(choose_default_scheme(std::vector<size_t>(3, 1), {{1, 0}}), (ErasureScheme{1, 2}));
}

}  // namespace
}  // namespace sparsefs::store
