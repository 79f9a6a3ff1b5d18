#include <gtest/gtest.h>

#include <random>
#include <set>

#include "store/placement_fixture.h"
#include "store/policy/get_planner.h"
#include "store/policy/put_planner.h"
#include "store/policy/scheme_predictor.h"
#include "support/manual_clock.h"

namespace sparsefs::store {
namespace {

using namespace std::chrono_literals;

constexpr RequestProgress kSuccess{RequestState::kSucceeded};
constexpr RequestProgress kOverdue{RequestState::kOverdue};
constexpr RequestProgress kAbsent{RequestState::kFailed, ErrorCode::kNotFound};
constexpr ByteRange kFirstBlock{0, format::kBlockSize};

class PlannerTest : public testing::Test {
 protected:
  std::vector<NodeIndex> begin_put() {
    put.begin_round(map);
    std::vector<NodeIndex> nodes;
    for (const PutPlanner::Action& action : put.plan_requests()) nodes.push_back(action.node);
    return nodes;
  }

  // Starts a read of one block whose primary node holds it and is late. Returns the number of hedge requests.
  size_t count_read_hedges() {
    GetPlanner get(health, map, layout, kFirstBlock);
    EXPECT_EQ(get.plan_requests().size(), 2);
    get.update_request(0, kOverdue);
    get.update_request(1, kAbsent);
    return std::ranges::count(get.plan_requests(), true, &GetPlanner::Action::is_hedge);
  }

  void record_overload() {
    for (NodeIndex node = 0; node < 20; ++node) health.record_success(node, {}, clock.now() - 1s);
  }

