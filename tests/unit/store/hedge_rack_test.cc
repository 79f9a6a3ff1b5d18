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

}  // namespace
}  // namespace sparsefs::store
