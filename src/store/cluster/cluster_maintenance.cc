#include "store/cluster/cluster_maintenance.h"

namespace sparsefs::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStatusTimeout = 5s;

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

void add_repair_result(RepairResult& total, const RepairResult& part) {
  total.scanned_chunk_count += part.scanned_chunk_count;
  total.rebuilt_fragment_count += part.rebuilt_fragment_count;
  total.moved_fragment_count += part.moved_fragment_count;
  total.written_bytes += part.written_bytes;
  total.degraded_chunk_count += part.degraded_chunk_count;
  total.incomplete_chunk_count += part.incomplete_chunk_count;
}

}  // namespace sparsefs::store
