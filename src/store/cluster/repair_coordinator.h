#pragma once

#include "store/cluster/request_group.h"

namespace sparsefs::store {

// The client's half of repair: finds out which nodes are missing and which placement groups may need work, and hands
// those to the other nodes. Thread-safe; passes run one at a time.
class RepairCoordinator {
 public:
  // Chunks of a lesser scheme are converted to `scheme`. `takeover_clock` gives the age of a worker's shard.
  RepairCoordinator(NodeClient& client, etcd::KeyValueStore& etcd, ErasureScheme scheme,
                    const Clock& takeover_clock = get_system_clock())
      : client_(client), etcd_(etcd), scheme_(scheme), takeover_clock_(takeover_clock) {}

  Result<RepairResult> run_pass(const RepairOptions& options, const CallContext& context) EXCLUDES(mutex_);

 private:
  struct ClusterSnapshot {
    std::shared_ptr<const PlacementMap> map;
    RepairRequest request;
    std::vector<NodeIndex> workers;
    uint64_t fragment_count = 0;
    // Equal in two surveys only if a pass would find the same in both. Empty if a node cannot tell.
    std::string fingerprint;
    std::vector<NodeIndex> failed_disk_nodes;
  };
  struct ScanOutcome {
    bool is_interrupted = false;  // By the death or the return of a node.
    bool found_work = false;
    int next_spare_count = kAnySpareCount;
  };

  Result<ClusterSnapshot> take_snapshot(const RepairOptions& options, const CallContext& context) REQUIRES(mutex_);
  // Covers `groups` once, unless it is interrupted. After `move_deadline` it only rebuilds.
  Result<ScanOutcome> scan_groups(const ClusterSnapshot& snapshot, std::span<const uint16_t> groups,
                                  Deadline move_deadline, RepairResult& total, const CallContext& context)
      REQUIRES(mutex_);

  NodeClient& client_;
  etcd::KeyValueStore& etcd_;
  const ErasureScheme scheme_;
  const Clock& takeover_clock_;
  Mutex mutex_;  // Held for a whole pass.
  std::map<NodeIndex, SteadyClock::time_point> absence_starts_ GUARDED_BY(mutex_);
  std::vector<NodeIndex> rebuilt_nodes_ GUARDED_BY(mutex_);  // The dead nodes of the last complete scan.
  uint64_t max_fragment_count_ GUARDED_BY(mutex_) = 0;  // The largest fragment count of a node since all last answered.
  std::string idle_fingerprint_ GUARDED_BY(mutex_);     // Empty unless the last scan found no work.
  RepairResult idle_result_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::store
