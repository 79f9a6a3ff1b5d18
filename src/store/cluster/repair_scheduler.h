#pragma once

#include <optional>
#include <set>

#include "base/clock.h"
#include "store/policy/placement.h"

namespace sparsefs::store {

// Assigns the shards of one repair pass to worker nodes. An idle worker takes over a shard that its worker has held
// for much longer than shards usually take, so a slow node does not prolong the pass. No I/O. Not thread-safe.
class RepairScheduler {
 public:
  struct Assignment {
    GroupRange groups;
    NodeIndex replaced_worker = kNoNode;  // Is now retired; the caller cancels its request.
  };

  RepairScheduler(const Clock& clock, std::span<const GroupRange> shards);

  // Returns the rest of the worker's shard, or else a new one. Returns nothing if there is none for it now.
  std::optional<Assignment> assign_shard(NodeIndex worker);
  // The groups of the worker's shard before `next_group` are done.
  void record_progress(NodeIndex worker, uint32_t next_group);
  // Leaves the worker's shard to the others, and gives it no more.
  void retire_worker(NodeIndex worker);

  bool is_retired(NodeIndex worker) const { return retired_workers_.contains(worker); }
  size_t count_busy_workers() const;
  bool is_finished() const { return shards_.empty(); }

 private:
  struct Shard {
    GroupRange groups;
    NodeIndex worker = kNoNode;
    SteadyClock::time_point start_time;
    int takeover_count = 0;
  };

  bool is_overdue(const Shard& shard) const;

  const Clock& clock_;
  std::vector<Shard> shards_;  // The unfinished ones.
  std::set<NodeIndex> retired_workers_;
  SteadyClock::duration total_duration_{};  // The sum over the finished shards.
  int64_t finished_count_ = 0;
};

}  // namespace sparsefs::store
