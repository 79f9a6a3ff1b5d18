#include "store/cluster/placement_query.h"

#include "store/cluster/node_status.h"
#include "store/cluster/request_group.h"

namespace sparsefs::store {

PlacementMap query_newest_placement_map(net::HttpClient& http, etcd::KeyValueStore& etcd, PlacementMap map,
                                        const CallContext& context) {
  constexpr Duration kTimeout = std::chrono::seconds(3);
  PlacementCache placement(etcd, map, std::chrono::hours(1));
  NodeClient client(http, placement);
  std::vector<PlacementMap> node_maps(map.members().size());
  RequestGroup group(client, placement.get_map(), context.with_timeout(kTimeout));
  for (const NodeIndex node : map.list_serving_nodes()) {
    group.start({node, Operation::kPlacement, {}, 0, [&node_map = node_maps[node]](const Buffer& body) -> Status {
                   node_map = TRY(PlacementMap::parse(as_string_view(body.span())));
                   return {};
                 }});
  }
  group.wait_for_all();
  for (const PlacementMap& node_map : node_maps) {
    if (node_map.version() > map.version()) map = node_map;
  }
  return map;
}

Status check_placement_map_is_current(net::HttpClient& http, etcd::KeyValueStore& etcd, const CallContext& context) {
  const std::vector<NodeReport> reports = TRY(query_store_nodes(http, etcd, context));
  const uint64_t version = TRY(read_placement_map(etcd, context)).version();
  for (const NodeReport& report : reports) {
    if (!report.status || report.status->placement_version <= version) continue;
    return make_error(ErrorCode::kConflict,
                      "{} has placement version {} and this etcd cluster has {}, so it cannot find chunks that have "
                      "moved. To test a backup, restore it again into an empty etcd cluster",
                      report.member.name, report.status->placement_version, version);
  }
  return {};
}

}  // namespace sparsefs::store
