#include "store/cluster/chunk_put.h"

#include "store/cluster/chunk_check.h"
#include "store/cluster/planner_driver.h"

namespace sparsefs::store {

Status ChunkPut::run_round(RequestGroup& group) {
  planner_.begin_round(group.map());
  chunk_.encode_fragments(planner_.layout().scheme);
  run_planner(planner_, group, [this](const PutPlanner::Action& action) { return make_request(action); });
  if (!planner_.is_durable()) return describe_failure(group);
  if (const std::vector<NodeIndex> nodes = planner_.list_nodes_to_confirm(); !nodes.empty()) {
    planner_.record_confirmation(
        nodes, locate_fragments(client_, group.shared_map(), planner_.layout().chunk, nodes, group.context()).holders);
    if (!planner_.is_durable()) return describe_failure(group);
  }
  if (planner_.is_degraded()) get_store_metrics().degraded_puts.Increment();
  return {};
}

NodeRequest ChunkPut::make_request(const PutPlanner::Action& action) const {
  const auto& [payload, checksums] = chunk_.fragments[action.index];
  net::HttpBody record = payload.get_parts();
  record.push_back(build_trailer({planner_.layout(), action.index}, chunk_.block_hashes, checksums));
  return {action.node, Operation::kPut, std::move(record), 0, nullptr, headers_};
}

Status ChunkPut::describe_failure(const RequestGroup& group) const {
  std::string reason = std::format("the cluster has {} active store nodes", group.map().count_active_nodes());
  for (RequestId id = 0; id < group.policy().count_requests(); ++id) {
    if (const Status status = group.get_status(id); !status) reason = status.error().message;
  }
  return make_error(planner_.classify_failure(), "stored {} of the {} required fragments of chunk {}: {}",
                    planner_.count_stored_fragments(), planner_.count_required_fragments(),
                    format::format_chunk_key(planner_.layout().chunk.key), reason);
}

}  // namespace sparsefs::store
