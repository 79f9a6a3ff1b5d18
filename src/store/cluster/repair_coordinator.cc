#include "store/cluster/repair_coordinator.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "store/cluster/cluster_maintenance.h"
#include "store/cluster/index_comparison.h"
#include "store/cluster/node_monitor.h"
#include "store/cluster/repair_progress.h"
#include "store/cluster/repair_scheduler.h"
#include "store/cluster/reserve_activation.h"

namespace sparsefs::store {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMinShardsPerNode = 4;
constexpr Duration kSnapshotInterval = 2s;
constexpr Duration kTakeoverPollInterval = 250ms;
constexpr Duration kComparisonTimeout = 2min;
// More suspect groups than this may be a replaced or failed disk, whose rebuild is long enough for its order to matter.
constexpr size_t kMaxUnorderedGroupCount = 1024;

// Divides `groups` into ranges, enough to occupy all workers and to bound each listing.
std::vector<GroupRange> divide_into_shards(std::span<const uint16_t> groups, size_t worker_count,
                                           uint64_t fragment_count) {
  const uint64_t listing_count = fragment_count * groups.size() / kGroupCount / kFragmentsPerListing;
  std::vector<GroupRange> shards(std::min(std::max(worker_count * kMinShardsPerNode, listing_count), groups.size()));
  for (size_t index = 0; index < shards.size(); ++index) {
    shards[index] = {groups[index * groups.size() / shards.size()],
                     groups[(index + 1) * groups.size() / shards.size() - 1] + 1U};
  }
  return shards;
}

// Returns what each of `worker_count` nodes reads and writes to rebuild `lost_count` nodes, or one, of the largest
// size.
uint64_t estimate_rebuild_bytes(std::span<const NodeReport> reports, ErasureScheme scheme, size_t lost_count,
                                size_t worker_count) {
  uint64_t used_bytes = 0;
  for (const auto& [member, status] : reports) {
    if (status) used_bytes = std::max(used_bytes, status->used_bytes);
  }
  return used_bytes / std::max<size_t>(worker_count, 1) * std::max<size_t>(lost_count, 1) * (scheme.data_fragments + 1);
}

// One thread per worker node, each sending it the shards that a RepairScheduler assigns.
class WorkerThreads {
 public:
  struct Totals {
    RepairResult result;
    bool found_work = false;
    int next_spare_count = kAnySpareCount;
    Status status;  // An error if shards are left.
  };

  WorkerThreads(NodeClient& client, std::shared_ptr<const PlacementMap> map, RepairRequest request,
                std::span<const uint16_t> groups, std::span<const GroupRange> shards, Deadline move_deadline,
                const Clock& takeover_clock)
      : client_(client),
        map_(std::move(map)),
        request_(std::move(request)),
        groups_(groups),
        move_deadline_(move_deadline),
        scheduler_(takeover_clock, shards),
        progress_(client.clock(), groups.size(), request_.max_spare_count) {}

  void start_worker(NodeIndex worker, const CallContext& context) EXCLUDES(mutex_) {
    MutexLock lock(mutex_);
    ++running_count_;
    threads_.emplace(worker, [this, worker, context](const std::stop_token& stop_token) {
      run_worker(worker, {context.deadline, context.priority, stop_token});
    });
  }

  // Returns true once every worker has ended.
  bool wait_for_workers(const CallContext& context) EXCLUDES(mutex_) {
    MutexLock lock(mutex_);
    while (running_count_ > 0 && !context.is_expired()) {
      changed_.wait_until(mutex_, context.with_timeout(kTakeoverPollInterval).deadline);
    }
    return running_count_ == 0;
  }

  void log_progress_if_due() EXCLUDES(mutex_) {
    MutexLock lock(mutex_);
    if (const auto report = progress_.format_report_if_due(scheduler_.count_busy_workers()))
      spdlog::info("{}", *report);
  }

  // Must be called before destruction.
  Totals stop_workers() EXCLUDES(mutex_) {
    std::map<NodeIndex, std::jthread> threads;
    {
      MutexLock lock(mutex_);
      threads.swap(threads_);
    }
    for (auto& [worker, thread] : threads) thread.request_stop();
    threads.clear();
    MutexLock lock(mutex_);
    if (scheduler_.is_finished()) totals_.status = {};
    totals_.result = progress_.get_result();
    return totals_;
  }

 private:
  std::span<const uint16_t> select_groups(GroupRange range) const {
    const auto begin = std::ranges::lower_bound(groups_, range.begin);
    return {begin, std::lower_bound(begin, groups_.end(), range.end)};
  }

  std::optional<GroupRange> wait_for_shard(NodeIndex worker, const CallContext& context) EXCLUDES(mutex_) {
    MutexLock lock(mutex_);
    while (!context.is_expired() && !scheduler_.is_finished() && !scheduler_.is_retired(worker)) {
      if (const auto assignment = scheduler_.assign_shard(worker)) {
        if (const auto replaced = threads_.find(assignment->replaced_worker); replaced != threads_.end()) {
          replaced->second.request_stop();
        }
        return assignment->groups;
      }
      changed_.wait_until(mutex_, make_deadline(kTakeoverPollInterval));
    }
    --running_count_;
    changed_.notify_all();
    return std::nullopt;
  }

