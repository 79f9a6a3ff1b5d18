#include "store/cluster/repair_scheduler.h"

#include <algorithm>

namespace sparsefs::store {
namespace {

constexpr Duration kMinTakeoverAge = std::chrono::seconds(3);
constexpr int kMaxTakeoverDoublings = 10;

}  // namespace

RepairScheduler::RepairScheduler(const Clock& clock, std::span<const GroupRange> shards) : clock_(clock) {
  for (const GroupRange groups : shards) shards_.push_back({groups});
}

std::optional<RepairScheduler::Assignment> RepairScheduler::assign_shard(NodeIndex worker) {
  if (is_retired(worker)) return std::nullopt;
  auto shard = std::ranges::find(shards_, worker, &Shard::worker);
  if (shard != shards_.end()) return Assignment{shard->groups};
  shard = std::ranges::find(shards_, kNoNode, &Shard::worker);
  if (shard == shards_.end())
    shard = std::ranges::find_if(shards_, [this](const Shard& held) { return is_overdue(held); });
  if (shard == shards_.end()) return std::nullopt;
  const NodeIndex replaced_worker = std::exchange(shard->worker, worker);
  shard->start_time = clock_.now();
  if (replaced_worker != kNoNode) {
    retired_workers_.insert(replaced_worker);
    ++shard->takeover_count;
  }
  return Assignment{shard->groups, replaced_worker};
}

// The limit doubles with each takeover, in case the shard and not its worker is slow.
bool RepairScheduler::is_overdue(const Shard& shard) const {
  const SteadyClock::duration limit = kMinTakeoverAge + 2 * total_duration_ / std::max<int64_t>(finished_count_, 1);
  return clock_.now() - shard.start_time > limit * (1 << std::min(shard.takeover_count, kMaxTakeoverDoublings));
}

void RepairScheduler::record_progress(NodeIndex worker, uint32_t next_group) {
  const auto shard = std::ranges::find(shards_, worker, &Shard::worker);
  if (shard == shards_.end()) return;
  shard->groups.begin = next_group;
  if (next_group < shard->groups.end) return;
  total_duration_ += clock_.now() - shard->start_time;
  ++finished_count_;
  shards_.erase(shard);
}

size_t RepairScheduler::count_busy_workers() const {
  return shards_.size() - std::ranges::count(shards_, kNoNode, &Shard::worker);
}

void RepairScheduler::retire_worker(NodeIndex worker) {
  retired_workers_.insert(worker);
  const auto shard = std::ranges::find(shards_, worker, &Shard::worker);
  if (shard != shards_.end()) shard->worker = kNoNode;
}

}  // namespace sparsefs::store
