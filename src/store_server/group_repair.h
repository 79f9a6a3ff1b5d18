#pragma once

#include "base/thread_pool.h"
#include "store/cluster/request_group.h"
#include "store/policy/repair_plan.h"
#include "store_server/repair_pacer.h"

namespace sparsefs::store_server {

// Repairs the chunks of a range of placement groups, wherever they are stored. Thread-safe.
class GroupRepair {
 public:
  GroupRepair(net::HttpClient& http, store::PlacementCache& placement) : client_(http, placement) {}

  // Works for about 10 s at most.
  Result<store::RepairReply> repair_groups(const store::RepairRequest& request, const std::stop_token& stop_token);
  RepairPacer& get_pacer() { return pacer_; }

 private:
  struct Pass {
    std::shared_ptr<const store::PlacementMap> map;
    store::RepairOptions options;
    std::stop_token stop_token;
    bool keeps_reserve = false;

    CallContext make_context() const;
  };
  struct Job {
    std::span<const store::FragmentHolder> holders;
    store::RepairPlan plan;
    bool keeps_reserve = false;
    std::optional<uint64_t> pacer_id;  // Absent if the job is not paced.
    store::RepairResult result;
  };
  class JobSet;

  // Returns the fragments of the chunks that may need work. Marks the nodes that fail to answer as absent.
  std::vector<store::FragmentHolder> list_suspect_chunks(const Pass& pass, const store::RepairRequest& request,
                                                         std::vector<store::NodeAvailability>& availability,
                                                         store::RepairReply& reply);
  void classify_slow_nodes(std::vector<store::NodeAvailability>& availability);
  void run_job(const Pass& pass, Job& job);
  // Blocks until `request` may be sent.
  void pace_request(const Job& job, store::NodeRequest& request, const CallContext& context);
  Status send_paced_request(const Pass& pass, const Job& job, store::NodeRequest request);
  Status transfer_fragments(const Pass& pass, Job& job);
  Result<store::FragmentRecord> copy_record(const Pass& pass, const Job& job, const store::FragmentId& id,
                                            store::NodeIndex source);
  Result<std::vector<store::FragmentRecord>> rebuild_records(const Pass& pass, const Job& job);
  Status delete_surplus(const Pass& pass, const store::RepairPlan& plan);
  Status delete_superseded(const Pass& pass, const store::RepairPlan& plan);

  static constexpr size_t kConcurrency = 32;

  RepairPacer pacer_;  // Outlives the callbacks of `client_`.
  store::NodeClient client_;
  ThreadPool pool_{"store-rebuild", kConcurrency};
};

}  // namespace sparsefs::store_server
