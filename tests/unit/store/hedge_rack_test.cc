#include <gtest/gtest.h>

#include <random>
#include <set>

#include "store/placement_fixture.h"
#include "store/policy/put_planner.h"
#include "support/manual_clock.h"

namespace sparsefs::store {
namespace {

using Action = PutPlanner::Action;

constexpr ErasureScheme kScheme{4, 2};

// Whether the rack of `next` gets at most m fragments, whichever of it and `earlier_actions` succeed first.
bool keeps_rack_spread(const PlacementMap& map, std::span<const Action> earlier_actions, const Action& next) {
  std::set<uint8_t> indexes{next.index};
  for (const Action& action : earlier_actions) {
    if (map.get_failure_domain(action.node) == map.get_failure_domain(next.node)) indexes.insert(action.index);
  }
  return indexes.size() <= kScheme.parity_fragments;
}

TEST(HedgeRacks, OverdueAttemptStillCountsInItsRack) {
  std::mt19937 random(1);
  const PlacementMap map = make_map_with_alternates(12, 5);
  const std::vector<NodeIndex> nodes = map.list_serving_nodes();
  const ManualClock clock;
  size_t checked_count = 0;
  for (uint32_t group = 0; group < 2000; ++group) {
    NodeHealth health(clock);
    PutPlanner planner(health, clock, make_layout(group, kScheme));
    planner.begin_round(map);
    std::vector<Action> actions = planner.plan_requests();
    for (int step = 0; step < 3; ++step) {
      DownList list;
      std::ranges::sample(nodes, std::back_inserter(list.slow_nodes), 2, random);
      health.record_down_list(list);
      planner.update_request(random() % actions.size(), {RequestState::kOverdue});
      for (const Action& hedge : planner.plan_requests()) {
        const auto is_safe_choice = [&](NodeIndex node) {
          return !list.contains(node) && !std::ranges::contains(actions, node, &Action::node) &&
                 keeps_rack_spread(map, actions, {hedge.index, node});
        };
        if (std::ranges::any_of(nodes, is_safe_choice)) {
          ++checked_count;
          ASSERT_TRUE(is_safe_choice(hedge.node)) << "group " << group;
        }
        actions.push_back(hedge);
      }
    }
  }
  EXPECT_GT(checked_count, 2000);
}

TEST(HedgeRacks, HedgeLeavesARackOnlyIfTwoOfItsNodesAreLate) {
  const PlacementMap map = make_map_with_alternates(24, 4);
  const ManualClock clock;
  std::array<size_t, 2> same_rack_counts{};
  for (uint32_t group = 0; group < 200; ++group) {
    NodeHealth health(clock);
    PutPlanner planner(health, clock, make_layout(group / 2, kScheme));
    planner.begin_round(map);
    const NodeIndex late_node = planner.plan_requests().front().node;
    const auto is_in_rack = [&](NodeIndex node) {
      return map.get_failure_domain(node) == map.get_failure_domain(late_node);
    };
    std::vector<NodeIndex> others = map.list_serving_nodes();
    std::erase_if(others, [&](NodeIndex node) { return node == late_node || !is_in_rack(node); });
    health.record_straggler(late_node, 24);
    if (group % 2 == 1) health.record_straggler(others.front(), 24);
    planner.update_request(0, {RequestState::kOverdue});
    same_rack_counts.at(group % 2) += is_in_rack(planner.plan_requests().at(0).node);
  }
  EXPECT_GT(same_rack_counts[0], 50);
  EXPECT_EQ(same_rack_counts[1], 0);
}

}  // namespace
}  // namespace sparsefs::store
