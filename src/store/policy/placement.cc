#include "store/policy/placement.h"

#include <xxhash.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>
#include <ranges>

#include "base/json.h"

namespace sparsefs::store {
namespace {

constexpr uint64_t kPlacementFormatVersion = 1;
constexpr std::array<std::string_view, 3> kServerStateNames = {"active", "draining", "removed"};

uint64_t hash_group(uint32_t group, uint64_t seed) { return XXH3_64bits_withSeed(&group, sizeof group, seed); }

void vacate_unselected(std::vector<NodeIndex>& nodes, std::span<const NodeIndex> selected) {
  std::ranges::replace_if(nodes, [&](NodeIndex node) { return !std::ranges::contains(selected, node); }, kNoNode);
}

// Gives each newly selected node the fragment index of a node that is no longer selected, or else a vacant index, and
// clears newest_nodes there.
void update_primary_nodes(Placement& placement, std::span<const NodeIndex> selected) {
  std::vector<NodeIndex>& nodes = placement.primary_nodes;
  vacate_unselected(nodes, selected);
  for (const NodeIndex node : selected) {
    if (std::ranges::contains(nodes, node)) continue;
    const size_t index = std::ranges::find(nodes, kNoNode) - nodes.begin();
    nodes[index] = node;
    placement.newest_nodes[index] = kNoNode;
  }
}

}  // namespace

std::vector<NodeIndex> Placement::list_candidates() const {
  std::vector<NodeIndex> nodes = primary_nodes;
  nodes.insert(nodes.end(), alternate_nodes.begin(), alternate_nodes.end());
  std::erase(nodes, kNoNode);
  return nodes;
}

std::string_view get_member_state_name(ServerState state) { return kServerStateNames.at(std::to_underlying(state)); }

std::string get_machine_name(const StoreMember& member) {
  std::string host = member.address.substr(0, member.address.rfind(':'));
  return host.starts_with('[') ? host.substr(1, host.size() - 2) : host;
}

Result<PlacementMap> PlacementMap::parse(std::string_view text) {
  PlacementMap map;
  try {
    const auto json = parse_integer_json(text);
    if (const auto format = json.at("format").get<uint64_t>(); format != kPlacementFormatVersion) {
      return make_error(ErrorCode::kUnsupported, "placement map format version {} is not supported", format);
    }
    json.at("cluster_id").get_to(map.cluster_id_);
    json.at("version").get_to(map.version_);
    json.at("transitions").get_to(map.transitions_);
    for (const auto& member : json.at("members")) {
      const auto state = std::ranges::find(kServerStateNames, member.at("state").get<std::string>());
      if (state == kServerStateNames.end()) return make_error(ErrorCode::kCorrupt, "placement map: unknown node state");
      map.members_.push_back({member.at("name"), member.at("address"), member.at("rack"),
                              static_cast<ServerState>(state - kServerStateNames.begin()),
                              member.value("path_in_filesystem", ""), member.value("mount_point", "")});
    }
  } catch (const nlohmann::json::exception& exception) {
    return make_error(ErrorCode::kCorrupt, "malformed placement map: {}", exception.what());
  }
  if (std::ranges::any_of(map.transitions_, [&](NodeIndex node) { return node >= map.members_.size(); })) {
    return make_error(ErrorCode::kCorrupt, "placement map: a transition names an unknown node");
  }
  map.index_members();
  return map;
}

std::string PlacementMap::serialize() const {
  nlohmann::json members = nlohmann::json::array();
  for (const StoreMember& member : members_) {
    members.push_back({{"name", member.name},
                       {"address", member.address},
                       {"rack", member.rack},
                       {"state", get_member_state_name(member.state)},
                       {"path_in_filesystem", member.path_in_filesystem}});
    if (!member.mount_point.empty()) members.back()["mount_point"] = member.mount_point;
  }
  return nlohmann::json{{"format", kPlacementFormatVersion},
                        {"cluster_id", cluster_id_},
                        {"version", version_},
                        {"members", members},
                        {"transitions", transitions_}}
      .dump();
}

void PlacementMap::update_member(const StoreMember& member) {
  const NodeIndex node = find_member(member.name).value_or(members_.size());
  if (node == members_.size()) members_.push_back({member.name, member.address, member.rack, ServerState::kRemoved});
  CHECK(members_[node].rack == member.rack);
  if ((members_[node].state == ServerState::kActive) != (member.state == ServerState::kActive)) {
    transitions_.push_back(node);
  }
  members_[node] = member;
  ++version_;
  index_members();
}

bool PlacementMap::is_successor_of(const PlacementMap& other) const {
  constexpr auto kName = &StoreMember::name;
  if (other.cluster_id_ != cluster_id_ ||
      std::ranges::mismatch(other.members_, members_, {}, kName, kName).in1 != other.members_.end())
    return false;
  const auto [other_transition, own_transition] = std::ranges::mismatch(other.transitions_, transitions_);
  const bool has_later_transitions =
      other_transition == other.transitions_.end() && own_transition != transitions_.end();
  return other.version_ < version_ || other.members_.size() < members_.size() || has_later_transitions;
}

void PlacementMap::index_members() {
  name_hashes_.clear();
  failure_domains_.clear();
  std::map<std::string_view, uint32_t> rack_domains;
  for (NodeIndex node = 0; node < members_.size(); ++node) {
    const StoreMember& member = members_[node];
    name_hashes_.push_back(XXH3_64bits(member.name.data(), member.name.size()));
    failure_domains_.push_back(member.rack.empty() ? node : rack_domains.try_emplace(member.rack, node).first->second);
  }
}

std::optional<NodeIndex> PlacementMap::find_member(std::string_view name) const {
  const auto member = std::ranges::find(members_, name, &StoreMember::name);
  if (member == members_.end()) return std::nullopt;
  return member - members_.begin();
}

std::vector<NodeIndex> PlacementMap::list_serving_nodes() const {
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = 0; node < members_.size(); ++node) {
    if (members_[node].state != ServerState::kRemoved) nodes.push_back(node);
  }
  return nodes;
}

