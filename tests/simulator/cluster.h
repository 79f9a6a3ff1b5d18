#pragma once

#include <deque>

#include "simulator/node.h"
#include "store/cluster/fragment.h"
#include "store/policy/down_list_policy.h"

namespace sparsefs::simulator {

// The store nodes, their placement map, and the monitor that derives the down list.
class Cluster {
 public:
  explicit Cluster(Simulation& simulation);

  void inject_fault(Fault fault);
  format::ChunkRef draw_chunk(uint32_t length);
  // Equals PlacementMap::place_chunk(), which would take most of the CPU time without a cache.
  const store::Placement& place_layout(const store::ChunkLayout& layout);

  Node& get_node(store::NodeIndex index) { return nodes_[index]; }
  const store::PlacementMap& map() const { return map_; }

 private:
  void send_heartbeats();

  Simulation& simulation_;
  store::PlacementMap map_;
  std::deque<Node> nodes_;
  store::DownListPolicy down_list_policy_{simulation_.clock()};
  std::unordered_map<uint32_t, store::Placement> placements_;  // By fragment count and placement group.
};

}  // namespace sparsefs::simulator
