#include "store_server/group_repair.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/metrics.h"
#include "store/cluster/chunk_get.h"
#include "store/cluster/cluster_maintenance.h"
#include "store/cluster/erasure_code.h"
#include "store/cluster/index_comparison.h"

namespace sparsefs::store_server {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWorkDuration = 10s;
constexpr Duration kStepTimeout = 30s;

uint32_t get_holder_group(const store::FragmentHolder& holder) {
  return store::get_placement_group(holder.fragment.id.layout.chunk.key.id);
}

std::vector<store::NodeAvailability> classify_nodes(const store::PlacementMap& map,
                                                    const store::RepairRequest& request) {
  std::vector<store::NodeAvailability> availability(map.members().size(), store::NodeAvailability::kWritable);
  for (store::NodeIndex node = 0; node < availability.size(); ++node) {
    if (std::ranges::contains(request.full_nodes, node)) availability[node] = store::NodeAvailability::kFull;
    if (std::ranges::contains(request.absent_nodes, node)) availability[node] = store::NodeAvailability::kAbsent;
    if (std::ranges::contains(request.dead_nodes, node)) availability[node] = store::NodeAvailability::kDead;
  }
  return availability;
}

// A rebuild that exceeds its reserve must not fail the saves of the hosts, unless one more loss would destroy data. Nor
// must a drain or a rise of the parity count, whose chunks have lost nothing.
bool must_keep_reserve(const store::PlacementMap& map, const store::RepairRequest& request,
                       std::span<const store::FragmentHolder> holders) {
  const store::Redundancy redundancy = store::assess_redundancy(holders);
  const auto is_draining = [&](const store::FragmentHolder& holder) {
    return map.members()[holder.node].state == store::ServerState::kDraining;
  };
  const store::ErasureScheme stored = redundancy.layout.scheme;
  const store::ErasureScheme target = request.scheme;
  const bool needs_more_space =
      stored.parity_fragments < target.parity_fragments &&
      stored.parity_fragments * target.data_fragments < target.parity_fragments * stored.data_fragments;
  if (redundancy.is_full() && (needs_more_space || std::ranges::any_of(holders, is_draining))) return true;
  return request.keeps_reserve && redundancy.intact_count > redundancy.layout.count_data_fragments();
}

std::vector<store::NodeAvailability> exclude_reserved_nodes(const store::RepairRequest& request,
                                                            std::span<const store::NodeAvailability> availability) {
  std::vector<store::NodeAvailability> result(availability.begin(), availability.end());
  for (const store::NodeIndex node : request.reserved_nodes) {
    if (node < result.size()) result[node] = std::max(result[node], store::NodeAvailability::kFull);
  }
  return result;
}

uint64_t estimate_transfer_size(const store::RepairPlan& plan) {
  const bool has_rebuild = std::ranges::contains(plan.transfers, store::kNoNode, &store::RepairPlan::Transfer::source);
  const uint64_t written_size = plan.transfers.size() * plan.layout.get_payload_size(0);
  return written_size + (has_rebuild ? plan.layout.chunk.length : written_size);
}

// Returns the plan for one chunk if `request` asks for that work now. Otherwise counts the chunk in `reply`.
std::optional<store::RepairPlan> plan_chunk(store::GroupPlacements& placements, const store::RepairRequest& request,
                                            std::span<const store::NodeAvailability> availability,
                                            std::span<const store::FragmentHolder> holders, store::RepairReply& reply) {
  const auto is_recent = [&](const store::FragmentHolder& holder) {
    return holder.fragment.age < request.options.min_chunk_age;
  };
  if (std::ranges::any_of(holders, is_recent)) {
    reply.found_no_work = false;
    return std::nullopt;
  }
  if (request.max_spare_count != store::kAnySpareCount) {
    reply.found_no_work = false;
    const store::Redundancy redundancy = store::assess_redundancy(holders);
    if (redundancy.is_full()) return std::nullopt;
    const int spare_count = static_cast<int>(redundancy.intact_count - redundancy.layout.count_data_fragments());
    if (spare_count > request.max_spare_count) {
      reply.next_spare_count = std::min(reply.next_spare_count, spare_count);
      return std::nullopt;
    }
  }
  store::RepairPlan plan =
      must_keep_reserve(placements.map(), request, holders)
          ? store::plan_repair(placements, exclude_reserved_nodes(request, availability), holders, request.scheme)
          : store::plan_repair(placements, availability, holders, request.scheme);
  if (plan.has_work()) reply.found_no_work = false;
  if (plan.is_recoverable && (request.is_rebuild_only ? plan.restores_redundancy : plan.has_work())) return plan;
  reply.result.incomplete_chunk_count += !plan.is_recoverable;
  reply.result.degraded_chunk_count += plan.is_recoverable && !plan.is_complete();
  return std::nullopt;
}

}  // namespace

