#include "store/cluster/node_lifecycle.h"

#include <spdlog/spdlog.h>

#include "net/retry.h"
#include "store/anchor/node_anchor.h"
#include "store/cluster/cluster_maintenance.h"
#include "store/cluster/index_comparison.h"
#include "store/cluster/reserve_activation.h"

namespace sparsefs::store {
namespace {

Result<NodeIndex> find_node(const PlacementMap& map, const std::string& name) {
  if (const std::optional<NodeIndex> node = map.find_member(name)) return *node;
  return make_error(ErrorCode::kNotFound, "no store node is named {}", name);
}

// `check_change` runs only if the node has another state.
Status set_node_state(etcd::KeyValueStore& etcd, const std::string& name, ServerState state,
                      const std::function<Status(const PlacementMap&, const StoreMember&)>& check_change,
                      const CallContext& context) {
  const auto update = [&](PlacementMap& map) -> Status {
    StoreMember member = map.members()[TRY(find_node(map, name))];
    if (member.state == state) return {};
    if (check_change) TRY(check_change(map, member));
    member.state = state;
    map.update_member(member);
    return {};
  };
  TRY(update_placement_map(etcd, update, context));
  return {};
}

PlacementMap deactivate_node(PlacementMap map, NodeIndex node) {
  StoreMember member = map.members()[node];
  member.state = ServerState::kDraining;
  map.update_member(member);
  return map;
}

// Returns, for the reachable active nodes of `map`, their statuses with the rebuild reserves that `map` implies.
std::map<NodeIndex, NodeStatus> project_statuses(const PlacementMap& map, std::span<const NodeReport> reports,
                                                 ErasureScheme scheme, bool is_postponed) {
  std::map<NodeIndex, NodeSpace> spaces;
  for (const auto& [member, status] : reports) {
    if (const auto node = map.find_member(member.name); node && status) spaces[*node] = status->get_space();
  }
  std::map<NodeIndex, NodeStatus> statuses;
  for (const auto& [node, reserve_bytes] : compute_rebuild_reserves(map, spaces, scheme)) {
    const auto [capacity_bytes, free_bytes] = spaces.at(node);
    statuses[node] = {.capacity_bytes = capacity_bytes - (is_postponed ? 0 : reserve_bytes),
                      .used_bytes = capacity_bytes - free_bytes};
  }
  return statuses;
}

Status check_drained(net::HttpClient& http, etcd::KeyValueStore& etcd, const PlacementMap& map,
                     const StoreMember& member, const CallContext& context) {
  if (member.state != ServerState::kDraining) {
    return make_error(ErrorCode::kNotEmpty, "store node {} is active: drain it first", member.name);
  }
  PlacementCache placement(etcd, map, std::chrono::hours(1));
  NodeClient client(http, placement);
  const NodeIndex node = TRY(find_node(map, member.name));
  NodeStatus status;
  // Until the node has seen the drain, it may still accept a fragment.
  for (net::Backoff backoff; status.placement_version < map.version();) {
    TRY(call_node(client, placement.get_map(), {node, Operation::kStatus, {}, 0, decode_reply_into(status)}, context));
    if (status.fragment_count > 0) {
      return make_error(ErrorCode::kNotEmpty, "store node {} still holds {} fragments", member.name,
                        status.fragment_count);
    }
    if (status.placement_version < map.version() && !backoff.wait(context)) {
      return make_error(ErrorCode::kUnavailable, "store node {} has not loaded placement version {}", member.name,
                        map.version());
    }
  }
  return move_anchor_off_node(http, etcd, member.name, /*is_lost=*/false, context);
}

}  // namespace

Status drain_store_node(etcd::KeyValueStore& etcd, const std::string& name, size_t min_active_count,
                        const CallContext& context) {
  const auto check_change = [&](const PlacementMap& map, const StoreMember& member) -> Status {
    if (member.state != ServerState::kActive || map.count_active_nodes() > min_active_count) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "draining {} would leave {} active store nodes, and full redundancy needs {}: add a node first",
                      name, map.count_active_nodes() - 1, min_active_count);
  };
  return set_node_state(etcd, name, ServerState::kDraining, check_change, context);
}

