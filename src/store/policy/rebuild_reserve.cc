#include "store/policy/rebuild_reserve.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace sparsefs::store {

size_t count_replaceable_nodes(const PlacementMap& map, ErasureScheme scheme, size_t drained_lost_count) {
  const size_t node_count = map.count_active_nodes() + drained_lost_count;
  const size_t fragment_count = scheme.data_fragments + scheme.parity_fragments;
  return std::min<size_t>(scheme.parity_fragments, node_count - std::min(node_count, fragment_count));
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

bool has_space_for_reserve(const PlacementMap& map, const std::map<NodeIndex, NodeSpace>& spaces,
                           ErasureScheme scheme) {
  uint64_t max_capacity = 0;
  double spare_bytes = 0;
  for (const auto& [node, space] : spaces) {
    if (node >= map.members().size() || map.members()[node].state != ServerState::kActive) continue;
    max_capacity = std::max(max_capacity, space.capacity_bytes);
    spare_bytes += space.free_bytes - space.capacity_bytes / 8.0;
  }
  return max_capacity > 0 && spare_bytes >= static_cast<double>(count_replaceable_nodes(map, scheme)) * max_capacity;
}

std::map<NodeIndex, uint64_t> compute_rebuild_reserves(const PlacementMap& map,
                                                       const std::map<NodeIndex, NodeSpace>& spaces,
                                                       ErasureScheme scheme, uint64_t pending_bytes) {
  std::map<NodeIndex, uint64_t> reserves;
  std::vector<double> capacities;
  double free_bytes = 0;
  for (const auto& [node, space] : spaces) {
    if (node >= map.members().size() || map.members()[node].state != ServerState::kActive) continue;
    reserves[node] = 0;
    capacities.push_back(space.capacity_bytes);
    free_bytes += space.free_bytes;
  }
  const size_t lost_count = map.count_active_nodes() - capacities.size();
  const size_t replaceable_count = count_replaceable_nodes(map, scheme);
  if (lost_count > replaceable_count || free_bytes == 0) return reserves;
  std::ranges::sort(capacities, std::greater());
  const double required_bytes = std::ranges::fold_left(capacities | std::views::take(replaceable_count - lost_count),
                                                       static_cast<double>(pending_bytes), std::plus());
  const double share = std::min(1.0, required_bytes / free_bytes);
  for (auto& [node, bytes] : reserves) bytes = std::llround(share * spaces.at(node).free_bytes);
  return reserves;
}

}  // namespace sparsefs::store