size_t PlacementMap::count_active_nodes() const {
  return std::ranges::count(members_, ServerState::kActive, &StoreMember::state);
}

bool PlacementMap::can_survive_rack_loss(size_t data_count, size_t parity_count) const {
  std::vector<size_t> domain_counts(members_.size());
  size_t usable_count = 0;
  for (NodeIndex node = 0; node < members_.size(); ++node) {
    if (members_[node].state == ServerState::kActive)
      usable_count += ++domain_counts[failure_domains_[node]] <= parity_count;
  }
  return usable_count >= data_count + parity_count;
}

// Returns the first `count` active nodes: the best node of each rack, then the second best of each, and so on.
std::vector<NodeIndex> PlacementMap::rank_nodes(std::span<const NodeIndex> nodes_by_score,
                                                const std::vector<uint8_t>& is_active, size_t count) const {
  std::vector<NodeIndex> ranked;
  ranked.reserve(count);
  std::vector<uint32_t> domain_counts(members_.size());
  std::vector<std::pair<uint32_t, NodeIndex>> later_rounds;
  for (const NodeIndex node : nodes_by_score) {
    if (!is_active[node]) continue;
    const uint32_t round = domain_counts[failure_domains_[node]]++;
    if (round == 0) ranked.push_back(node);
    if (round > 0 && round < count) later_rounds.emplace_back(round, node);
    if (ranked.size() == count) return ranked;
  }
  std::ranges::stable_sort(later_rounds, {}, &std::pair<uint32_t, NodeIndex>::first);
  for (const auto& [round, node] : later_rounds) {
    if (ranked.size() < count) ranked.push_back(node);
  }
  return ranked;
}

