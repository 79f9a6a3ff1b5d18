#pragma once

#include "store/cluster/protocol.h"

namespace sparsefs::store {

enum class NodeAvailability {
  kWritable,
  kFull,
  kAbsent,  // Unreachable, but expected back with its fragments.
  kDead,
};

struct FragmentHolder {
  StoredFragment fragment;
  NodeIndex node = kNoNode;
};

// What brings one chunk to full redundancy at its homes.
struct RepairPlan {
  struct Transfer {
    uint8_t index;
    NodeIndex source;  // kNoNode: rebuild it from the other fragments.
    NodeIndex target;
  };

  bool is_recoverable = false;
  std::vector<NodeIndex> targets;  // By fragment index, all distinct; kNoNode where no node can take the fragment.
  std::vector<Transfer> transfers;
  // Copies that may be deleted once every transfer has succeeded, and their target has confirmed its own copy.
  std::vector<FragmentHolder> surplus;

  bool is_complete() const { return is_recoverable && !std::ranges::contains(targets, kNoNode); }
};

// `holders` are the fragments of one layout on the reachable nodes; `availability` is by node index.
RepairPlan plan_repair(const PlacementMap& map, std::span<const NodeAvailability> availability,
                       std::span<const FragmentHolder> holders);

// Returns the largest number of different intact fragments that are on pairwise distinct nodes.
size_t count_independent_fragments(std::span<const FragmentHolder> holders);

}  // namespace sparsefs::store
