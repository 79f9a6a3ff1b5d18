#pragma once

#include "base/thread_pool.h"
#include "etcd/key_value_store.h"
#include "store/cluster/node_client.h"
#include "store/cluster/sweep_filter.h"

namespace sparsefs::store {

struct SweepTimeouts {
  Duration request = std::chrono::minutes(1);  // Includes the time in the node's queue.
  Duration retry_interval = std::chrono::seconds(2);
  // Once half of the nodes have finished, the others get as long again plus this, before a background sweep returns.
  Duration straggler = std::chrono::seconds(5);
  Duration problem = std::chrono::minutes(5);  // `sparsefs status` reports a node whose requests fail for this long.
};

// Sweeps each node at its own pace. A node passes through the placement groups cyclically, always with the newest plan,
// so one that is slower than the collections still reaches every group. A late sweep is safe, because a chunk that a
// plan selects is never referenced again (journal/collection-stalls.md). Thread-safe.
class SweepDispatcher {
 public:
  SweepDispatcher(NodeClient& client, etcd::KeyValueStore& etcd, SweepTimeouts timeouts = {})
      : client_(client), etcd_(etcd), timeouts_(timeouts) {}
  ~SweepDispatcher();

  // The result also counts what was deleted since the last call returned. Fails if no node has finished.
  Result<SweepResult> sweep_nodes(const SweepRequest& request, const CallContext& context)
      EXCLUDES(call_mutex_, mutex_);

 private:
  using PlanPointer = std::shared_ptr<const SweepPlan>;

  struct Node {
    std::string name;
    PlanPointer plan;  // Null if there is nothing to send.
    bool retries_failures = false;
    bool has_worker = false;
    uint32_t next_group = 0;
    uint32_t remaining_group_count = 0;                         // Groups that the newest plan has not covered.
    Status status;                                              // The result of the last request.
    bool has_failed_plan = false;                               // The last request had the newest plan, and failed.
    std::optional<SteadyClock::time_point> first_failure_time;  // Since the last success.
  };

  void assign_plan(const PlanPointer& plan, bool retries_failures, const PlacementMap& map) EXCLUDES(mutex_);
  void wait_for_nodes(const std::vector<NodeIndex>& indexes, bool skips_stragglers, const CallContext& context)
      EXCLUDES(mutex_);
  void run_worker(NodeIndex index) EXCLUDES(mutex_);
  Result<SweepReply> send_request(NodeIndex index, const SweepPlan& plan, uint32_t first_group, bool is_retry);
  void record_reply(Node& node, const PlanPointer& plan, const Result<SweepReply>& reply) REQUIRES(mutex_);
  void update_problem() REQUIRES(mutex_);

  NodeClient& client_;
  etcd::KeyValueStore& etcd_;
  const SweepTimeouts timeouts_;
  std::stop_source shutdown_;
  Mutex call_mutex_;  // Held throughout a call, and taken before `mutex_`.
  Mutex mutex_;
  ConditionVariable progress_;
  ConditionVariable plan_changed_;
  std::map<NodeIndex, Node> nodes_ GUARDED_BY(mutex_);
  SweepResult unreported_result_ GUARDED_BY(mutex_);
  // Created by the first call, since mounts never sweep. Last, so that its tasks end first.
  std::optional<ThreadPool> workers_;
};

}  // namespace sparsefs::store
