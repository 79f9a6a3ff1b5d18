#include "store/policy/placement.h"

#include <xxhash.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/json.h"

namespace sparsefs::store {
namespace {

constexpr uint64_t kPlacementFormatVersion = 1;
constexpr std::array<std::string_view, 3> kServerStateNames = {"active", "draining", "removed"};

uint64_t hash_group(uint32_t group, uint64_t seed) { return XXH3_64bits_withSeed(&group, sizeof group, seed); }

// Gives each newly selected node the fragment index of a node that is no longer selected, or else a vacant index.
void update_primary_nodes(std::vector<NodeIndex>& primary_nodes, std::span<const NodeIndex> selected) {
  for (NodeIndex& primary : primary_nodes) {
    if (!std::ranges::contains(selected, primary)) primary = kNoNode;
  }
  for (const NodeIndex node : selected) {
    if (!std::ranges::contains(primary_nodes, node)) *std::ranges::find(primary_nodes, kNoNode) = node;
  }
}

}  // namespace

std::string_view get_member_state_name(ServerState state) { return kServerStateNames.at(std::to_underlying(state)); }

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
                              member.value("path_in_filesystem", "")});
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

// Rendezvous hashing selects the set of primary nodes. Replaying the transitions assigns their fragment indexes, so
// that the nodes that stay in the set keep theirs (journal/placement.md).
Placement PlacementMap::place_chunk(const Hash& chunk_id, size_t fragment_count) const {
  const uint32_t group = get_placement_group(chunk_id);
  std::vector<uint64_t> scores(members_.size());
  std::ranges::transform(name_hashes_, scores.begin(), [&](uint64_t seed) { return hash_group(group, seed); });
  std::vector<NodeIndex> nodes_by_score(members_.size());
  std::iota(nodes_by_score.begin(), nodes_by_score.end(), 0);
  std::ranges::sort(nodes_by_score, {}, [&](NodeIndex node) { return std::pair(scores[node], node); });

  Placement placement{std::vector<NodeIndex>(fragment_count, kNoNode), {}};
  std::vector<uint8_t> is_active(members_.size());
  uint64_t entry_score = UINT64_MAX;  // A node that joins with a higher score cannot become a primary node.
  for (const NodeIndex node : transitions_) {
    is_active[node] ^= 1;
    if (is_active[node] ? scores[node] > entry_score : !std::ranges::contains(placement.primary_nodes, node)) continue;
    const std::vector<NodeIndex> selected = rank_nodes(nodes_by_score, is_active, fragment_count);
    update_primary_nodes(placement.primary_nodes, selected);
    // If the last primary node is the best node of its rack, then so is every primary node, and none has a higher
    // score.
    const auto get_domain = [this](NodeIndex primary) { return failure_domains_[primary]; };
    const bool has_distinct_racks =
        selected.size() == fragment_count && std::ranges::count(selected, get_domain(selected.back()), get_domain) == 1;
    entry_score = has_distinct_racks ? scores[selected.back()] : UINT64_MAX;
  }
  // Without the rotation, the first nodes to join would hold all data fragments and serve all reads.
  std::ranges::rotate(placement.primary_nodes, placement.primary_nodes.begin() + hash_group(group, 0) % fragment_count);
  for (const NodeIndex node : rank_nodes(nodes_by_score, is_active, members_.size())) {
    if (!std::ranges::contains(placement.primary_nodes, node)) placement.fallback_nodes.push_back(node);
  }
  return placement;
}

NodeIndex PlacementMap::select_fallback_node(std::span<const NodeIndex> candidates,
                                             std::span<const NodeIndex> occupied) const {
  NodeIndex best_node = kNoNode;
  ptrdiff_t best_count = PTRDIFF_MAX;
  for (const NodeIndex candidate : candidates) {
    if (std::ranges::contains(occupied, candidate)) continue;
    const ptrdiff_t count = std::ranges::count_if(occupied, [&](NodeIndex node) {
      return node != kNoNode && failure_domains_[node] == failure_domains_[candidate];
    });
    if (count < best_count) std::tie(best_node, best_count) = std::pair(candidate, count);
  }
  return best_node;
}

}  // namespace sparsefs::store
