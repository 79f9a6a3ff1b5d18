#include "store/cluster/repair_coordinator.h"

#include <thread>

#include "store/cluster/cluster_maintenance.h"
#include "store/cluster/repair_scheduler.h"

namespace sparsefs::store {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMinShardsPerNode = 2;
constexpr Duration kSurveyInterval = 2s;
constexpr Duration kTakeoverPollInterval = 250ms;

// One thread per worker node, each sending it the shards that a RepairScheduler assigns.
class WorkerThreads {
 public:
  struct Totals {
    RepairResult result;
    bool found_work = false;
    Status status;  // An error if shards are left.
  };

  WorkerThreads(NodeClient& client, std::shared_ptr<const PlacementMap> map, RepairRequest request,
                std::span<const GroupRange> shards, Deadline move_deadline)
      : client_(client),
        map_(std::move(map)),
        request_(std::move(request)),
        move_deadline_(move_deadline),
        scheduler_(client.clock(), shards) {}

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
    return totals_;
  }

 private:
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
      request.is_rebuild_only = client_.clock().now() >= move_deadline_;
      RepairReply reply;
      const Status status =
          call_node(client_, map_,
                    {worker, Operation::kRepair, {encode_json_message(request)}, 0, decode_reply_into(reply)}, context);
      MutexLock lock(mutex_);
      if (status) {
        add_repair_result(totals_.result, reply.result);
        scheduler_.record_progress(worker, reply.next_group);
      } else {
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
  const Deadline move_deadline_;
  Mutex mutex_;
  ConditionVariable changed_;
  RepairScheduler scheduler_ GUARDED_BY(mutex_);
  Totals totals_ GUARDED_BY(mutex_){.status = make_error(ErrorCode::kUnavailable, "no store node ran the repair pass")};
  size_t running_count_ GUARDED_BY(mutex_) = 0;
  std::map<NodeIndex, std::jthread> threads_ GUARDED_BY(mutex_);
};

}  // namespace

Result<RepairCoordinator::Survey> RepairCoordinator::survey_nodes(const RepairOptions& options,
                                                                  const CallContext& context) {
  TRY(client_.placement().refresh(0ms, context));
  Survey survey{client_.placement().get_map()};
  RepairRequest& request = survey.request;
  request = {.placement_version = survey.map->version(), .options = options, .scheme = scheme_};
  const std::vector<NodeIndex> nodes = survey.map->list_serving_nodes();
  const std::vector<NodeReport> reports = query_node_statuses(client_, survey.map, context);
  const SteadyClock::time_point now = client_.clock().now();
  bool has_all_tokens = true;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const Result<NodeStatus>& status = reports[index].status;
    // A failed disk needs no case here: its node lists every fragment as damaged, and may still serve some.
    if (!status || status->is_disk_hung) {
      const SteadyClock::duration absence = now - absence_starts_.try_emplace(nodes[index], now).first->second;
      (absence >= options.dead_node_timeout ? request.dead_nodes : request.absent_nodes).push_back(nodes[index]);
      continue;
    }
    absence_starts_.erase(nodes[index]);
    survey.workers.push_back(nodes[index]);
    survey.fragment_count += status->fragment_count;
    survey.fingerprint += std::format("{} ", status->change_token);
    has_all_tokens = has_all_tokens && status->change_token != 0;
    if (!status->accepts_puts) request.full_nodes.push_back(nodes[index]);
  }
  survey.fingerprint += as_string_view(encode_json_message(request).span());
  if (!has_all_tokens) survey.fingerprint.clear();
  return survey;
}

Result<RepairCoordinator::ScanOutcome> RepairCoordinator::scan_groups(const Survey& survey, Deadline move_deadline,
                                                                      RepairResult& total, const CallContext& context) {
  std::vector<GroupRange> shards(std::clamp<size_t>(
      std::max(survey.workers.size() * kMinShardsPerNode, survey.fragment_count / kFragmentsPerListing), 1,
      kGroupCount));
  for (size_t index = 0; index < shards.size(); ++index) shards[index] = get_group_shard(index, shards.size());
  // Each pass spends its time for moves on different shards.
  std::ranges::shuffle(shards, net::get_jitter_generator());
  WorkerThreads threads(client_, survey.map, survey.request, shards, move_deadline);
  for (const NodeIndex worker : survey.workers) threads.start_worker(worker, context);
  bool has_node_died = false;
  while (!has_node_died && !threads.wait_for_workers(context.with_timeout(kSurveyInterval)) && !context.is_expired()) {
    const Result<Survey> current = survey_nodes(survey.request.options, context);
    has_node_died = current && !std::ranges::includes(survey.request.dead_nodes, current->request.dead_nodes);
  }
  const WorkerThreads::Totals totals = threads.stop_workers();
  // Only the counts of work add up over the scans of a pass; the others describe the state after the last one.
  total.scanned_chunk_count = total.degraded_chunk_count = total.incomplete_chunk_count = 0;
  add_repair_result(total, totals.result);
  if (has_node_died && !context.is_expired()) return ScanOutcome::kNodeDied;
  TRY(totals.status);
  rebuilt_nodes_ = survey.request.dead_nodes;
  return totals.found_work ? ScanOutcome::kFoundWork : ScanOutcome::kFoundNoWork;
}

Result<RepairResult> RepairCoordinator::run_pass(const RepairOptions& options, const CallContext& context) {
  MutexLock lock(mutex_);
  const Deadline move_deadline = client_.clock().now() + options.move_duration;
  RepairResult total;
  while (true) {
    const Survey survey = TRY(survey_nodes(options, context));
    if (!survey.fingerprint.empty() && survey.fingerprint == idle_fingerprint_) return idle_result_;
    idle_fingerprint_.clear();
    // Moves, which may wait for a slow node, come after the rebuild of a newly dead one.
    const bool is_rebuild_first = !std::ranges::includes(rebuilt_nodes_, survey.request.dead_nodes);
    const ScanOutcome outcome = TRY(scan_groups(survey, is_rebuild_first ? Deadline() : move_deadline, total, context));
    if (outcome == ScanOutcome::kFoundNoWork && total.written_bytes == 0) {
      idle_fingerprint_ = survey.fingerprint;
      idle_result_ = total;
    }
    const bool has_time_for_moves = is_rebuild_first && client_.clock().now() < move_deadline;
    if (outcome == ScanOutcome::kFoundNoWork || (outcome == ScanOutcome::kFoundWork && !has_time_for_moves))
      return total;
  }
}

}  // namespace sparsefs::store