Status check_drain_space(net::HttpClient& http, etcd::KeyValueStore& etcd, const std::string& name,
                         ErasureScheme scheme, const CallContext& context) {
  const PlacementMap current_map = TRY(read_placement_map(etcd, context));
  const NodeIndex drained_node = TRY(find_node(current_map, name));
  if (current_map.members()[drained_node].state != ServerState::kActive) return {};
  const PlacementMap map = deactivate_node(current_map, drained_node);
  const std::string& rack = map.members()[drained_node].rack;
  const bool needs_own_rack = must_rebuild_in_rack(map, rack, scheme);
  const std::vector<NodeReport> reports = TRY(query_store_nodes(http, etcd, context));
  uint64_t required_bytes = 0;
  for (const auto& [member, status] : reports) {
    if (needs_own_rack && member.rack != rack) continue;
    if (member.name == name || member.state == ServerState::kDraining) {
      required_bytes += status ? status->used_bytes : 0;
    } else if (!status) {
      return {};  // The space of this node is unknown. Repair keeps the reserve in any case.
    }
  }
  uint64_t free_bytes = 0;
  const bool is_postponed = TRY(is_reserve_postponed(etcd, context));
  for (const auto& [node, status] : project_statuses(map, reports, scheme, is_postponed)) {
    if (!needs_own_rack || map.members()[node].rack == rack)
      free_bytes += status.get_unreserved_capacity() - std::min(status.get_unreserved_capacity(), status.used_bytes);
  }
  if (required_bytes <= free_bytes) return {};
  return make_error(
      ErrorCode::kNoSpace,
      "draining {} needs {} bytes, and the nodes that can take them have {} free below seven eighths of their "
      "capacity: add a node, or delete data first",
      name, required_bytes, free_bytes);
}

Result<RemovalEstimate> estimate_removal(net::HttpClient& http, etcd::KeyValueStore& etcd, const std::string& name,
                                         ErasureScheme scheme, const CallContext& context) {
  const PlacementMap map = TRY(read_placement_map(etcd, context));
  const NodeIndex removed_node = TRY(find_node(map, name));
  const std::vector<NodeReport> reports = TRY(query_store_nodes(http, etcd, context));
  RemovalEstimate estimate;
  const std::map<NodeIndex, NodeStatus> statuses =
      project_statuses(deactivate_node(map, removed_node), reports, scheme, TRY(is_reserve_postponed(etcd, context)));
  for (const auto& [node, status] : statuses) {
    estimate.capacity_bytes += status.capacity_bytes;
    estimate.used_bytes += status.used_bytes;
  }
  const auto report = std::ranges::find(reports, name, [](const NodeReport& other) { return other.member.name; });
  if (report == reports.end()) return estimate;
  estimate.used_bytes +=
      report->status ? report->status->used_bytes : estimate.used_bytes / std::max<size_t>(1, statuses.size());
  return estimate;
}

Status check_drainable_codes(net::HttpClient& http, etcd::KeyValueStore& etcd, const std::string& name,
                             const CallContext& context) {
  constexpr Duration kSummaryTimeout = std::chrono::seconds(5);  // A dead node may be drained too.
  const PlacementMap map = TRY(read_placement_map(etcd, context));
  const NodeIndex node = TRY(find_node(map, name));
  if (map.members()[node].state != ServerState::kActive) return {};
  PlacementCache placement(etcd, map, std::chrono::hours(1));
  NodeClient client(http, placement);
  IndexComparison comparison(client, placement.get_map(), {node}, {.has_summaries = true});
  comparison.find_suspect_groups(0, context.with_timeout(kSummaryTimeout));
  if ((comparison.get_seen_flags() & kNoSpareNodeFlag) == 0) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "draining {} would leave {} active store nodes, and the code of its stored chunks needs more: add a node first",
      name, map.count_active_nodes() - 1);
}

Status activate_store_node(etcd::KeyValueStore& etcd, const std::string& name, const CallContext& context) {
  return set_node_state(etcd, name, ServerState::kActive, nullptr, context);
}

Status remove_store_node(net::HttpClient& http, etcd::KeyValueStore& etcd, const std::string& name, bool is_forced,
                         const CallContext& context) {
  const auto check_change = [&](const PlacementMap& map, const StoreMember& member) {
    return is_forced ? Status() : check_drained(http, etcd, map, member, context);
  };
  TRY(set_node_state(etcd, name, ServerState::kRemoved, check_change, context));
  constexpr Duration kAnchorTimeout = std::chrono::seconds(6);  // Its majority may be lost.
  const Status status =
      is_forced ? move_anchor_off_node(http, etcd, name, /*is_lost=*/true, context.with_timeout(kAnchorTimeout))
                : Status();
  if (!status) spdlog::warn("{} is removed, but the anchor has not left it: {}", name, status.error().message);
  return {};
}

}  // namespace sparsefs::store