// An alternate is paired with a primary node of its own rack if possible, since the rack limit never forbids that
// choice.
void PlacementMap::update_alternate_nodes(Placement& placement, std::span<const NodeIndex> selected,
                                          std::span<const uint64_t> scores) const {
  const std::vector<NodeIndex>& primaries = placement.primary_nodes;
  std::vector<NodeIndex>& alternates = placement.alternate_nodes;
  const auto shares_rack = [&](size_t index, NodeIndex node) {
    return node != kNoNode && failure_domains_[node] == failure_domains_[primaries[index]];
  };
  // The score decides among several indexes, because the lowest ones belong to the nodes that joined first.
  const auto select_index = [&](const auto& is_eligible) {
    std::optional<size_t> best;
    for (size_t index = 0; index < primaries.size(); ++index) {
      if (is_eligible(index) && (!best || scores[primaries[index]] > scores[primaries[*best]])) best = index;
    }
    return best;
  };
  vacate_unselected(alternates, selected);
  for (const NodeIndex node : selected) {
    if (std::ranges::contains(alternates, node)) continue;
    alternates[select_index([&](size_t index) { return alternates[index] == kNoNode; }).value_or(0)] = node;
  }
  for (size_t index = 0; index < alternates.size(); ++index) {
    while (alternates[index] != kNoNode && !shares_rack(index, alternates[index])) {
      const std::optional<size_t> partner = select_index([&](size_t other) {
        return shares_rack(other, alternates[index]) && !shares_rack(other, alternates[other]);
      });
      if (!partner) break;
      std::swap(alternates[index], alternates[*partner]);
    }
  }
}

// `selected` are the best nodes of the ranking: first the primary nodes, and then the alternates.
void PlacementMap::update_candidates(Placement& placement, std::span<const NodeIndex> selected,
                                     std::span<const uint64_t> scores) const {
  const size_t primary_count = std::min(selected.size(), placement.primary_nodes.size());
  const std::vector<NodeIndex> previous_alternates = placement.alternate_nodes;
  update_primary_nodes(placement, selected.first(primary_count));
  update_alternate_nodes(placement, selected.subspan(primary_count), scores);
  for (size_t index = 0; index < previous_alternates.size(); ++index) {
    const auto [primary, alternate] = placement.get_candidates(index);
    NodeIndex& newest = placement.newest_nodes[index];
    const bool is_alternate_newer =
        newest != kNoNode && alternate != kNoNode && (newest == alternate || alternate != previous_alternates[index]);
    newest = is_alternate_newer ? alternate : primary;
  }
}

// Replaces each alternate that could take its rack above the limit with the best free node in the rack of its primary
// node, or with none. Then moves the alternates to the front of the fallback nodes.
void PlacementMap::enforce_rack_limit(Placement& placement) const {
  std::vector<NodeIndex>& alternates = placement.alternate_nodes;
  const auto is_alternate = [&](NodeIndex node) { return std::ranges::contains(alternates, node); };
  std::vector<NodeIndex> counted_nodes = placement.primary_nodes;
  for (const NodeIndex node : placement.fallback_nodes | std::views::take(alternates.size())) {
    const auto alternate = std::ranges::find(alternates, node);
    if (alternate == alternates.end()) continue;
    const uint32_t domain = failure_domains_[placement.primary_nodes[alternate - alternates.begin()]];
    if (failure_domains_[node] == domain) continue;
    if (count_in_rack(node, counted_nodes) < placement.rack_limit) {
      counted_nodes.push_back(node);
      continue;
    }
    const auto replacement = std::ranges::find_if(placement.fallback_nodes, [&](NodeIndex other) {
      return failure_domains_[other] == domain && !is_alternate(other);
    });
    *alternate = replacement == placement.fallback_nodes.end() ? kNoNode : *replacement;
  }
  std::ranges::stable_partition(placement.fallback_nodes, is_alternate);
  for (size_t index = 0; index < alternates.size(); ++index) {
    NodeIndex& newest = placement.newest_nodes[index];
    const NodeIndex primary = placement.primary_nodes[index];
    if (newest != primary) newest = alternates[index] == kNoNode ? primary : alternates[index];
  }
}