// The running jobs of one request. Its destruction waits for them.
class GroupRepair::JobSet {
 public:
  JobSet(GroupRepair& repair, const Pass& pass) : repair_(repair), pass_(pass) {}
  ~JobSet() { wait_for_jobs(0); }

  void start_job(Job job) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    ++running_count_;
    repair_.pool_.submit([this, job = std::move(job)]() mutable {
      repair_.run_job(pass_, job);
      const MutexLock job_lock(mutex_);
      store::add_repair_result(total_, job.result);
      --running_count_;
      changed_.notify_all();
    });
  }

  // Returns the total of the finished jobs, once at most `max_running_count` are left.
  store::RepairResult wait_for_jobs(size_t max_running_count) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    while (running_count_ > max_running_count) changed_.wait(mutex_);
    return total_;
  }

 private:
  GroupRepair& repair_;
  const Pass& pass_;
  Mutex mutex_;
  ConditionVariable changed_;
  size_t running_count_ GUARDED_BY(mutex_) = 0;
  store::RepairResult total_ GUARDED_BY(mutex_);
};

CallContext GroupRepair::Pass::make_context() const {
  return {make_deadline(kStepTimeout), Priority::kMaintenance, stop_token};
}

Result<store::RepairReply> GroupRepair::repair_groups(const store::RepairRequest& request,
                                                      const std::stop_token& stop_token) {
  Pass pass{client_.placement().get_map(), request.options, stop_token, request.keeps_reserve};
  if (pass.map->version() < request.placement_version) {
    TRY(client_.placement().refresh(0ms, pass.make_context()));
    pass.map = client_.placement().get_map();
  }
  std::vector<store::NodeAvailability> availability = classify_nodes(*pass.map, request);
  store::RepairReply reply{.next_group = request.groups.end};
  const std::vector<store::FragmentHolder> holders = list_suspect_chunks(pass, request, availability, reply);
  classify_slow_nodes(availability);

  store::GroupPlacements placements(*pass.map);
  JobSet jobs(*this, pass);
  const Deadline deadline = make_deadline(kWorkDuration);
  uint32_t current_group = request.groups.begin;
  for (const auto chunk_holders : holders | std::views::chunk_by(store::have_same_chunk)) {
    const uint32_t group = get_holder_group(chunk_holders.front());
    if (stop_token.stop_requested()) return make_error(ErrorCode::kUnavailable, "the node is stopping");
    const bool has_written = jobs.wait_for_jobs(kConcurrency - 1).written_bytes > 0;
    // One group may take minutes. The next request starts it again, which is progress only if this one wrote something.
    const bool can_return = std::exchange(current_group, group) != group || has_written;
    if (can_return && SteadyClock::now() > deadline) {
      reply.next_group = group;
      break;
    }
    ++reply.result.scanned_chunk_count;
    std::optional<store::RepairPlan> plan = plan_chunk(placements, request, availability, chunk_holders, reply);
    if (!plan) continue;
    Job job{chunk_holders, *std::move(plan), must_keep_reserve(*pass.map, request, chunk_holders)};
    if (const uint64_t rate = request.options.bytes_per_second; rate > 0 && !job.plan.transfers.empty()) {
      const uint64_t current_rate = pacer_.has_clients() ? rate : std::max(rate, request.idle_bytes_per_second);
      job.pacer_id = pacer_.start_job(estimate_transfer_size(job.plan), current_rate, stop_token);
    }
    jobs.start_job(std::move(job));
    classify_slow_nodes(availability);
  }
  store::add_repair_result(reply.result, jobs.wait_for_jobs(0));
  return reply;
}

