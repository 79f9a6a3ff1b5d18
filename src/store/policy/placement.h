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
  std::string path_in_filesystem;  // Of the data directory, from which the node tells that its disk is not mounted.
};

struct Placement {
  std::vector<NodeIndex> primary_nodes;   // By fragment index; kNoNode where there are too few active nodes.
  std::vector<NodeIndex> fallback_nodes;  // The other active nodes, in failover order.
};

// The store nodes of a cluster and the history of their changes, from which every client derives the same placement.
class PlacementMap {
 public:
  explicit PlacementMap(std::string cluster_id = {}) : cluster_id_(std::move(cluster_id)) {}
  static Result<PlacementMap> parse(std::string_view text);
  std::string serialize() const;

  // Replaces the member of that name, or appends it, and increments the version. A member's rack never changes.
  void update_member(const StoreMember& member);
  std::optional<NodeIndex> find_member(std::string_view name) const;
  // Returns the active and the draining nodes.
  std::vector<NodeIndex> list_serving_nodes() const;
  size_t count_active_nodes() const;
  // Equal for the nodes of one rack, and below members().size().
  uint32_t get_failure_domain(NodeIndex node) const { return failure_domains_[node]; }
  // Whether `data_count` + `parity_count` fragments fit on distinct active nodes with at most `parity_count` in a rack.
  // If so, the primary nodes are such a choice.
  bool can_survive_rack_loss(size_t data_count, size_t parity_count) const;

  // Activating or deactivating one node changes at most one primary node of a chunk.
  Placement place_chunk(const Hash& chunk_id, size_t fragment_count) const;
  // Returns the first of `candidates` whose rack has the fewest of the `occupied` nodes, or kNoNode if all are
  // occupied.
  NodeIndex select_fallback_node(std::span<const NodeIndex> candidates, std::span<const NodeIndex> occupied) const;

  const std::string& cluster_id() const { return cluster_id_; }
  uint64_t version() const { return version_; }
  const std::vector<StoreMember>& members() const { return members_; }

 private:
  void index_members();
  std::vector<NodeIndex> rank_nodes(std::span<const NodeIndex> nodes_by_score, const std::vector<uint8_t>& is_active,
                                    size_t count) const;

  std::string cluster_id_;
  uint64_t version_ = 0;
  std::vector<StoreMember> members_;
  std::vector<NodeIndex> transitions_;  // Each entry toggles one node between inactive and active.
  std::vector<uint64_t> name_hashes_;
  std::vector<uint32_t> failure_domains_;
};

}  // namespace sparsefs::store