// Rendezvous hashing selects the sets of primary nodes and of alternates. Replaying the transitions assigns their
// fragment indexes, so that the nodes that stay in a set keep theirs (journal/placement.md, journal/two-candidates.md).
Placement PlacementMap::place_chunk(const Hash& chunk_id, size_t fragment_count) const {
  const uint32_t group = get_placement_group(chunk_id);
  std::vector<uint64_t> scores(members_.size());
  std::ranges::transform(name_hashes_, scores.begin(), [&](uint64_t seed) { return hash_group(group, seed); });
  std::vector<NodeIndex> nodes_by_score(members_.size());
  std::iota(nodes_by_score.begin(), nodes_by_score.end(), 0);
  const auto get_score = [&](NodeIndex node) { return std::pair(scores[node], node); };
  std::ranges::sort(nodes_by_score, {}, get_score);

  const std::vector<NodeIndex> no_nodes(fragment_count, kNoNode);
  Placement placement{no_nodes, no_nodes, no_nodes};
  const size_t candidate_count = has_alternates_ ? 2 * fragment_count : fragment_count;
  std::vector<uint8_t> is_active(members_.size());
  std::vector<NodeIndex> selected;
  std::vector<NodeIndex> selected_by_score;
  // Orders the active nodes as rank_nodes() does, as far as `selected` reaches.
  const auto get_rank = [&](NodeIndex node) {
    const auto is_better_in_rack = [&](NodeIndex other) {
      return failure_domains_[other] == failure_domains_[node] && get_score(other) < get_score(node);
    };
    return std::pair(std::ranges::count_if(selected, is_better_in_rack), get_score(node));
  };
  for (const NodeIndex node : transitions_) {
    is_active[node] ^= 1;
    if (is_active[node]) {
      // A join makes no other node a candidate, so only the candidates need a new ranking.
      if (selected.size() == candidate_count && get_rank(node) > get_rank(selected.back())) continue;
      selected_by_score.insert(std::ranges::lower_bound(selected_by_score, get_score(node), {}, get_score), node);
    } else {
      if (!std::ranges::contains(selected, node)) continue;
      selected_by_score = nodes_by_score;
    }
    selected = rank_nodes(selected_by_score, is_active, candidate_count);
    std::erase_if(selected_by_score, [&](NodeIndex other) { return !std::ranges::contains(selected, other); });
    update_candidates(placement, selected, scores);
  }
  // Without the rotation, the first nodes to join would hold all data fragments and serve all reads.
  for (auto* nodes : {&placement.primary_nodes, &placement.alternate_nodes, &placement.newest_nodes}) {
    std::ranges::rotate(*nodes, nodes->begin() + hash_group(group, 0) % fragment_count);
  }
  for (const NodeIndex node : rank_nodes(nodes_by_score, is_active, members_.size())) {
    if (std::ranges::contains(placement.primary_nodes, node)) {
      placement.rack_limit = std::max(placement.rack_limit, count_in_rack(node, placement.primary_nodes));
    } else {
      placement.fallback_nodes.push_back(node);
    }
  }
  enforce_rack_limit(placement);
  return placement;
}

size_t PlacementMap::count_in_rack(NodeIndex node, std::span<const NodeIndex> nodes) const {
  return std::ranges::count_if(
      nodes, [&](NodeIndex other) { return other != kNoNode && failure_domains_[other] == failure_domains_[node]; });
}

NodeIndex PlacementMap::select_fallback_node(std::span<const NodeIndex> candidates,
                                             std::span<const NodeIndex> occupied) const {
  NodeIndex best_node = kNoNode;
  size_t best_count = SIZE_MAX;
  for (const NodeIndex candidate : candidates) {
    if (std::ranges::contains(occupied, candidate)) continue;
    const size_t count = count_in_rack(candidate, occupied);
    if (count < best_count) std::tie(best_node, best_count) = std::pair(candidate, count);
  }
  return best_node;
}

}  // namespace sparsefs::store