std::vector<store::FragmentHolder> GroupRepair::list_suspect_chunks(const Pass& pass,
                                                                    const store::RepairRequest& request,
                                                                    std::vector<store::NodeAvailability>& availability,
                                                                    store::RepairReply& reply) {
  std::vector<store::NodeIndex> nodes = pass.map->list_serving_nodes();
  std::erase_if(nodes, [&](store::NodeIndex node) { return availability[node] >= store::NodeAvailability::kAbsent; });
  std::vector<uint16_t> groups = request.suspect_groups;
  if (!request.has_summaries) {
    for (uint32_t group = request.groups.begin; group < std::min(request.groups.end, store::kGroupCount); ++group)
      groups.push_back(group);
  }
  store::IndexComparison comparison(client_, pass.map, nodes, store::make_repair_comparison_options(request));
  const std::vector<store::GroupCells> cells = comparison.find_suspect_cells(groups, pass.make_context());
  std::vector<store::FragmentHolder> holders = comparison.list_cells(cells, pass.make_context());
  for (const store::NodeIndex node : comparison.failed_nodes()) availability[node] = store::NodeAvailability::kAbsent;
  reply.found_no_work = comparison.failed_nodes().empty();
  return holders;
}

// A node that this worker has found slow gets rebuilt fragments only if no other can take them.
void GroupRepair::classify_slow_nodes(std::vector<store::NodeAvailability>& availability) {
  using enum store::NodeAvailability;
  for (store::NodeIndex node = 0; node < availability.size(); ++node) {
    if (availability[node] <= kSlow)
      availability[node] = client_.health().get_condition(node).is_suspect ? kSlow : kWritable;
  }
}

void GroupRepair::run_job(const Pass& pass, Job& job) {
  Status status = transfer_fragments(pass, job);
  if (job.pacer_id) pacer_.cancel_job(*job.pacer_id);
  // A chunk that has vanished was swept meanwhile.
  const bool is_lost = has_error_code(status, ErrorCode::kCorrupt) || has_error_code(status, ErrorCode::kNotFound);
  job.result.incomplete_chunk_count = is_lost;
  job.result.degraded_chunk_count = !is_lost && (!status || !job.plan.is_complete());
  if (status) status = delete_surplus(pass, job.plan);
  if (status) status = delete_superseded(pass, job.plan);
  if (!status) spdlog::debug("repair of a chunk is unfinished: {}", status.error().message);
}

void GroupRepair::pace_request(const Job& job, store::NodeRequest& request, const CallContext& context) {
  if (!job.pacer_id) return;
  const uint64_t size = request.read_size + net::get_body_size(request.body);
  request.on_first_reply = [release = pacer_.start_transfer(*job.pacer_id, size, context),
                            is_get = request.operation == store::Operation::kGet](bool has_succeeded) {
    release(is_get && has_succeeded);
  };
}

Status GroupRepair::send_paced_request(const Pass& pass, const Job& job, store::NodeRequest request) {
  pace_request(job, request, pass.make_context());
  return store::call_node(client_, pass.map, std::move(request), pass.make_context());
}