  void run_worker(NodeIndex worker, const CallContext& context) EXCLUDES(mutex_) {
    RepairRequest request = request_;
    while (const std::optional<GroupRange> groups = wait_for_shard(worker, context)) {
      request.groups = *groups;
      if (request.has_summaries) {
        const std::span<const uint16_t> suspect_groups = select_groups(*groups);
        request.suspect_groups.assign(suspect_groups.begin(), suspect_groups.end());
      }
      request.is_rebuild_only = client_.clock().now() >= move_deadline_;
      RepairReply reply;
      const Status status =
          call_node(client_, map_,
                    {worker, Operation::kRepair, {encode_json_message(request)}, 0, decode_reply_into(reply)}, context);
      MutexLock lock(mutex_);
      if (status) {
        // The worker that has taken over a shard reports its groups.
        const uint32_t end_group = scheduler_.is_retired(worker) ? groups->begin : reply.next_group;
        progress_.record_reply(select_groups({groups->begin, end_group}).size(), reply.result);
        totals_.next_spare_count = std::min(totals_.next_spare_count, reply.next_spare_count);
        scheduler_.record_progress(worker, reply.next_group);
      } else {
        if (!context.is_expired()) spdlog::warn("repair continues without one node: {}", status.error().message);
        totals_.status = status;
        scheduler_.retire_worker(worker);
      }
      totals_.found_work = totals_.found_work || !reply.found_no_work;
      changed_.notify_all();
    }
  }

  NodeClient& client_;
  const std::shared_ptr<const PlacementMap> map_;
  const RepairRequest request_;
  const std::span<const uint16_t> groups_;
  const Deadline move_deadline_;
  Mutex mutex_;
  ConditionVariable changed_;
  RepairScheduler scheduler_ GUARDED_BY(mutex_);
  RepairProgress progress_ GUARDED_BY(mutex_);
  Totals totals_ GUARDED_BY(mutex_){.status = make_error(ErrorCode::kUnavailable, "no store node ran the repair pass")};
  size_t running_count_ GUARDED_BY(mutex_) = 0;
  std::map<NodeIndex, std::jthread> threads_ GUARDED_BY(mutex_);
};

}  // namespace

Result<RepairCoordinator::ClusterSnapshot> RepairCoordinator::take_snapshot(const RepairOptions& options,
                                                                            const CallContext& context) {
  TRY(client_.placement().refresh(0ms, context));
  ClusterSnapshot snapshot{client_.placement().get_map()};
  RepairRequest& request = snapshot.request;
  request = {
      .placement_version = snapshot.map->version(), .options = options, .scheme = scheme_, .has_summaries = true};
  const std::vector<NodeIndex> nodes = snapshot.map->list_serving_nodes();
  const std::vector<NodeReport> reports = query_node_statuses(client_, snapshot.map, context);
  const SteadyClock::time_point now = client_.clock().now();
  request.sweep_cutoffs = TRY(select_sweep_cutoffs(reports, etcd_, context));
  if (std::ranges::all_of(reports, [](const NodeReport& report) { return report.status.has_value(); }))
    max_fragment_count_ = 0;
  for (const auto& [member, status] : reports) {
    if (status) max_fragment_count_ = std::max(max_fragment_count_, status->fragment_count);
  }
  const Duration dead_node_timeout = options.compute_dead_node_timeout(max_fragment_count_);
  bool has_all_tokens = true;
  size_t drained_lost_count = 0;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const Result<NodeStatus>& status = reports[index].status;
    const bool is_lost = !status || status->is_disk_hung || !status->disk_error.empty();
    drained_lost_count += is_lost && reports[index].member.state == ServerState::kDraining;
    // A failed disk needs no case here: its node lists every fragment as damaged, and may still serve some.
    if (!status || status->is_disk_hung) {
      const SteadyClock::duration absence = now - absence_starts_.try_emplace(nodes[index], now).first->second;
      (absence >= dead_node_timeout ? request.dead_nodes : request.absent_nodes).push_back(nodes[index]);
      continue;
    }
    absence_starts_.erase(nodes[index]);
    snapshot.workers.push_back(nodes[index]);
    snapshot.fragment_count += status->fragment_count;
    snapshot.fingerprint += std::format("{} ", status->change_token);
    has_all_tokens = has_all_tokens && status->change_token != 0;
    request.has_summaries = request.has_summaries && status->has_summaries;
    const bool has_reserve = reports[index].member.state == ServerState::kActive && status->rebuild_reserve_bytes > 0 &&
                             status->disk_error.empty() && status->get_space().free_bytes > format::kMaxChunkSize;
    if (!status->accepts_puts && !has_reserve) request.full_nodes.push_back(nodes[index]);
    if (status->used_bytes + format::kMaxChunkSize > status->get_unreserved_capacity())
      request.reserved_nodes.push_back(nodes[index]);
    if (!status->disk_error.empty()) snapshot.failed_disk_nodes.push_back(nodes[index]);
  }
  const size_t lost_count = snapshot.failed_disk_nodes.size() + request.dead_nodes.size() + request.absent_nodes.size();
  request.keeps_reserve = lost_count > count_replaceable_nodes(*snapshot.map, scheme_, drained_lost_count) ||
                          (lost_count > 0 && TRY(is_reserve_postponed(etcd_, context)));
  request.idle_bytes_per_second = options.bytes_per_second;
  request.options.bytes_per_second = options.compute_rate_limit(
      estimate_rebuild_bytes(reports, scheme_, request.dead_nodes.size(), snapshot.workers.size()));
  snapshot.fingerprint += as_string_view(encode_json_message(request).span());
  if (!has_all_tokens) snapshot.fingerprint.clear();
  return snapshot;
}

