#include "store/cluster/cluster_maintenance.h"

#include <atomic>
#include <random>

#include "base/thread_pool.h"
#include "store/cluster/sweep_filter.h"

namespace sparsefs::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStatusTimeout = 5s;
constexpr uint64_t kFragmentsPerRepairShard = 100'000;
constexpr size_t kMinRepairShardsPerNode = 2;

Status sweep_node(NodeClient& client, const std::shared_ptr<const PlacementMap>& map, NodeIndex node,
                  const SweepFilter& filter, GroupRange groups, SweepReply& total, const CallContext& context) {
  while (groups.begin < groups.end) {
    SweepReply reply;
    TRY(call_node(client, map, {node, Operation::kSweep, filter.encode(groups), 0, decode_reply_into(reply)}, context));
    total.deleted_fragment_count += reply.deleted_fragment_count;
    total.deleted_bytes += reply.deleted_bytes;
    groups.begin = reply.next_group;
  }
  return {};
}

// Advances request.groups past the groups that are done.
Status repair_on_node(NodeClient& client, const std::shared_ptr<const PlacementMap>& map, NodeIndex node,
                      RepairRequest& request, Deadline move_deadline, RepairResult& total, const CallContext& context) {
  while (request.groups.begin < request.groups.end) {
    RepairReply reply;
    request.is_rebuild_only = SteadyClock::now() >= move_deadline;
    TRY(call_node(client, map, {node, Operation::kRepair, {encode_json_message(request)}, 0, decode_reply_into(reply)},
                  context));
    add_repair_result(total, reply.result);
    request.groups.begin = reply.next_group;
  }
  return {};
}

// A worker that fails leaves its shard to the others.
Result<RepairResult> distribute_repair(NodeClient& client, const std::shared_ptr<const PlacementMap>& map,
                                       const RepairRequest& common_request, std::vector<NodeIndex> workers,
                                       size_t shard_count, const CallContext& context) {
  std::vector<GroupRange> shards(shard_count);
  for (size_t index = 0; index < shard_count; ++index) shards[index] = get_group_shard(index, shard_count);
  // Each pass spends its time for moves on different shards.
  std::ranges::shuffle(shards, std::minstd_rand(std::random_device{}()));
  const Deadline move_deadline = make_deadline(common_request.options.move_duration);
  ThreadPool pool("store-repair", workers.size());
  RepairResult total;
  Status last_failure = make_error(ErrorCode::kUnavailable, "no store node is reachable");
  while (!shards.empty() && !workers.empty()) {
    std::atomic<size_t> next_shard = 0;
    std::vector<RepairResult> results(workers.size());
    std::vector<Status> statuses(workers.size());
    TRY(pool.run_parallel(workers.size(), workers.size(), [&](size_t worker) -> Status {
      RepairRequest request = common_request;
      for (size_t shard = 0; statuses[worker] && (shard = next_shard++) < shards.size();) {
        request.groups = shards[shard];
        statuses[worker] =
            repair_on_node(client, map, workers[worker], request, move_deadline, results[worker], context);
        shards[shard] = request.groups;
      }
      return {};
    }));
    for (size_t worker = 0; worker < workers.size(); ++worker) {
      add_repair_result(total, results[worker]);
      if (!statuses[worker]) std::tie(last_failure, workers[worker]) = std::pair(statuses[worker], kNoNode);
    }
    std::erase(workers, kNoNode);
    std::erase_if(shards, [](const GroupRange& shard) { return shard.begin >= shard.end; });
  }
  if (!shards.empty()) return std::unexpected(last_failure.error());
  return total;
}

}  // namespace

std::vector<NodeReport> query_node_statuses(NodeClient& client, const std::shared_ptr<const PlacementMap>& map,
                                            const CallContext& context) {
  const std::vector<NodeIndex> nodes = map->list_serving_nodes();
  std::vector<NodeReport> reports(nodes.size());
  RequestGroup group(client, map, context.with_timeout(kStatusTimeout));
  for (size_t index = 0; index < nodes.size(); ++index) {
    reports[index].member = map->members()[nodes[index]];
    group.start({nodes[index], Operation::kStatus, {}, 0, decode_reply_into(*reports[index].status)});
  }
  group.wait_for_all();
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (const Status status = group.get_status(index); !status) reports[index].status = std::unexpected(status.error());
  }
  return reports;
}

Result<std::vector<NodeReport>> query_store_nodes(net::HttpClient& http, etcd::KeyValueStore& etcd,
                                                  const CallContext& context) {
  PlacementCache placement(etcd, TRY(read_placement_map(etcd, context)), 1h);
  NodeClient client(http, placement);
  return query_node_statuses(client, placement.get_map(), context);
}

