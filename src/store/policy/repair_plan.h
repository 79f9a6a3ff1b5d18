#pragma once

#include "store/cluster/protocol.h"

namespace sparsefs::store {

enum class NodeAvailability {
  kWritable,
  kSlow,  // Writable, but the last choice among fallback nodes.
  kFull,
  kAbsent,  // Unreachable, but expected back with its fragments.
  kDead,
};

struct FragmentHolder {
  StoredFragment fragment;
  NodeIndex node = kNoNode;
};

// Sorts by fragment ID, so by chunk and then by scheme.
void sort_holders(std::vector<FragmentHolder>& holders);
inline bool have_same_chunk(const FragmentHolder& left, const FragmentHolder& right) {
  return left.fragment.id.layout.chunk == right.fragment.id.layout.chunk;
}

// What brings one chunk to full redundancy on the candidates of its fragments.
struct RepairPlan {
  struct Transfer {
    uint8_t index;
    NodeIndex source;  // kNoNode: rebuild it from the other fragments.
    NodeIndex target;
  };

  bool is_recoverable = false;
  ChunkLayout layout;                // The layout of the fragments that the other fields name.
  bool restores_redundancy = false;  // Whether the chunk then survives the loss of more nodes, or of a rack.
  std::vector<NodeIndex> targets;    // By fragment index, all distinct; kNoNode where no node can take the fragment.
  std::vector<Transfer> transfers;
  // Copies that may be deleted once every transfer has succeeded, and their target has confirmed its own copy.
  std::vector<FragmentHolder> surplus;
  // Fragments of lesser schemes, which may be deleted once every target has confirmed its fragment.
  std::vector<FragmentHolder> superseded;

  bool has_work() const { return !transfers.empty() || !surplus.empty() || !superseded.empty(); }
  bool is_complete() const { return is_recoverable && !std::ranges::contains(targets, kNoNode); }
};

// Keeps the placements of the last placement group, since computing one costs many times more than the rest of a plan.
// Not thread-safe.
class GroupPlacements {
 public:
  explicit GroupPlacements(const PlacementMap& map) : map_(map) {}

  // The result is valid until a call for another group.
  const Placement& place_layout(const ChunkLayout& layout);
  const PlacementMap& map() const { return map_; }

 private:
  const PlacementMap& map_;
  uint32_t group_ = kGroupCount;
  std::map<uint32_t, Placement> placements_;  // By fragment count.
};

// `holders` are the sorted fragments of one chunk on the reachable nodes; `availability` is by node index. The plan is
// for the greatest scheme that can be completed. That may be `configured_scheme`, if the chunk has fewer parity
// fragments, or as many and fewer data fragments.
RepairPlan plan_repair(const PlacementMap& map, std::span<const NodeAvailability> availability,
                       std::span<const FragmentHolder> holders, ErasureScheme configured_scheme = {});
RepairPlan plan_repair(GroupPlacements& placements, std::span<const NodeAvailability> availability,
                       std::span<const FragmentHolder> holders, ErasureScheme configured_scheme);

// Whether plan_repair() converts a chunk of this layout, given enough writable nodes.
bool should_convert_layout(const ChunkLayout& layout, ErasureScheme configured_scheme);

struct Redundancy {
  ChunkLayout layout;
  size_t intact_count = 0;  // On pairwise distinct nodes.
  size_t index_count = 0;   // With the damaged ones, whose intact blocks may be enough.

  bool is_full() const { return intact_count == layout.count_fragments(); }
  bool tolerates_losses(size_t node_count) const { return is_full() && layout.scheme.parity_fragments >= node_count; }
  bool is_readable() const { return index_count >= layout.count_data_fragments(); }
};

// Returns the state of the scheme that survives the most losses. `holders` are the sorted fragments of one chunk, at
// least one.
Redundancy assess_redundancy(std::span<const FragmentHolder> holders);

// Whether the loss of one rack would leave too few intact fragments of every scheme, although `map` has the racks to
// prevent that. `holders` are the sorted fragments of one chunk.
bool depends_on_one_rack(const PlacementMap& map, std::span<const FragmentHolder> holders);

// Returns the largest number of different intact fragments that are on pairwise distinct nodes.
size_t count_independent_fragments(std::span<const FragmentHolder> holders);

}  // namespace sparsefs::store
