#include "store/cluster/node_monitor.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "store/cluster/node_client.h"
#include "store/cluster/reserve_activation.h"
#include "store/policy/down_list_policy.h"

namespace sparsefs::store {
namespace {

constexpr Duration kPlacementPollInterval = std::chrono::seconds(60);  // Replies announce new versions.
constexpr Duration kHeartbeatTimeout = std::chrono::seconds(5);
constexpr Duration kActivationTimeout{500};  // Heartbeats must go on without etcd.
// The reserve is divided by reports that are half a second old, and the repair of other chunks uses it too.
constexpr uint64_t kRebuildMarginDivisor = 8;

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

struct RebuiltNodes {
  Mutex mutex;
  std::vector<NodeIndex> nodes GUARDED_BY(mutex);
};

RebuiltNodes& get_rebuilt_nodes() {
  static RebuiltNodes rebuilt;
  return rebuilt;
}

bool is_rebuilt(NodeIndex node) {
  RebuiltNodes& rebuilt = get_rebuilt_nodes();
  const MutexLock lock(rebuilt.mutex);
  return std::ranges::contains(rebuilt.nodes, node);
}

// The space that each node last reported, and the bytes of the down ones that are not rebuilt yet. Thread-safe.
class SpaceTable {
 public:
  void record_reply(NodeIndex node, const HeartbeatReply& reply) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    if (reply.capacity_bytes > 0) spaces_[node] = {reply.capacity_bytes, reply.free_bytes};
    // The count of a node that has restarted begins at 0.
    uint64_t& known_bytes = rebuilt_bytes_.try_emplace(node, reply.rebuilt_bytes).first->second;
    uint64_t new_bytes = reply.rebuilt_bytes - (reply.rebuilt_bytes >= known_bytes ? known_bytes : 0);
    known_bytes = reply.rebuilt_bytes;
    for (auto& [down_node, pending_bytes] : pending_bytes_) {
      const uint64_t byte_count = std::min(pending_bytes, new_bytes);
      pending_bytes -= byte_count;
      new_bytes -= byte_count;
    }
  }

  // Returns the bytes that the rebuild of `down_nodes` has yet to store, and their garbage until it ends.
  uint64_t update_pending_bytes(std::span<const NodeIndex> down_nodes) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    std::erase_if(pending_bytes_, [&](const auto& entry) { return !std::ranges::contains(down_nodes, entry.first); });
    uint64_t total_bytes = 0;
    for (const NodeIndex node : down_nodes) {
      const auto space = spaces_.find(node);
      if (space == spaces_.end()) continue;
      if (is_rebuilt(node)) pending_bytes_[node] = 0;
      const uint64_t used_bytes =
          space->second.capacity_bytes - std::min(space->second.capacity_bytes, space->second.free_bytes);
      total_bytes += pending_bytes_.try_emplace(node, used_bytes + used_bytes / kRebuildMarginDivisor).first->second;
    }
    return total_bytes;
  }

  std::map<NodeIndex, NodeSpace> get_spaces_except(std::span<const NodeIndex> down_nodes) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    std::map<NodeIndex, NodeSpace> spaces = spaces_;
    for (const NodeIndex node : down_nodes) spaces.erase(node);
    return spaces;
  }

 private:
  Mutex mutex_;
  std::map<NodeIndex, NodeSpace> spaces_ GUARDED_BY(mutex_);
  std::map<NodeIndex, uint64_t> rebuilt_bytes_ GUARDED_BY(mutex_);  // Of the last reply.
  std::map<NodeIndex, uint64_t> pending_bytes_ GUARDED_BY(mutex_);
};

}  // namespace

void set_rebuilt_nodes(std::vector<NodeIndex> nodes) {
  RebuiltNodes& rebuilt = get_rebuilt_nodes();
  const MutexLock lock(rebuilt.mutex);
  rebuilt.nodes = std::move(nodes);
}

void run_node_monitor(const std::stop_token& stop_token, net::HttpClient& http, etcd::KeyValueStore& etcd,
                      ErasureScheme scheme) {
  PlacementCache placement(etcd, PlacementMap(), kPlacementPollInterval);
  DownListPolicy policy(get_system_clock());  // This and `spaces` outlive the callbacks of `client`.
  SpaceTable spaces;
  NodeClient client(http, placement);
  DownList previous_list;
  bool is_reserve_active = false;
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
    const std::map<NodeIndex, NodeSpace> live_spaces = spaces.get_spaces_except(list.down_nodes);
    if (!is_reserve_active && !live_spaces.empty() && live_spaces.size() + list.down_nodes.size() >= nodes.size()) {
      const CallContext context{make_deadline(kActivationTimeout), Priority::kMaintenance, stop_token};
      is_reserve_active = activate_reserve_if_it_fits(etcd, *map, live_spaces, scheme, context).value_or(false);
    }
    std::map<NodeIndex, uint64_t> reserves;
    const uint64_t pending_bytes = spaces.update_pending_bytes(list.down_nodes);
    if (is_reserve_active) reserves = compute_rebuild_reserves(*map, live_spaces, scheme, pending_bytes);
    for (const NodeIndex node : nodes) {
      if (!policy.try_start_heartbeat(node)) continue;
      NodeRequest request{node, Operation::kHeartbeat, {body}};
      if (reserves.contains(node)) request.headers.emplace(kRebuildReserveHeader, std::to_string(reserves.at(node)));
      client.send_attempt(*map, request, {make_deadline(kHeartbeatTimeout)}, [&, node](const NodeReply& reply) {
        const std::optional<HeartbeatReply> heartbeat = interpret_reply(reply);
        if (heartbeat) spaces.record_reply(node, *heartbeat);
        policy.finish_heartbeat(node, heartbeat);
      });
    }
  } while (sleep_unless_stopped(DownListPolicy::kHeartbeatInterval, stop_token));
}

}  // namespace sparsefs::store
