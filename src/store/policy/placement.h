#pragma once

#include <optional>
#include <string>
#include <vector>

#include "format/chunk.h"

namespace sparsefs::store {

// The position of a node in PlacementMap::members. It never changes.
using NodeIndex = uint32_t;
inline constexpr NodeIndex kNoNode = UINT32_MAX;

inline constexpr uint32_t kGroupCount = 1 << 16;
inline uint32_t get_placement_group(const Hash& chunk_id) { return chunk_id.bytes[0] << 8 | chunk_id.bytes[1]; }

// The placement groups in [begin, end).
struct GroupRange {
  uint32_t begin = 0;
  uint32_t end = kGroupCount;
};

// Returns part `index` of `count` nearly equal parts of all groups.
inline GroupRange get_group_shard(size_t index, size_t count) {
  return {static_cast<uint32_t>(index * kGroupCount / count), static_cast<uint32_t>((index + 1) * kGroupCount / count)};
}

enum class ServerState {
  kActive,
  kDraining,  // Serves reads, takes no new fragments.
  kRemoved,
};

std::string_view get_member_state_name(ServerState state);

struct StoreMember {
  std::string name;
  std::string address;
  std::string rack;  // Empty: the node is its own failure domain.
  ServerState state = ServerState::kActive;
  std::string path_in_filesystem;  // The data directory's path, which shows if the node's disk is not mounted.
  std::string mount_point;  // Of the data directory; shows that for a bind mount too. Empty below format version 4.
};

// Returns the host of the member's address.
std::string get_machine_name(const StoreMember& member);

// A fragment is in place on either of its two candidates: its primary node and its alternate. All candidates of a chunk
// are distinct nodes.
struct Placement {
  std::vector<NodeIndex> primary_nodes;    // By fragment index; kNoNode where there are too few active nodes.
  std::vector<NodeIndex> alternate_nodes;  // Likewise.
  std::vector<NodeIndex> newest_nodes;     // By fragment index: the node that became its candidate last.
  std::vector<NodeIndex> fallback_nodes;  // The active nodes that are not primary, in failover order: alternates first.
  // The most primary nodes in one rack. No choice among the candidates puts more fragments in a rack.
  size_t rack_limit = 0;

  std::array<NodeIndex, 2> get_candidates(size_t index) const { return {primary_nodes[index], alternate_nodes[index]}; }
  // Returns the candidates of all fragments, without kNoNode.
  std::vector<NodeIndex> list_candidates() const;
};

// The store nodes of a cluster and the history of their changes, from which every client derives the same placement.
class PlacementMap {
 public:
  explicit PlacementMap(std::string cluster_id = {}) : cluster_id_(std::move(cluster_id)) {}
  static Result<PlacementMap> parse(std::string_view text);
  std::string serialize() const;

  // Replaces the member of that name, or appends it, and increments the version. A member's rack never changes.
  void update_member(const StoreMember& member);
  // Whether `other` is an earlier state of this map. A recovery may have gone back to it, and then raised its version.
  bool is_successor_of(const PlacementMap& other) const;
  void raise_version(uint64_t min_version) { version_ = std::max(version_, min_version); }
  std::optional<NodeIndex> find_member(std::string_view name) const;
  // Returns the active and the draining nodes.
  std::vector<NodeIndex> list_serving_nodes() const;
  size_t count_active_nodes() const;
  // Equal for the nodes of one rack, and below members().size().
  uint32_t get_failure_domain(NodeIndex node) const { return failure_domains_[node]; }
  // Whether `data_count` + `parity_count` fragments fit on distinct active nodes with at most `parity_count` in a rack.
  // If so, the primary nodes are such a choice.
  bool can_survive_rack_loss(size_t data_count, size_t parity_count) const;

  // Until this call no fragment has an alternate. The repair of older formats would move their fragments back.
  void enable_alternates() { has_alternates_ = true; }
  // Activating or deactivating one node changes at most one primary node of a chunk.
  Placement place_chunk(const Hash& chunk_id, size_t fragment_count) const;
  // Returns the first of `candidates` whose rack has the fewest of the `occupied` nodes, or kNoNode if all are
  // occupied.
  NodeIndex select_fallback_node(std::span<const NodeIndex> candidates, std::span<const NodeIndex> occupied) const;
  // Returns how many of `nodes`, which may include kNoNode, are in the rack of `node`.
  size_t count_in_rack(NodeIndex node, std::span<const NodeIndex> nodes) const;

  bool has_alternates() const { return has_alternates_; }
  const std::string& cluster_id() const { return cluster_id_; }
  void set_cluster_id(std::string_view cluster_id) { cluster_id_ = cluster_id; }
  uint64_t version() const { return version_; }
  const std::vector<StoreMember>& members() const { return members_; }

 private:
  void index_members();
  std::vector<NodeIndex> rank_nodes(std::span<const NodeIndex> nodes_by_score, const std::vector<uint8_t>& is_active,
                                    size_t count) const;
  void update_alternate_nodes(Placement& placement, std::span<const NodeIndex> selected,
                              std::span<const uint64_t> scores) const;
  void enforce_rack_limit(Placement& placement) const;
  void update_candidates(Placement& placement, std::span<const NodeIndex> selected,
                         std::span<const uint64_t> scores) const;

  bool has_alternates_ = false;  // Follows the cluster's format version, and is not serialized.
  std::string cluster_id_;
  uint64_t version_ = 0;
  std::vector<StoreMember> members_;
  std::vector<NodeIndex> transitions_;  // Each entry toggles one node between inactive and active.
  std::vector<uint64_t> name_hashes_;
  std::vector<uint32_t> failure_domains_;
};

}  // namespace sparsefs::store
