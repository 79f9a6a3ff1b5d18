#include "simulator/node.h"

#include <utility>

#include "store_server/queue_limits.h"
#include "store_server/store_node.h"

namespace sparsefs::simulator {

void RequestQueue::add_request(const std::string& client_id, uint64_t size,
                               std::move_only_function<void(Decision)> on_decision) {
  callbacks_.emplace(policy_.add_request({client_id, Priority::kCommit, size}), std::move(on_decision));
  report_decisions();
}

void RequestQueue::finish_request(store_server::AdmissionPolicy::RequestId id) {
  policy_.finish_request(id);
  report_decisions();
}

void RequestQueue::report_decisions() {
  if (std::exchange(is_reporting_, true)) return;  // The callback of a cancelled request finishes it at once.
  while (const auto decision = policy_.decide_next()) callbacks_.extract(decision->id).mapped()(*decision);
  is_reporting_ = false;
}

Node::Node(const Simulation& simulation)
    : link(simulation.scenario(), simulation.scenario().node_link_gbit),
      disk(simulation.scenario().disk_gib_per_second * kGiB),
      bulk_queue(simulation.clock(), {.memory_bytes = store_server::StoreNodeOptions().request_memory,
                                      .queue_length = store_server::kMaxQueueLength,
                                      .is_adaptive = true}),
      small_queue(simulation.clock(), {store_server::kSmallQueueMemory, store_server::kMaxQueueLength}),
      meter(std::make_shared<store_server::TransferMeter>(simulation.clock())) {}

RequestQueue& Node::select_queue(uint64_t size) {
  return size > store_server::kMaxSmallRequestSize ? bulk_queue : small_queue;
}

}  // namespace sparsefs::simulator