Result<SweepResult> sweep_nodes(NodeClient& client, const SweepRequest& request, const CallContext& context) {
  TRY(client.placement().refresh(0ms, context));
  const auto map = client.placement().get_map();
  const std::vector<NodeIndex> nodes = map->list_serving_nodes();
  std::vector<SweepReply> totals(nodes.size());
  std::vector<Status> statuses(nodes.size());
  ThreadPool pool("store-sweep", nodes.size());
  const size_t shard_count = std::min<size_t>(kGroupCount, request.marked_keys.size() / SweepFilter::kMaxKeyCount + 1);
  std::vector<SweepFilter> filters;
  filters.reserve(shard_count);
  std::vector<size_t> shards_by_group;
  for (size_t shard = 0; shard < shard_count; ++shard) {
    filters.emplace_back(request, request.marked_keys.size() / shard_count);
    shards_by_group.resize(get_group_shard(shard, shard_count).end, shard);
  }
  for (const format::ChunkKey& key : request.marked_keys)
    filters[shards_by_group[get_placement_group(key.id)]].mark(key);
  for (size_t shard = 0; shard < shard_count; ++shard) {
    const GroupRange groups = get_group_shard(shard, shard_count);
    const SweepFilter& filter = filters[shard];
    TRY(pool.run_parallel(nodes.size(), nodes.size(), [&](size_t index) -> Status {
      if (statuses[index])
        statuses[index] = sweep_node(client, map, nodes[index], filter, groups, totals[index], context);
      return {};
    }));
  }
  SweepResult result;
  for (size_t index = 0; index < nodes.size(); ++index) {
    result.deleted_object_count += totals[index].deleted_fragment_count;
    result.deleted_bytes += totals[index].deleted_bytes;
    if (!statuses[index]) result.skipped_nodes.push_back(map->members()[nodes[index]].name);
  }
  if (!nodes.empty() && result.skipped_nodes.size() == nodes.size()) return std::unexpected(statuses.front().error());
  return result;
}

LocatedFragments locate_fragments(NodeClient& client, const std::shared_ptr<const PlacementMap>& map,
                                  const ChunkLayout& layout, std::span<const NodeIndex> nodes,
                                  const CallContext& context) {
  LocatedFragments located;
  RequestGroup group(client, map, context);
  for (const NodeIndex node : nodes) {
    group.start(
        {node, Operation::kLocate, {encode_fragment_request({{layout}})}, 0, [&, node](const Buffer& body) -> Status {
           for (const StoredFragment& fragment : TRY(decode_fragment_list(body))) {
             if (fragment.id.layout == layout) located.holders.push_back({fragment, node});
           }
           return {};
         }});
  }
  group.wait_for_all();
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (const Status status = group.get_status(index); !status) located.errors += "; " + status.error().message;
  }
  return located;
}

std::string check_redundancy(NodeClient& client, const std::shared_ptr<const PlacementMap>& map,
                             const ChunkLayout& layout, std::span<const NodeIndex> nodes, const CallContext& context) {
  auto [holders, reasons] = locate_fragments(client, map, layout, nodes, context);
  RequestGroup checks(client, map, context);
  for (const auto& [fragment, node] : holders) {
    checks.start({node, Operation::kCheck, {encode_fragment_request({fragment.id})}, fragment.id.get_payload_size()});
  }
  checks.wait_for_all();

  for (size_t index = 0; index < holders.size(); ++index) {
    const Status status = checks.get_status(index);
    holders[index].fragment.is_damaged = !status;
    if (!status) reasons += "; " + status.error().message;
  }
  const size_t intact_count = count_independent_fragments(holders);
  if (intact_count == layout.count_fragments()) return {};
  return std::format("{} of {} fragments are intact on distinct nodes{}", intact_count, layout.count_fragments(),
                     reasons);
}

SteadyClock::duration RepairCoordinator::update_absence(NodeIndex node, bool is_reachable) {
  MutexLock lock(mutex_);
  const SteadyClock::time_point now = SteadyClock::now();
  const SteadyClock::time_point start = absence_starts_.try_emplace(node, now).first->second;
  if (is_reachable) absence_starts_.erase(node);
  return now - start;
}

Result<RepairResult> RepairCoordinator::run_pass(const RepairOptions& options, const CallContext& context) {
  TRY(client_.placement().refresh(0ms, context));
  const auto map = client_.placement().get_map();
  const std::vector<NodeIndex> nodes = map->list_serving_nodes();
  const std::vector<NodeReport> reports = query_node_statuses(client_, map, context);
  RepairRequest request{.placement_version = map->version(), .options = options};
  std::vector<NodeIndex> workers;
  uint64_t fragment_count = 0;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const Result<NodeStatus>& status = reports[index].status;
    const SteadyClock::duration absence = update_absence(nodes[index], status.has_value());
    if (!status) {
      (absence >= options.dead_node_timeout ? request.dead_nodes : request.absent_nodes).push_back(nodes[index]);
      continue;
    }
    workers.push_back(nodes[index]);
    fragment_count += status->fragment_count;
    if (!status->accepts_puts) request.full_nodes.push_back(nodes[index]);
  }
  const size_t shard_count = std::clamp<size_t>(
      std::max(workers.size() * kMinRepairShardsPerNode, fragment_count / kFragmentsPerRepairShard), 1, kGroupCount);
  return distribute_repair(client_, map, request, std::move(workers), shard_count, context);
}

void add_repair_result(RepairResult& total, const RepairResult& part) {
  total.scanned_chunk_count += part.scanned_chunk_count;
  total.rebuilt_fragment_count += part.rebuilt_fragment_count;
  total.moved_fragment_count += part.moved_fragment_count;
  total.written_bytes += part.written_bytes;
  total.degraded_chunk_count += part.degraded_chunk_count;
  total.incomplete_chunk_count += part.incomplete_chunk_count;
}

}  // namespace sparsefs::store
