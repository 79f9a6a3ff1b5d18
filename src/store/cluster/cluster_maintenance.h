#pragma once

// The client's half of sweep, verification and repair. The nodes do the work.

#include "store/cluster/repair_plan.h"
#include "store/cluster/request_group.h"

namespace sparsefs::store {

// Returns one report per serving node, in the order of list_serving_nodes().
std::vector<NodeReport> query_node_statuses(NodeClient& client, const std::shared_ptr<const PlacementMap>& map,
                                            const CallContext& context);

Result<SweepResult> sweep_nodes(NodeClient& client, const SweepRequest& request, const CallContext& context);

struct LocatedFragments {
  std::vector<FragmentHolder> holders;
  std::string errors;  // "; " and the error, for each node that did not answer.
};

// Asks each of `nodes` which fragments of `layout` it holds.
LocatedFragments locate_fragments(NodeClient& client, const std::shared_ptr<const PlacementMap>& map,
                                  const ChunkLayout& layout, std::span<const NodeIndex> nodes,
                                  const CallContext& context);

// Has each of `nodes` read back its fragments of the chunk. Returns an empty string if every fragment is intact on a
// node of its own, and otherwise a description of what is wrong.
std::string check_redundancy(NodeClient& client, const std::shared_ptr<const PlacementMap>& map,
                             const ChunkLayout& layout, std::span<const NodeIndex> nodes, const CallContext& context);

// Hands out the placement groups to the reachable nodes, and remembers between passes since when a node is missing.
class RepairCoordinator {
 public:
  explicit RepairCoordinator(NodeClient& client) : client_(client) {}

  Result<RepairResult> run_pass(const RepairOptions& options, const CallContext& context);

 private:
  SteadyClock::duration update_absence(NodeIndex node, bool is_reachable) EXCLUDES(mutex_);

  NodeClient& client_;
  Mutex mutex_;
  std::map<NodeIndex, SteadyClock::time_point> absence_starts_ GUARDED_BY(mutex_);
};

void add_repair_result(RepairResult& total, const RepairResult& part);

}  // namespace sparsefs::store
