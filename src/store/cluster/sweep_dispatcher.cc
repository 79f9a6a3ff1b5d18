#include "store/cluster/sweep_dispatcher.h"

#include "base/problem_registry.h"
#include "etcd/restore_generation.h"
#include "store/cluster/request_group.h"

namespace sparsefs::store {
namespace {

constexpr const char* kProblemComponent = "sweep";
constexpr size_t kMaxWorkerCount = 4096;  // One for each node.

bool is_serving(const PlacementMap& map, NodeIndex index) {
  return index < map.members().size() && map.members()[index].state != ServerState::kRemoved;
}

}  // namespace

SweepDispatcher::~SweepDispatcher() {
  if (!workers_) return;
  shutdown_.request_stop();
  {
    const MutexLock lock(mutex_);
    plan_changed_.notify_all();
  }
  workers_.reset();
  clear_problem(kProblemComponent);
}

Result<SweepResult> SweepDispatcher::sweep_nodes(const SweepRequest& request, const CallContext& context) {
  const uint32_t generation_tag = TRY(etcd::read_generation_tag(etcd_, context.with_timeout(timeouts_.request)));
  const auto plan = std::make_shared<const SweepPlan>(
      request, SweepFilter::kMaxKeyCount, request.precedes_log ? generation_tag : get_logged_sweep_tag(generation_tag));
  const MutexLock call_lock(call_mutex_);
  TRY(client_.placement().refresh(Duration::zero(), context));
  const auto map = client_.placement().get_map();
  const std::vector<NodeIndex> indexes = map->list_serving_nodes();
  assign_plan(plan, request.continues_in_background, *map);
  wait_for_nodes(indexes, request.continues_in_background, context);

  const MutexLock lock(mutex_);
  SweepResult result = std::exchange(unreported_result_, {});
  for (const NodeIndex index : indexes) {
    Node& node = nodes_.at(index);
    if (node.remaining_group_count > 0) result.skipped_nodes.push_back(node.name);
    if (!request.continues_in_background) node.plan.reset();
  }
  if (indexes.empty() || result.skipped_nodes.size() < indexes.size()) return result;
  TRY(nodes_.at(indexes.front()).status);
  return make_error(ErrorCode::kUnavailable, "the sweep was interrupted before any store node had finished");
}

void SweepDispatcher::assign_plan(const PlanPointer& plan, bool retries_failures, const PlacementMap& map) {
  if (!workers_) workers_.emplace("store-sweep", kMaxWorkerCount);
  for (const NodeIndex index : map.list_serving_nodes()) {
    {
      const MutexLock lock(mutex_);
      Node& node = nodes_[index];
      node.name = map.members()[index].name;
      node.plan = plan;
      node.retries_failures = retries_failures;
      node.remaining_group_count = kGroupCount;
      node.has_failed_plan = false;
      plan_changed_.notify_all();
      if (std::exchange(node.has_worker, true)) continue;
    }
    workers_->submit([this, index] { run_worker(index); });
  }
}

void SweepDispatcher::wait_for_nodes(const std::vector<NodeIndex>& indexes, bool skips_stragglers,
                                     const CallContext& context) {
  const std::stop_callback wake_on_stop(context.stop_token, [this] {
    const MutexLock lock(mutex_);
    progress_.notify_all();
  });
  const SteadyClock::time_point start = SteadyClock::now();
  Deadline deadline = context.deadline;
  const MutexLock lock(mutex_);
  do {
    size_t finished_count = 0;
    size_t failed_count = 0;
    for (const NodeIndex index : indexes) {
      finished_count += nodes_.at(index).remaining_group_count == 0;
      failed_count += nodes_.at(index).has_failed_plan;
    }
    if (finished_count + failed_count == indexes.size()) return;
    if (skips_stragglers && 2 * finished_count >= indexes.size() - failed_count) {
      deadline = std::min(deadline, make_deadline(timeouts_.straggler) + (SteadyClock::now() - start));
    }
  } while (!context.stop_token.stop_requested() && progress_.wait_until(mutex_, deadline));
}

void SweepDispatcher::run_worker(NodeIndex index) {
  for (;;) {
    Node state;
    {
      const MutexLock lock(mutex_);
      Node& node = nodes_.at(index);
      const Deadline retry_time = make_deadline(timeouts_.retry_interval);
      while (node.plan && node.has_failed_plan && !shutdown_.stop_requested() &&
             plan_changed_.wait_until(mutex_, retry_time)) {
      }
      node.has_worker = node.plan && !shutdown_.stop_requested();
      if (!node.has_worker) return;
      state = node;
    }
    const Result<SweepReply> reply = send_request(index, *state.plan, state.next_group, state.has_failed_plan);
    const MutexLock lock(mutex_);
    record_reply(nodes_.at(index), state.plan, reply);
    if (!reply || !state.status) update_problem();
    progress_.notify_all();
  }
}

// Fails with kConflict if `plan` must not be sent again.
Result<SweepReply> SweepDispatcher::send_request(NodeIndex index, const SweepPlan& plan, uint32_t first_group,
                                                 bool is_retry) {
  const CallContext context{make_deadline(timeouts_.request), Priority::kMaintenance, shutdown_.get_token()};
  const auto map = client_.placement().get_map();
  if (!is_serving(*map, index)) return make_error(ErrorCode::kConflict, "the store node was removed");
  // If etcd has lost updates, it issues the plan's upload IDs again. A node that is down meanwhile cannot notice that.
  if (is_retry) TRY(etcd_.check_sequence(plan.max_upload_id(), context));
  SweepReply reply;
  TRY(call_node(client_, map, {index, Operation::kSweep, plan.encode_request(first_group), 0, decode_reply_into(reply)},
                context));
  if (reply.next_group > first_group && reply.next_group <= kGroupCount) return reply;
  return make_error(ErrorCode::kUnavailable, "store node {} swept from group {} to group {}",
                    map->members()[index].name, first_group, reply.next_group);
}

void SweepDispatcher::record_reply(Node& node, const PlanPointer& plan, const Result<SweepReply>& reply) {
  node.status = reply.transform([](const SweepReply& /*reply*/) {});
  uint32_t group_count = 0;
  if (reply) {
    unreported_result_.deleted_object_count += reply->deleted_fragment_count;
    unreported_result_.deleted_bytes += reply->deleted_bytes;
    group_count = reply->next_group - std::exchange(node.next_group, reply->next_group % kGroupCount);
    node.first_failure_time.reset();
  } else if (!node.first_failure_time) {
    node.first_failure_time = SteadyClock::now();
  }
  if (plan != node.plan) return;
  node.has_failed_plan = !reply;
  node.remaining_group_count -= std::min(node.remaining_group_count, group_count);
  const bool is_abandoned = !reply && (!node.retries_failures || reply.error().code == ErrorCode::kConflict);
  if (node.remaining_group_count == 0 || is_abandoned) node.plan.reset();
}

void SweepDispatcher::update_problem() {
  const auto map = client_.placement().get_map();
  const SteadyClock::time_point now = SteadyClock::now();
  std::vector<const Node*> failing_nodes;
  for (const auto& [index, node] : nodes_) {
    if (node.first_failure_time && now - *node.first_failure_time >= timeouts_.problem && is_serving(*map, index)) {
      failing_nodes.push_back(&node);
    }
  }
  if (failing_nodes.empty()) return clear_problem(kProblemComponent);
  set_problem(kProblemComponent,
              std::format("every sweep skips {} of the store nodes, so garbage stays on {}: {}", failing_nodes.size(),
                          failing_nodes.front()->name, failing_nodes.front()->status.error().message));
}

}  // namespace sparsefs::store
