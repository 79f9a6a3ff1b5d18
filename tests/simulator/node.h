#pragma once

#include <unordered_map>

#include "simulator/network.h"
#include "store_server/admission_policy.h"
#include "store_server/heartbeat_state.h"

namespace sparsefs::simulator {

// The requests that wait for one AdmissionPolicy.
class RequestQueue {
 public:
  using Decision = store_server::AdmissionPolicy::Decision;

  RequestQueue(const Clock& clock, const store_server::AdmissionLimits& limits) : policy_(clock, limits) {}

  void add_request(const std::string& client_id, uint64_t size, std::move_only_function<void(Decision)> on_decision);
  void finish_request(store_server::AdmissionPolicy::RequestId id);
  bool has_waiters() const { return policy_.count_queued() > 0; }

 private:
  void report_decisions();

  store_server::AdmissionPolicy policy_;
  std::unordered_map<store_server::AdmissionPolicy::RequestId, std::move_only_function<void(Decision)>> callbacks_;
  bool is_reporting_ = false;
};

// A store node: the state of a StoreService, with a rate in place of the disk.
struct Node {
  explicit Node(const Simulation& simulation);

  RequestQueue& select_queue(uint64_t size);

  Link link;
  FifoServer disk;
  RequestQueue bulk_queue;
  RequestQueue small_queue;
  std::shared_ptr<store_server::TransferMeter> meter;
  std::optional<store::DownList> down_list;
};

}  // namespace sparsefs::simulator
