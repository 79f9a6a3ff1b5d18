#include "store/cluster/node_monitor.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "store/cluster/node_client.h"
#include "store/policy/down_list_policy.h"

namespace sparsefs::store {
namespace {

constexpr Duration kPlacementPollInterval = std::chrono::seconds(60);  // Replies announce new versions.
constexpr Duration kHeartbeatTimeout = std::chrono::seconds(5);

std::string format_names(const PlacementMap& map, std::span<const NodeIndex> nodes) {
  std::string names;
  for (const NodeIndex node : nodes) names += (names.empty() ? "" : ", ") + map.members()[node].name;
  return names.empty() ? "none" : names;
}

// An error reply, such as that of release 0.2.0 to the unknown operation, still shows that the node is up.
std::optional<HeartbeatReply> interpret_reply(const NodeReply& reply) {
  if (reply.source == ReplySource::kTransport) return std::nullopt;
  return reply.body.and_then(decode_json_message<HeartbeatReply>).value_or(HeartbeatReply());
}

void set_list_gauge(const std::string& reason, size_t count) {
  get_gauge("store_listed_nodes", "Store nodes on the down list", {{"reason", reason}}).Set(count);
}

}  // namespace

void run_node_monitor(const std::stop_token& stop_token, net::HttpClient& http, etcd::KeyValueStore& etcd) {
  PlacementCache placement(etcd, PlacementMap(), kPlacementPollInterval);
  DownListPolicy policy(get_system_clock());  // Outlives the callbacks of `client`.
  NodeClient client(http, placement);
  DownList previous_list;
  do {
    const auto map = placement.get_map();
    const std::vector<NodeIndex> nodes = map->list_serving_nodes();
    if (nodes.empty()) placement.request_refresh();
    const DownList list = policy.finish_interval(nodes);
    set_list_gauge("down", list.down_nodes.size());
    set_list_gauge("slow", list.slow_nodes.size());
    if (std::exchange(previous_list, list) != list) {
      spdlog::info("store nodes that are down: {}; slow: {}", format_names(*map, list.down_nodes),
                   format_names(*map, list.slow_nodes));
    }
    const Buffer body = Buffer::copy_from(as_byte_span(list.serialize()));
    for (const NodeIndex node : nodes) {
      if (!policy.try_start_heartbeat(node)) continue;
      client.send_attempt(
          *map, {node, Operation::kHeartbeat, {body}}, {make_deadline(kHeartbeatTimeout)},
          [&policy, node](const NodeReply& reply) { policy.finish_heartbeat(node, interpret_reply(reply)); });
    }
  } while (sleep_unless_stopped(DownListPolicy::kHeartbeatInterval, stop_token));
}

}  // namespace sparsefs::store
