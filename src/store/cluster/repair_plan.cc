#include "store/cluster/repair_plan.h"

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

std::vector<NodeIndex> select_targets(const PlacementMap& map, const Placement& placement,
                                      std::span<const NodeAvailability> availability,
                                      std::span<const FragmentHolder> holders) {
  const auto is_writable = [&](NodeIndex node) { return availability[node] == NodeAvailability::kWritable; };
  std::vector<NodeIndex> targets = placement.homes;
  for (size_t index = 0; index < targets.size(); ++index) {
    const NodeIndex home = targets[index];
    if (home != kNoNode && !is_writable(home) && !holds_fragment(holders, index, home)) targets[index] = kNoNode;
  }
  for (size_t index = 0; index < targets.size(); ++index) {
    if (targets[index] != kNoNode) continue;
    targets[index] = find_holder(holders, index, [&](NodeIndex node) {
      return map.members()[node].state == ServerState::kActive && !std::ranges::contains(targets, node);
    });
  }
  // Waiting for an absent home saves a rebuild, but only while the chunk can afford one more loss.
  const bool can_wait = list_indexes(holders, false).size() > holders.front().fragment.id.layout.count_data_fragments();
  std::vector<NodeIndex> spares;
  std::ranges::copy_if(placement.spares, std::back_inserter(spares), is_writable);
  for (size_t index = 0; index < targets.size(); ++index) {
    const NodeIndex home = placement.homes[index];
    const bool is_deferred = can_wait && home != kNoNode && availability[home] == NodeAvailability::kAbsent;
    if (targets[index] == kNoNode && !is_deferred) targets[index] = map.select_spare(spares, targets);
  }
  return targets;
}

}  // namespace

RepairPlan plan_repair(const PlacementMap& map, std::span<const NodeAvailability> availability,
                       std::span<const FragmentHolder> holders) {
  const ChunkLayout& layout = holders.front().fragment.id.layout;
  RepairPlan plan;
  // A damaged fragment still has intact blocks, which may be enough.
  plan.is_recoverable = list_indexes(holders, true).size() >= layout.count_data_fragments();
  if (!plan.is_recoverable) return plan;

  const Placement placement = map.place_chunk(layout.chunk.key.id, layout.count_fragments());
  plan.targets = select_targets(map, placement, availability, holders);
  for (size_t index = 0; index < plan.targets.size(); ++index) {
    const NodeIndex target = plan.targets[index];
    if (target == kNoNode || holds_fragment(holders, index, target)) continue;
    plan.transfers.emplace_back(index, find_holder(holders, index, [](NodeIndex) { return true; }), target);
  }
  if (!plan.is_complete()) return plan;
  // Two passes may pick different spares, so one spare's copy never justifies deleting another's. All passes under one
  // version agree on the homes and on the inactive nodes.
  for (const FragmentHolder& holder : holders) {
    const NodeIndex target = plan.targets[holder.fragment.id.index];
    if (holder.node != target && (target == placement.homes[holder.fragment.id.index] ||
                                  map.members()[holder.node].state != ServerState::kActive)) {
      plan.surplus.push_back(holder);
    }
  }
  return plan;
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
