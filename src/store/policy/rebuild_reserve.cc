#include "store/policy/rebuild_reserve.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace sparsefs::store {
namespace {

size_t count_replaceable_nodes(size_t node_count, size_t required_count, ErasureScheme scheme) {
  return std::min<size_t>(scheme.parity_fragments, node_count - std::min(node_count, required_count));
}

// Raises the `reserves` of `nodes` so that they can replace their `replaceable_count` largest ones.
void reserve_among_nodes(std::span<const NodeIndex> nodes, size_t replaceable_count,
                         const std::map<NodeIndex, NodeSpace>& spaces, std::map<NodeIndex, uint64_t>& reserves) {
  std::vector<double> capacities;
  double free_bytes = 0;
  for (const NodeIndex node : nodes) {
    if (!spaces.contains(node)) continue;
    capacities.push_back(spaces.at(node).capacity_bytes);
    free_bytes += spaces.at(node).free_bytes;
  }
  const size_t lost_count = nodes.size() - capacities.size();
  if (lost_count >= replaceable_count || free_bytes == 0) return;
  std::ranges::sort(capacities, std::greater());
  const double required_bytes =
      std::ranges::fold_left(capacities | std::views::take(replaceable_count - lost_count), 0.0, std::plus());
  const double share = std::min(1.0, required_bytes / free_bytes);
  for (const NodeIndex node : nodes) {
    if (spaces.contains(node))
      reserves[node] = std::max<uint64_t>(reserves[node], std::llround(share * spaces.at(node).free_bytes));
  }
}

}  // namespace

size_t count_replaceable_nodes(const PlacementMap& map, ErasureScheme scheme) {
  return count_replaceable_nodes(map.count_active_nodes(), scheme.data_fragments + scheme.parity_fragments, scheme);
}

bool must_rebuild_in_rack(const PlacementMap& map, const std::string& rack, ErasureScheme scheme) {
  if (rack.empty() || !map.can_survive_rack_loss(scheme.data_fragments, scheme.parity_fragments)) return false;
  const auto is_active_in_rack = [&](const StoreMember& member) {
    return member.state == ServerState::kActive && member.rack == rack;
  };
  const size_t rack_fragment_count =
      std::min<size_t>(scheme.parity_fragments, std::ranges::count_if(map.members(), is_active_in_rack));
  return !map.can_survive_rack_loss(scheme.data_fragments + rack_fragment_count, scheme.parity_fragments);
}

std::map<NodeIndex, uint64_t> compute_rebuild_reserves(const PlacementMap& map,
                                                       const std::map<NodeIndex, NodeSpace>& spaces,
                                                       ErasureScheme scheme) {
  std::map<NodeIndex, uint64_t> reserves;
  std::vector<NodeIndex> active_nodes;
  std::map<std::string, std::vector<NodeIndex>> nodes_by_rack;
  for (const NodeIndex node : map.list_serving_nodes()) {
    if (map.members()[node].state != ServerState::kActive) continue;
    if (spaces.contains(node)) reserves[node] = 0;
    active_nodes.push_back(node);
    nodes_by_rack[map.members()[node].rack].push_back(node);
  }
  reserve_among_nodes(active_nodes, count_replaceable_nodes(map, scheme), spaces, reserves);
  for (const auto& [rack, nodes] : nodes_by_rack) {
    if (!must_rebuild_in_rack(map, rack, scheme)) continue;
    reserve_among_nodes(nodes, count_replaceable_nodes(nodes.size(), scheme.parity_fragments, scheme), spaces,
                        reserves);
  }
  return reserves;
}

}  // namespace sparsefs::store