  ManualClock clock;
  NodeHealth health{clock};
  PlacementMap map = make_map_with_alternates(20);
  const ChunkLayout layout = make_layout(7, {4, 2});
  const Placement placement = map.place_chunk(layout.chunk.key.id, 6);
  PutPlanner put{health, clock, layout};
};

TEST_F(PlannerTest, PutLeavesAPrimaryNodeThatIsLoadedNearlyFullOrListed) {
  std::vector<NodeIndex> expected = placement.primary_nodes;
  health.record_start(expected[0], kMiB);
  health.record_nearly_full(expected[1]);
  health.record_start(placement.alternate_nodes[1], kMiB);
  health.record_down_list(DownList{{expected[2]}, {expected[3]}});
  std::copy_n(placement.alternate_nodes.begin(), 4, expected.begin());
  EXPECT_EQ(begin_put(), expected);
}

TEST_F(PlannerTest, PutWeighsUnacknowledgedBytesByTheRateOfTheirNode) {
  const auto [primary, alternate] = placement.get_candidates(0);
  for (const NodeIndex node : {primary, alternate}) {
    health.record_start(node, kMiB);
    health.record_end(node, kMiB);
    health.record_success(node, {.is_put = true}, clock.now() - (node == primary ? 120ms : 30ms));
  }
  health.record_start(primary, kMiB);
  health.record_start(alternate, 2 * kMiB);
  EXPECT_EQ(begin_put()[0], alternate);
  health.record_start(alternate, 3 * kMiB);
  EXPECT_EQ(begin_put()[0], primary);
}

TEST_F(PlannerTest, PutIgnoresLoadWithoutAlternates) {
  map = make_map(20);
  health.record_start(placement.primary_nodes[0], kMiB);
  EXPECT_EQ(begin_put(), placement.primary_nodes);
}

TEST_F(PlannerTest, PutHedgesToTheOtherCandidateAndThenToAFallbackNode) {
  begin_put();
  for (RequestId id = 0; id < 6; ++id) put.update_request(id, id == 2 ? kOverdue : kSuccess);
  EXPECT_EQ(put.plan_requests().at(0).node, placement.alternate_nodes[2]);
  put.update_request(6, {RequestState::kFailed});
  EXPECT_FALSE(std::ranges::contains(placement.get_candidates(2), put.plan_requests().at(0).node));
  EXPECT_FALSE(put.is_durable());
  clock.advance(3s);
  put.update_request(7, kSuccess);
  EXPECT_FALSE(put.should_wait());
  EXPECT_TRUE(put.is_durable());
  EXPECT_EQ(put.list_nodes_to_confirm().size(), 5);
  put.record_confirmation(put.list_nodes_to_confirm(), {});
  EXPECT_FALSE(put.is_durable());
}

TEST_F(PlannerTest, DownListChangesNeitherTheCodeNorTheRequiredFragments) {
  health.record_down_list(DownList{{0, 1, 2}});
  for (const ErasureScheme scheme : {ErasureScheme{1, 2}, {4, 2}}) {
    const size_t width = scheme.data_fragments + scheme.parity_fragments;
    map = make_map_with_alternates(width);
    PutPlanner planner(health, clock, make_layout(1, scheme));
    planner.begin_round(map);
    ASSERT_EQ(planner.plan_requests().size(), width);
    for (RequestId id = 0; id < width; ++id) planner.update_request(id, id == 0 ? kOverdue : kSuccess);
    EXPECT_TRUE(planner.should_wait());
    EXPECT_FALSE(planner.is_durable());
  }
}

TEST_F(PlannerTest, PutKeepsDistinctNodesAndTheRackLimitUnderAnyLoad) {
  std::mt19937 random(1);
  for (uint32_t group = 0; group < 300; ++group) {
    map = make_map_with_alternates(30 + random() % 20, 5 + random() % 15);
    health.record_down_list(DownList{{group % 30}});
    PutPlanner planner(health, clock, make_layout(group, {12, 3}));
    planner.begin_round(map);
    std::vector<NodeIndex> nodes;
    for (const PutPlanner::Action& action : planner.plan_requests()) {
      health.record_start(nodes.emplace_back(action.node), random() % kMiB);
    }
    ASSERT_EQ(std::set(nodes.begin(), nodes.end()).size(), 15);
    ASSERT_FALSE(std::ranges::contains(nodes, group % 30));
    const size_t limit = map.place_chunk(make_group_hash(group), 15).rack_limit;
    for (const NodeIndex node : nodes) ASSERT_LE(map.count_in_rack(node, nodes), limit) << group;
  }
}

TEST_F(PlannerTest, GetFromKnownSourcesStartsWithParityAndAsksNoOtherNode) {
  GetPlanner get(health, map, layout, {0, layout.chunk.length});
  for (uint8_t index = 1; index < 6; ++index) get.add_source({layout, index}, placement.primary_nodes[index]);
  get.use_only_known_sources();
  RequestId id = 0;
  // The chunk was swept after the listing.
  for (const size_t expected_count : {4, 0}) {
    const std::vector<GetPlanner::Action> actions = get.plan_requests();
    ASSERT_EQ(actions.size(), expected_count);
    for (const GetPlanner::Action& action : actions) {
      EXPECT_NE(action.node, placement.primary_nodes[0]);
      EXPECT_EQ(action.node, placement.primary_nodes[action.id.index]);
      get.update_request(id++, kAbsent);
    }
  }
  EXPECT_EQ(get.classify_failure(), ErrorCode::kCorrupt);
}

TEST_F(PlannerTest, GetAsksBothCandidatesAndNeedsOneRoundTrip) {
  GetPlanner get(health, map, layout, kFirstBlock);
  const std::vector<GetPlanner::Action> actions = get.plan_requests();
  ASSERT_EQ(actions.size(), 2);
  EXPECT_EQ((std::array{actions[0].node, actions[1].node}), placement.get_candidates(0));
  get.update_request(0, kAbsent);
  EXPECT_TRUE(get.plan_requests().empty());
  get.update_request(1, kSuccess);
  EXPECT_TRUE(get.plan_requests().empty());
  EXPECT_FALSE(get.should_wait());
  EXPECT_EQ(get.list_delivering_nodes(), std::vector{placement.alternate_nodes[0]});
}

TEST_F(PlannerTest, GetReportsAbsenceOnlyAfterEveryNodeHasAnswered) {
  GetPlanner get(health, map, layout, kFirstBlock);
  std::set<NodeIndex> searched_nodes;
  RequestId id = 0;
  for (auto actions = get.plan_requests(); !actions.empty(); actions = get.plan_requests()) {
    for (const GetPlanner::Action& action : actions) {
      EXPECT_EQ(get.classify_failure(), ErrorCode::kUnavailable);
      if (action.operation == Operation::kLocate) searched_nodes.insert(action.node);
      get.update_request(id++, action.operation == Operation::kLocate ? kSuccess : kAbsent);
    }
  }
  EXPECT_EQ(searched_nodes.size(), 20);
  EXPECT_EQ(get.classify_failure(), ErrorCode::kNotFound);
}

TEST_F(PlannerTest, ReadHedgesAddATwentiethToAnOverloadedStore) {
  for (int count = 0; count < 100; ++count) ASSERT_EQ(count_read_hedges(), 4);
  record_overload();
  while (count_read_hedges() > 0) continue;
  size_t hedged_block_count = 0;
  for (int count = 0; count < 1000; ++count) hedged_block_count += count_read_hedges();
  EXPECT_NEAR(hedged_block_count, 50, 4);
  clock.advance(3s);
  EXPECT_EQ(count_read_hedges() + count_read_hedges(), 8);
}

TEST_F(PlannerTest, GetWithoutBudgetDecodesAroundADownNodeButNotAroundASlowOne) {
  record_overload();
  while (count_read_hedges() > 0) continue;
  const std::vector<NodeIndex> nodes{placement.primary_nodes[0]};
  for (const bool is_down : {false, true}) {
    health.record_down_list(is_down ? DownList{nodes, {}} : DownList{{}, nodes});
    GetPlanner get(health, map, layout, kFirstBlock);
    ASSERT_EQ(get.plan_requests().size(), 1);
    get.update_request(0, kAbsent);
    EXPECT_EQ(get.plan_requests().size(), is_down ? 8 : 1);
  }
}

TEST(SchemePredictor, FollowsAConversionOnlyForChunksWithTheSameHint) {
  SchemePredictor predictor({12, 3});
  const format::ChunkRef chunk{.scheme_hint = {3, 2}};
  EXPECT_EQ(predictor.predict_scheme(chunk), (ErasureScheme{3, 2}));
  predictor.record_layout({chunk, {4, 2}});
  EXPECT_EQ(predictor.predict_scheme(chunk), (ErasureScheme{4, 2}));
  EXPECT_EQ(predictor.predict_scheme({}), (ErasureScheme{12, 3}));
}

}  // namespace
}  // namespace sparsefs::store
