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

// Chooses the node on which each fragment of one layout should end up.
class TargetSelector {
 public:
  TargetSelector(const PlacementMap& map, const Placement& placement, std::span<const NodeAvailability> availability,
                 std::span<const FragmentHolder> holders)
      : map_(map),
        placement_(placement),
        availability_(availability),
        holders_(holders),
        targets_(placement.primary_nodes.size(), kNoNode) {}

  std::vector<NodeIndex> select_targets(size_t data_count) {
    // Waiting for an absent candidate saves a rebuild, but only while the chunk can afford one more loss.
    const bool can_wait = list_indexes(holders_, false).size() > data_count;
    assign_targets([&](size_t index) { return find_holding_candidate(index); });
    assign_targets(
        [&](size_t index) { return can_wait && may_be_on_absent_node(index) ? kNoNode : select_candidate(index); });
    assign_targets([&](size_t index) {
      return find_holder(holders_, index, [&](NodeIndex node) {
        return map_.members()[node].state == ServerState::kActive && !std::ranges::contains(targets_, node);
      });
    });
    std::vector<NodeIndex> spare_nodes;
    assign_targets([&](size_t index) {
      if (can_wait && has_absent_candidate(index)) return kNoNode;
      if (spare_nodes.empty()) spare_nodes = list_spare_nodes();
      return map_.select_fallback_node(spare_nodes, targets_);
    });
    return targets_;
  }

 private:
  // Passes each fragment index without a target to `select_node`, which may return kNoNode.
  template <typename Selector>
  void assign_targets(const Selector& select_node) {
    for (size_t index = 0; index < targets_.size(); ++index) {
      if (targets_[index] == kNoNode) targets_[index] = select_node(index);
    }
  }

  bool is_writable(NodeIndex node) const { return node != kNoNode && availability_[node] <= NodeAvailability::kSlow; }

  bool has_absent_candidate(size_t index) const {
    return std::ranges::any_of(placement_.get_candidates(index), [&](NodeIndex node) {
      return node != kNoNode && availability_[node] == NodeAvailability::kAbsent;
    });
  }

  bool may_be_on_absent_node(size_t index) const {
    return has_absent_candidate(index) && !list_indexes(holders_, true).contains(index);
  }

  // Counts a damaged copy too.
  bool has_copy(size_t index, NodeIndex node) const {
    return std::ranges::any_of(holders_, [&](const FragmentHolder& holder) {
      return holder.node == node && holder.fragment.id.index == index;
    });
  }

  NodeIndex find_holding_candidate(size_t index) const {
    const auto [primary, alternate] = placement_.get_candidates(index);
    // A primary node refuses to delete a damaged copy, so that is overwritten even if the alternate has an intact one.
    if (holds_fragment(holders_, index, primary) || (is_writable(primary) && has_copy(index, primary))) return primary;
    return holds_fragment(holders_, index, alternate) ? alternate : kNoNode;
  }

  bool can_use_alternate(size_t index) const {
    const NodeIndex alternate = placement_.alternate_nodes[index];
    return is_writable(alternate) && std::ranges::none_of(holders_, [&](const FragmentHolder& holder) {
             return holder.node == alternate && holder.fragment.id.index != index;
           });
  }

  NodeIndex select_candidate(size_t index) const {
    const auto [primary, alternate] = placement_.get_candidates(index);
    if (!can_use_alternate(index)) return is_writable(primary) ? primary : kNoNode;
    if (!is_writable(primary)) return alternate;
    if (has_copy(index, alternate)) return alternate;  // Overwrites a damaged copy.
    if (availability_[primary] != availability_[alternate]) {
      return availability_[primary] < availability_[alternate] ? primary : alternate;
    }
    // Moves fill the node that a change of the membership has made a candidate. Rebuilds refill a replaced disk.
    return list_indexes(holders_, false).contains(index) ? placement_.newest_nodes[index] : primary;
  }

  // The primary node of a fragment that is on its alternate is spare too.
  std::vector<NodeIndex> list_spare_nodes() const {
    std::vector<NodeIndex> nodes = placement_.fallback_nodes;
    nodes.insert(nodes.end(), placement_.primary_nodes.begin(), placement_.primary_nodes.end());
    std::erase_if(nodes, [&](NodeIndex node) { return !is_writable(node); });
    std::ranges::stable_sort(nodes, {}, [&](NodeIndex node) { return availability_[node]; });
    return nodes;
  }