Result<RepairCoordinator::ScanOutcome> RepairCoordinator::scan_groups(const ClusterSnapshot& snapshot,
                                                                      std::span<const uint16_t> groups,
                                                                      Deadline move_deadline, RepairResult& total,
                                                                      const CallContext& context) {
  std::vector<GroupRange> shards = divide_into_shards(groups, snapshot.workers.size(), snapshot.fragment_count);
  // Each pass spends its time for moves on different shards.
  std::ranges::shuffle(shards, net::get_jitter_generator());
  WorkerThreads threads(client_, snapshot.map, snapshot.request, groups, shards, move_deadline, takeover_clock_);
  for (const NodeIndex worker : snapshot.workers) threads.start_worker(worker, context);
  bool is_interrupted = false;
  while (!is_interrupted && !threads.wait_for_workers(context.with_timeout(kSnapshotInterval)) &&
         !context.is_expired()) {
    threads.log_progress_if_due();
    const Result<ClusterSnapshot> current = take_snapshot(snapshot.request.options, context);
    is_interrupted = current && (current->request.dead_nodes != snapshot.request.dead_nodes ||
                                 !std::ranges::includes(current->request.absent_nodes, snapshot.request.absent_nodes));
  }
  const WorkerThreads::Totals totals = threads.stop_workers();
  // Only the counts of work add up over the scans of a pass; the others describe the state after the last one.
  total.scanned_chunk_count = total.degraded_chunk_count = total.incomplete_chunk_count = 0;
  add_repair_result(total, totals.result);
  if (is_interrupted && !context.is_expired()) {
    spdlog::info("repair starts again, because a store node has died or returned");
    return ScanOutcome{true};
  }
  TRY(totals.status);
  return ScanOutcome{false, totals.found_work, totals.next_spare_count};
}

// After a loss, each scan rebuilds only the chunks with the fewest spare fragments. The last scan does everything else,
// so moves, which may wait for a slow node, delay no rebuild.
Result<RepairResult> RepairCoordinator::run_pass(const RepairOptions& options, const CallContext& context) {
  MutexLock lock(mutex_);
  RepairResult total;
  for (int max_spare_count = 0;;) {
    ClusterSnapshot snapshot = TRY(take_snapshot(options, context));
    if (snapshot.workers.empty()) return make_error(ErrorCode::kUnavailable, "no store node can run the repair pass");
    if (!snapshot.fingerprint.empty() && snapshot.fingerprint == idle_fingerprint_) return idle_result_;
    idle_fingerprint_.clear();
    IndexComparison comparison(client_, snapshot.map, snapshot.workers,
                               make_repair_comparison_options(snapshot.request));
    const std::vector<uint16_t> groups =
        comparison.find_suspect_groups(snapshot.fragment_count, context.with_timeout(kComparisonTimeout));
    if (comparison.failed_nodes().size() == snapshot.workers.size())
      return make_error(ErrorCode::kUnavailable, "no store node sent the summary of its index");
    const bool has_new_loss = !std::ranges::includes(rebuilt_nodes_, snapshot.request.dead_nodes) ||
                              (snapshot.request.has_summaries && groups.size() > kMaxUnorderedGroupCount);
    if (!has_new_loss || groups.empty()) max_spare_count = kAnySpareCount;
    const bool is_last_scan = max_spare_count == kAnySpareCount;
    snapshot.request.max_spare_count = max_spare_count;
    const Deadline move_deadline = is_last_scan ? client_.clock().now() + options.move_duration : Deadline();
    const ScanOutcome outcome = TRY(scan_groups(snapshot, groups, move_deadline, total, context));
    max_spare_count = outcome.is_interrupted ? 0 : outcome.next_spare_count;
    if (outcome.is_interrupted || !is_last_scan) continue;
    rebuilt_nodes_ = snapshot.request.dead_nodes;
    std::vector<NodeIndex> lost_nodes = snapshot.failed_disk_nodes;
    std::ranges::copy(rebuilt_nodes_, std::back_inserter(lost_nodes));
    set_rebuilt_nodes(std::move(lost_nodes));
    if (!outcome.found_work && total.written_bytes == 0 && comparison.failed_nodes().empty()) {
      idle_fingerprint_ = snapshot.fingerprint;
      idle_result_ = total;
    }
    return total;
  }
}

}  // namespace sparsefs::store
