#include "store/policy/repair_plan.h"

#include <bitset>
#include <ranges>
#include <set>

namespace sparsefs::store {
namespace {

// Returns the first node that has an intact copy of fragment `index` and satisfies `is_eligible`, or kNoNode.
template <typename Predicate>
NodeIndex find_holder(std::span<const FragmentHolder> holders, size_t index, Predicate is_eligible) {
  const auto holder = std::ranges::find_if(holders, [&](const FragmentHolder& candidate) {
    return candidate.fragment.id.index == index && !candidate.fragment.is_damaged && is_eligible(candidate.node);
  });
  return holder == holders.end() ? kNoNode : holder->node;
}

bool holds_fragment(std::span<const FragmentHolder> holders, size_t index, NodeIndex node) {
  return find_holder(holders, index, [&](NodeIndex holder) { return holder == node; }) != kNoNode;
}

// One augmenting step of bipartite matching between fragment indexes and nodes.
bool assign_node(std::span<const FragmentHolder> holders, uint8_t index, std::map<NodeIndex, uint8_t>& assignments,
                 std::set<NodeIndex>& visited) {
  const NodeIndex node = find_holder(holders, index, [&](NodeIndex candidate) {
    return visited.insert(candidate).second &&
           (!assignments.contains(candidate) || assign_node(holders, assignments[candidate], assignments, visited));
  });
  if (node != kNoNode) assignments[node] = index;
  return node != kNoNode;
}

std::set<uint8_t> list_indexes(std::span<const FragmentHolder> holders, bool include_damaged) {
  std::set<uint8_t> indexes;
  for (const FragmentHolder& holder : holders) {
    if (include_damaged || !holder.fragment.is_damaged) indexes.insert(holder.fragment.id.index);
  }
  return indexes;
}

std::vector<NodeIndex> select_targets(const PlacementMap& map, const ChunkLayout& layout, const Placement& placement,
                                      std::span<const NodeAvailability> availability,
                                      std::span<const FragmentHolder> holders) {
  const auto is_writable = [&](NodeIndex node) { return availability[node] <= NodeAvailability::kSlow; };
  std::vector<NodeIndex> targets = placement.primary_nodes;
  for (size_t index = 0; index < targets.size(); ++index) {
    const NodeIndex primary = targets[index];
    if (primary != kNoNode && !is_writable(primary) && !holds_fragment(holders, index, primary))
      targets[index] = kNoNode;
  }
  for (size_t index = 0; index < targets.size(); ++index) {
    if (targets[index] != kNoNode) continue;
    targets[index] = find_holder(holders, index, [&](NodeIndex node) {
      return map.members()[node].state == ServerState::kActive && !std::ranges::contains(targets, node);
    });
  }
  // Waiting for an absent primary node saves a rebuild, but only while the chunk can afford one more loss.
  const bool can_wait = list_indexes(holders, false).size() > layout.count_data_fragments();
  std::vector<NodeIndex> fallback_nodes;
  std::ranges::copy_if(placement.fallback_nodes, std::back_inserter(fallback_nodes), is_writable);
  std::ranges::stable_sort(fallback_nodes, {}, [&](NodeIndex node) { return availability[node]; });
  for (size_t index = 0; index < targets.size(); ++index) {
    const NodeIndex primary = placement.primary_nodes[index];
    const bool is_deferred = can_wait && primary != kNoNode && availability[primary] == NodeAvailability::kAbsent;
    if (targets[index] == kNoNode && !is_deferred) targets[index] = map.select_fallback_node(fallback_nodes, targets);
  }
  return targets;
}

// `holders` are those of `layout`, and may be none.
RepairPlan plan_layout(const PlacementMap& map, std::span<const NodeAvailability> availability,
                       const ChunkLayout& layout, std::span<const FragmentHolder> holders) {
  const Placement placement = map.place_chunk(layout.chunk.key.id, layout.count_fragments());
  RepairPlan plan{.is_recoverable = true,
                  .layout = layout,
                  .targets = select_targets(map, layout, placement, availability, holders)};
  for (size_t index = 0; index < plan.targets.size(); ++index) {
    const NodeIndex target = plan.targets[index];
    if (target == kNoNode || holds_fragment(holders, index, target)) continue;
    plan.transfers.emplace_back(index, find_holder(holders, index, [](NodeIndex) { return true; }), target);
  }
  if (!plan.is_complete()) return plan;
  // Two passes may pick different fallback nodes, so one fallback node's copy never justifies deleting another's. All
  // passes under one version agree on the primary nodes and on the inactive nodes.
  for (const FragmentHolder& holder : holders) {
    const NodeIndex target = plan.targets[holder.fragment.id.index];
    if (holder.node != target && (target == placement.primary_nodes[holder.fragment.id.index] ||
                                  map.members()[holder.node].state != ServerState::kActive)) {
      plan.surplus.push_back(holder);
    }
  }
  return plan;
}

ErasureScheme get_scheme(const FragmentHolder& holder) { return holder.fragment.id.layout.scheme; }

bool have_same_scheme(const FragmentHolder& left, const FragmentHolder& right) {
  return get_scheme(left) == get_scheme(right);
}

// Returns the schemes that the chunk has or should get, the greatest first.
std::vector<ErasureScheme> list_candidate_schemes(std::span<const FragmentHolder> holders,
                                                  ErasureScheme configured_scheme) {
  std::vector<ErasureScheme> schemes;
  const ChunkLayout& greatest = holders.back().fragment.id.layout;
  if (configured_scheme.parity_fragments == greatest.scheme.parity_fragments && configured_scheme > greatest.scheme &&
      configured_scheme.data_fragments <= kMaxDataFragments &&
      ChunkLayout{greatest.chunk, configured_scheme}.count_fragments() > greatest.count_fragments()) {
    schemes.push_back(configured_scheme);
  }
  for (const FragmentHolder& holder : holders | std::views::reverse) {
    if (!std::ranges::contains(schemes, get_scheme(holder))) schemes.push_back(get_scheme(holder));
  }
  return schemes;
}

bool spreads_over_racks(const PlacementMap& map, const RepairPlan& plan) {
  if (plan.transfers.empty() || !plan.is_complete()) return false;
  const auto get_domain = [&](NodeIndex node) { return map.get_failure_domain(node); };
  return std::ranges::all_of(plan.targets, [&](NodeIndex node) {
    return std::ranges::count(plan.targets, get_domain(node), get_domain) <= plan.layout.scheme.parity_fragments;
  });
}

bool is_readable_without_domain(const PlacementMap& map, std::span<const FragmentHolder> holders, uint32_t domain) {
  return std::ranges::any_of(holders | std::views::chunk_by(have_same_scheme), [&](const auto& scheme_holders) {
    std::bitset<kMaxDataFragments + kMaxParityFragments> indexes;
    for (const auto& [fragment, node] : scheme_holders) {
      if (!fragment.is_damaged && map.get_failure_domain(node) != domain) indexes.set(fragment.id.index);
    }
    return indexes.count() >= scheme_holders.front().fragment.id.layout.count_data_fragments();
  });
}

}  // namespace

void sort_holders(std::vector<FragmentHolder>& holders) {
  std::ranges::sort(holders, [](const FragmentHolder& left, const FragmentHolder& right) {
    return left.fragment.id < right.fragment.id || (left.fragment.id == right.fragment.id && left.node < right.node);
  });
}

// Only lesser schemes are ever deleted, so concurrent passes cannot delete each other's results.
RepairPlan plan_repair(const PlacementMap& map, std::span<const NodeAvailability> availability,
                       std::span<const FragmentHolder> holders, ErasureScheme configured_scheme) {
  const Redundancy redundancy = assess_redundancy(holders);
  if (!redundancy.is_readable()) return {};
  RepairPlan best_plan;
  for (const ErasureScheme scheme : list_candidate_schemes(holders, configured_scheme)) {
    const auto scheme_holders = std::ranges::equal_range(holders, scheme, {}, get_scheme);
    RepairPlan plan = plan_layout(map, availability, {redundancy.layout.chunk, scheme}, scheme_holders);
    plan.restores_redundancy =
        (!redundancy.is_full() && std::ranges::contains(plan.transfers, kNoNode, &RepairPlan::Transfer::source)) ||
        (spreads_over_racks(map, plan) && depends_on_one_rack(map, holders));
    if (plan.is_complete()) {
      plan.superseded.assign(holders.begin(), scheme_holders.begin());
      return plan;
    }
    if (scheme == redundancy.layout.scheme) best_plan = std::move(plan);
  }
  return best_plan;
}

Redundancy assess_redundancy(std::span<const FragmentHolder> holders) {
  const auto get_rank = [](const Redundancy& state) {
    return std::tuple(state.is_readable(), state.is_full(),
                      static_cast<int64_t>(state.intact_count) - state.layout.count_data_fragments());
  };
  std::optional<Redundancy> best;
  for (const auto scheme_holders : holders | std::views::chunk_by(have_same_scheme)) {
    const Redundancy state{scheme_holders.front().fragment.id.layout, count_independent_fragments(scheme_holders),
                           list_indexes(scheme_holders, true).size()};
    if (!best || get_rank(state) >= get_rank(*best)) best = state;
  }
  CHECK(best.has_value());
  return *best;
}

bool depends_on_one_rack(const PlacementMap& map, std::span<const FragmentHolder> holders) {
  const auto is_in_required_rack = [&](const FragmentHolder& holder) {
    return !is_readable_without_domain(map, holders, map.get_failure_domain(holder.node));
  };
  if (std::ranges::none_of(holders, is_in_required_rack)) return false;
  const ErasureScheme scheme = get_scheme(holders.back());
  return map.can_survive_rack_loss(scheme.data_fragments, scheme.parity_fragments);
}

size_t count_independent_fragments(std::span<const FragmentHolder> holders) {
  std::map<NodeIndex, uint8_t> assignments;
  for (const uint8_t index : list_indexes(holders, false)) {
    std::set<NodeIndex> visited;
    assign_node(holders, index, assignments, visited);
  }
  return assignments.size();
}

}  // namespace sparsefs::store