  const PlacementMap& map_;
  const Placement& placement_;
  const std::span<const NodeAvailability> availability_;
  const std::span<const FragmentHolder> holders_;
  std::vector<NodeIndex> targets_;  // By fragment index.
};

// `holders` are those of `layout`, and may be none.
RepairPlan plan_layout(GroupPlacements& placements, std::span<const NodeAvailability> availability,
                       const ChunkLayout& layout, std::span<const FragmentHolder> holders) {
  const PlacementMap& map = placements.map();
  const Placement& placement = placements.place_layout(layout);
  RepairPlan plan{
      .is_recoverable = true,
      .layout = layout,
      .targets = TargetSelector(map, placement, availability, holders).select_targets(layout.count_data_fragments())};
  for (size_t index = 0; index < plan.targets.size(); ++index) {
    const NodeIndex target = plan.targets[index];
    if (target == kNoNode || holds_fragment(holders, index, target)) continue;
    plan.transfers.emplace_back(index, find_holder(holders, index, [](NodeIndex) { return true; }), target);
  }
  if (!plan.is_complete()) return plan;
  // Two passes may pick different targets, so a copy justifies deleting only those of a lower rank: the primary node,
  // the alternate, other active nodes, inactive nodes. All passes under one version agree on those ranks.
  for (const FragmentHolder& holder : holders) {
    const NodeIndex target = plan.targets[holder.fragment.id.index];
    const auto [primary, alternate] = placement.get_candidates(holder.fragment.id.index);
    if (holder.node == target || holder.node == primary) continue;
    if (target == primary || target == alternate || map.members()[holder.node].state != ServerState::kActive) {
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
  if (should_convert_layout(greatest, configured_scheme)) schemes.push_back(configured_scheme);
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

bool should_convert_layout(const ChunkLayout& layout, ErasureScheme configured_scheme) {
  if (configured_scheme <= layout.scheme || configured_scheme.data_fragments > kMaxDataFragments ||
      configured_scheme.parity_fragments > kMaxParityFragments) {
    return false;
  }
  return configured_scheme.parity_fragments > layout.scheme.parity_fragments ||
         ChunkLayout{layout.chunk, configured_scheme}.count_fragments() > layout.count_fragments();
}

void sort_holders(std::vector<FragmentHolder>& holders) {
  std::ranges::sort(holders, [](const FragmentHolder& left, const FragmentHolder& right) {
    return left.fragment.id < right.fragment.id || (left.fragment.id == right.fragment.id && left.node < right.node);
  });
}

const Placement& GroupPlacements::place_layout(const ChunkLayout& layout) {
  const uint32_t group = get_placement_group(layout.chunk.key.id);
  if (std::exchange(group_, group) != group) placements_.clear();
  const auto [entry, is_new] = placements_.try_emplace(layout.count_fragments());
  if (is_new) entry->second = map_.place_chunk(layout.chunk.key.id, layout.count_fragments());
  return entry->second;
}

RepairPlan plan_repair(const PlacementMap& map, std::span<const NodeAvailability> availability,
                       std::span<const FragmentHolder> holders, ErasureScheme configured_scheme) {
  GroupPlacements placements(map);
  return plan_repair(placements, availability, holders, configured_scheme);
}

// Only lesser schemes are ever deleted, so concurrent passes cannot delete each other's results.
RepairPlan plan_repair(GroupPlacements& placements, std::span<const NodeAvailability> availability,
                       std::span<const FragmentHolder> holders, ErasureScheme configured_scheme) {
  const PlacementMap& map = placements.map();
  const Redundancy redundancy = assess_redundancy(holders);
  if (!redundancy.is_readable()) return {};
  RepairPlan best_plan;
  for (const ErasureScheme scheme : list_candidate_schemes(holders, configured_scheme)) {
    const auto scheme_holders = std::ranges::equal_range(holders, scheme, {}, get_scheme);
    RepairPlan plan = plan_layout(placements, availability, {redundancy.layout.chunk, scheme}, scheme_holders);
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