Status GroupRepair::transfer_fragments(const Pass& pass, Job& job) {
  const store::ChunkLayout& layout = job.plan.layout;
  std::vector<store::FragmentRecord> rebuilt_records;
  Status status;
  for (const auto& [index, source, target] : job.plan.transfers) {
    const store::FragmentId id{layout, index};
    if (client_.health().get_condition(target).is_unresponsive) {
      status = make_error(ErrorCode::kUnavailable, "the target node is unresponsive");
      continue;
    }
    Result<store::FragmentRecord> record = make_error(ErrorCode::kNotFound, "no intact copy");
    if (source != store::kNoNode) record = copy_record(pass, job, id, source);
    const bool is_copy = record.has_value();
    if (!is_copy) {
      if (rebuilt_records.empty()) rebuilt_records = TRY(rebuild_records(pass, job));
      record = rebuilt_records[index];
    }
    const net::HttpHeaders headers{{job.keeps_reserve ? store::kKeepReserveHeader : store::kUseReserveHeader, "1"}};
    const Status put_status = send_paced_request(
        pass, job, {target, store::Operation::kPut, {record->payload, record->trailer}, 0, nullptr, headers});
    if (!put_status) {
      status = put_status;
      continue;
    }
    ++(is_copy ? job.result.moved_fragment_count : job.result.rebuilt_fragment_count);
    job.result.written_bytes += id.get_record_size();
    if (!is_copy && pass.keeps_reserve) job.keeps_reserve = true;  // The chunk has a spare fragment now.
  }
  return status;
}

Result<store::FragmentRecord> GroupRepair::copy_record(const Pass& pass, const Job& job, const store::FragmentId& id,
                                                       store::NodeIndex source) {
  const ByteRange range{0, id.get_payload_size()};
  store::FragmentRecord record;
  const auto parse_reply = [&](const Buffer& body) -> Status {
    record = TRY(store::split_record(id, body));
    TRY(store::verify_record(id, range, record));
    return {};
  };
  TRY(send_paced_request(
      pass, job,
      {source, store::Operation::kGet, {store::encode_fragment_request({id, range})}, range.length, parse_reply}));
  return record;
}

Result<std::vector<store::FragmentRecord>> GroupRepair::rebuild_records(const Pass& pass, const Job& job) {
  const store::ChunkLayout& layout = job.plan.layout;
  const auto read_range = [&](ByteRange range) {
    store::RequestGroup group(client_, pass.map, pass.make_context());
    store::ChunkGet get(client_.health(), group, layout, range);
    for (const store::FragmentHolder& holder : job.holders) get.add_source(holder.fragment.id, holder.node);
    get.use_only_known_sources();
    get.set_pacer([&](store::NodeRequest& request) { pace_request(job, request, group.context()); });
    return get.run();
  };
  return store::encode_chunk(layout,
                             TRY(store::read_with_block_fallback(layout.chunk, {0, layout.chunk.length}, read_range)));
}

// The check makes the target refuse deletions under older placement versions, under which its copy may be surplus.
Status GroupRepair::delete_surplus(const Pass& pass, const store::RepairPlan& plan) {
  for (const auto& [fragment, node] : plan.surplus) {
    const Buffer body =
        store::encode_fragment_request({fragment.id, {}, pass.map->version(), {}, plan.targets[fragment.id.index]});
    const CallContext context = pass.make_context();
    TRY(store::call_node(
        client_, pass.map,
        {plan.targets[fragment.id.index], store::Operation::kCheck, {body}, fragment.id.get_payload_size()}, context));
    TRY(store::call_node(client_, pass.map, {node, store::Operation::kDelete, {body}}, context));
  }
  return {};
}

Status GroupRepair::delete_superseded(const Pass& pass, const store::RepairPlan& plan) {
  if (plan.superseded.empty()) return {};
  for (size_t index = 0; index < plan.targets.size(); ++index) {
    const store::FragmentId id{plan.layout, static_cast<uint8_t>(index)};
    const Buffer body = store::encode_fragment_request({id, {}, pass.map->version()});
    TRY(store::call_node(client_, pass.map,
                         {plan.targets[index], store::Operation::kCheck, {body}, id.get_payload_size()},
                         pass.make_context()));
  }
  for (const auto& [fragment, node] : plan.superseded) {
    const Buffer body = store::encode_fragment_request({fragment.id, {}, pass.map->version(), plan.layout.scheme});
    TRY(store::call_node(client_, pass.map, {node, store::Operation::kSupersede, {body}}, pass.make_context()));
  }
  return {};
}

}  // namespace sparsefs::store_server
