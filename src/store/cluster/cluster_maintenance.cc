#include "store/cluster/cluster_maintenance.h"

#include "base/thread_pool.h"
#include "store/cluster/sweep_filter.h"

namespace sparsefs::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStatusTimeout = 5s;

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

void add_repair_result(RepairResult& total, const RepairResult& part) {
  total.scanned_chunk_count += part.scanned_chunk_count;
  total.rebuilt_fragment_count += part.rebuilt_fragment_count;
  total.moved_fragment_count += part.moved_fragment_count;
  total.written_bytes += part.written_bytes;
  total.degraded_chunk_count += part.degraded_chunk_count;
  total.incomplete_chunk_count += part.incomplete_chunk_count;
}

}  // namespace sparsefs::store
