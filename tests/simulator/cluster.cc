#include "simulator/cluster.h"

namespace sparsefs::simulator {
namespace {

// Fewer groups than the product has keep the cache of placements small. They make the nodes' loads less even, by 3%.
constexpr uint32_t kGroupsPerNode = 80;

}  // namespace

Cluster::Cluster(Simulation& simulation) : simulation_(simulation) {
  const Scenario& scenario = simulation.scenario();
  for (size_t index = 0; index < scenario.node_count; ++index) {
    nodes_.emplace_back(simulation);
    map_.update_member({.name = std::format("node{}", index),
                        .rack = std::format("rack{}", index * scenario.rack_count / scenario.node_count)});
  }
  if (scenario.has_alternates) map_.enable_alternates();
  if (scenario.has_down_list) send_heartbeats();
}

void Cluster::inject_fault(Fault fault) {
  constexpr double kShareBesideRepair = 0.9;
  const size_t slow_count = nodes_.size() / 3;
  const double slow_factor = static_cast<double>(nodes_.size()) / (3 * nodes_.size() - 2 * slow_count);
  for (store::NodeIndex index = 0; index < nodes_.size(); ++index) {
    Node& node = nodes_[index];
    if (fault == Fault::kUnevenNodes) node.disk.scale_rate(index % 3 == 2 ? slow_factor : 3 * slow_factor);
    if (fault == Fault::kRackLoss || fault == Fault::kRackRebuild) {
      node.link.is_down = map_.get_failure_domain(index) == map_.get_failure_domain(0);
    }
    if (fault == Fault::kRackRebuild) {
      node.link.scale_rate(kShareBesideRepair);
      node.disk.scale_rate(kShareBesideRepair);
    }
  }
  if (fault == Fault::kTwoNodes) {
    nodes_.front().link.is_down = true;
    nodes_.back().link.scale_rate(0.1);
  }
}

format::ChunkRef Cluster::draw_chunk(uint32_t length) {
  const uint64_t group = simulation_.draw_integer(std::min<size_t>(store::kGroupCount, kGroupsPerNode * nodes_.size()));
  format::ChunkRef chunk{.length = length};
  chunk.key.id.bytes[0] = group >> 8;
  chunk.key.id.bytes[1] = group;
  return chunk;
}

const store::Placement& Cluster::place_layout(const store::ChunkLayout& layout) {
  const Hash& id = layout.chunk.key.id;
  const auto [entry, is_new] =
      placements_.try_emplace(layout.count_fragments() * store::kGroupCount + store::get_placement_group(id));
  if (is_new) entry->second = map_.place_chunk(id, layout.count_fragments());
  return entry->second;
}

// Corresponds to run_node_monitor().
void Cluster::send_heartbeats() {
  const store::DownList list = down_list_policy_.finish_interval(map_.list_serving_nodes());
  for (store::NodeIndex index = 0; index < nodes_.size(); ++index) {
    if (!down_list_policy_.try_start_heartbeat(index)) continue;
    simulation_.schedule_after(2 * simulation_.draw_one_way_delay(), [this, index, list] {
      Node& node = nodes_[index];
      if (node.link.is_down) return down_list_policy_.finish_heartbeat(index, std::nullopt);
      node.down_list = list;
      down_list_policy_.finish_heartbeat(index, node.meter->summarize_transfers());
    });
  }
  simulation_.schedule_after(store::DownListPolicy::kHeartbeatInterval, [this] { send_heartbeats(); });
}

}  // namespace sparsefs::simulator
