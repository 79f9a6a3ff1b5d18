#pragma once

// Connects a PutPlanner or a GetPlanner to the network.

#include "store/cluster/request_group.h"
#include "store/store_metrics.h"

namespace sparsefs::store {

template <typename Planner>
void report_progress(const RequestGroup& group, Planner& planner) {
  for (RequestId id = 0; id < group.policy().count_requests(); ++id)
    planner.update_request(id, group.policy().get_progress(id));
}

// Sends make_request(action) for each action of `planner`, and reports the progress back, until the planner stops
// waiting, no request is pending, or the context expires. `group` must have no other requests.
template <typename Planner, typename RequestFactory>
void run_planner(Planner& planner, RequestGroup& group, const RequestFactory& make_request) {
  // A node becomes unresponsive without any event in the request group.
  constexpr Duration kHealthPollInterval{200};
  do {
    report_progress(group, planner);
    for (const auto& action : planner.plan_requests()) {
      if (action.is_hedge) get_store_metrics().hedges.Increment();
      group.start(make_request(action));
    }
  } while (planner.should_wait() && group.wait_for_change(kHealthPollInterval));
}

}  // namespace sparsefs::store
