#include "store_server/group_repair.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "store/cluster/chunk_check.h"
#include "store/cluster/chunk_get.h"
#include "store/cluster/cluster_maintenance.h"
#include "store/cluster/erasure_code.h"

namespace sparsefs::store_server {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWorkDuration = 10s;
constexpr Duration kStepTimeout = 30s;
constexpr uint64_t kMaxJobsPerBatch = 16;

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

}  // namespace

CallContext GroupRepair::Pass::make_context() const {
  return {make_deadline(kStepTimeout), Priority::kMaintenance, stop_token};
}

Result<store::RepairReply> GroupRepair::repair_groups(const store::RepairRequest& request,
                                                      const std::stop_token& stop_token) {
  Pass pass{client_.placement().get_map(), request.options, stop_token};
  if (pass.map->version() < request.placement_version) {
    TRY(client_.placement().refresh(0ms, pass.make_context()));
    pass.map = client_.placement().get_map();
  }
  std::vector<store::NodeAvailability> availability = classify_nodes(*pass.map, request);
  std::vector<store::NodeIndex> nodes = pass.map->list_serving_nodes();
  std::erase_if(nodes, [&](store::NodeIndex node) { return availability[node] >= store::NodeAvailability::kAbsent; });
  std::vector<store::NodeIndex> failed_nodes;
  const std::vector<store::FragmentHolder> holders =
      store::list_fragments(client_, pass.map, request.groups, nodes, failed_nodes, pass.make_context());
  for (const store::NodeIndex node : failed_nodes) availability[node] = store::NodeAvailability::kAbsent;
  classify_slow_nodes(availability);

  store::RepairReply reply{.next_group = request.groups.end, .found_no_work = failed_nodes.empty()};
  std::vector<Job> jobs;
  // At a low rate, a full batch would outlast the caller's timeout.
  const uint64_t rate = pacer_.compute_rate(request.options.bytes_per_second);
  const size_t batch_size = rate == 0 ? kMaxJobsPerBatch : std::min(rate / kMiB + 1, kMaxJobsPerBatch);
  const Deadline deadline = make_deadline(kWorkDuration);
  uint32_t current_group = request.groups.begin;
  for (const auto chunk_holders : holders | std::views::chunk_by(store::have_same_chunk)) {
    const uint32_t group = get_holder_group(chunk_holders.front());
    if (stop_token.stop_requested()) return make_error(ErrorCode::kUnavailable, "the node is stopping");
    if (std::exchange(current_group, group) != group && SteadyClock::now() > deadline) {
      reply.next_group = group;
      break;
    }
    ++reply.result.scanned_chunk_count;
    const auto is_recent = [&](const store::FragmentHolder& holder) {
      return holder.fragment.age < pass.options.min_chunk_age;
    };
    if (std::ranges::any_of(chunk_holders, is_recent)) {
      reply.found_no_work = false;
      continue;
    }
    store::RepairPlan plan = store::plan_repair(*pass.map, availability, chunk_holders, request.scheme);
    if (plan.has_work()) reply.found_no_work = false;
    if (!plan.is_recoverable) {
      ++reply.result.incomplete_chunk_count;
    } else if (request.is_rebuild_only ? !plan.restores_redundancy : !plan.has_work()) {
      reply.result.degraded_chunk_count += !plan.is_complete();
    } else {
      jobs.push_back({chunk_holders, std::move(plan)});
    }
    if (jobs.size() == batch_size) {
      run_jobs(pass, jobs, reply.result);
      classify_slow_nodes(availability);
    }
  }
  run_jobs(pass, jobs, reply.result);
  return reply;
}

// A node that this worker has found slow gets rebuilt fragments only if no other can take them.
void GroupRepair::classify_slow_nodes(std::vector<store::NodeAvailability>& availability) {
  using enum store::NodeAvailability;
  for (store::NodeIndex node = 0; node < availability.size(); ++node) {
    if (availability[node] <= kSlow) availability[node] = client_.health().is_suspect(node) ? kSlow : kWritable;
  }
}

void GroupRepair::run_jobs(const Pass& pass, std::vector<Job>& jobs, store::RepairResult& total) {
  std::ignore = pool_.run_parallel(jobs.size(), kConcurrency, [&](size_t index) -> Status {
    Job& job = jobs[index];
    Status status = transfer_fragments(pass, job);
    // A chunk that has vanished was swept meanwhile.
    const bool is_lost = has_error_code(status, ErrorCode::kCorrupt) || has_error_code(status, ErrorCode::kNotFound);
    job.result.incomplete_chunk_count = is_lost;
    job.result.degraded_chunk_count = !is_lost && (!status || !job.plan.is_complete());
    if (status) status = delete_surplus(pass, job.plan);
    if (status) status = delete_superseded(pass, job.plan);
    if (!status) spdlog::debug("repair of a chunk is unfinished: {}", status.error().message);
    return {};
  });
  for (const Job& job : jobs) store::add_repair_result(total, job.result);
  jobs.clear();
}

Status GroupRepair::transfer_fragments(const Pass& pass, Job& job) {
  const store::ChunkLayout& layout = job.plan.layout;
  std::vector<store::FragmentRecord> rebuilt_records;
  Status status;
  for (const auto& [index, source, target] : job.plan.transfers) {
    const store::FragmentId id{layout, index};
    if (client_.health().is_unresponsive(target)) {
      status = make_error(ErrorCode::kUnavailable, "the target node is unresponsive");
      continue;
    }
    Result<store::FragmentRecord> record = make_error(ErrorCode::kNotFound, "no intact copy");
    if (source != store::kNoNode) record = copy_record(pass, id, source);
    const bool is_copy = record.has_value();
    if (!is_copy) {
      if (rebuilt_records.empty()) rebuilt_records = TRY(rebuild_records(pass, job));
      record = rebuilt_records[index];
    }
    const Status put_status = transfer_record(pass, id.get_record_size(),
                                              {target, store::Operation::kPut, {record->payload, record->trailer}});
    if (!put_status) {
      status = put_status;
      continue;
    }
    ++(is_copy ? job.result.moved_fragment_count : job.result.rebuilt_fragment_count);
    job.result.written_bytes += id.get_record_size();
  }
  return status;
}

Result<store::FragmentRecord> GroupRepair::copy_record(const Pass& pass, const store::FragmentId& id,
                                                       store::NodeIndex source) {
  const ByteRange range{0, id.get_payload_size()};
  store::FragmentRecord record;
  const auto parse_reply = [&](const Buffer& body) -> Status {
    record = TRY(store::split_record(id, body));
    TRY(store::verify_record(id, range, record));
    return {};
  };
  TRY(transfer_record(
      pass, range.length,
      {source, store::Operation::kGet, {store::encode_fragment_request({id, range})}, range.length, parse_reply}));
  return record;
}

Result<std::vector<store::FragmentRecord>> GroupRepair::rebuild_records(const Pass& pass, const Job& job) {
  const store::ChunkLayout& layout = job.plan.layout;
  const auto read_range = [&](ByteRange range) {
    store::RequestGroup group(client_, pass.map, pass.make_context());
    store::ChunkGet get(client_.health(), group, layout, range);
    for (const store::FragmentHolder& holder : job.holders) get.add_source(holder.fragment.id, holder.node);
    return get.run();
  };
  std::optional<format::VerifiedBlocks> chunk;
  TRY(run_paced_transfer(pass, layout.chunk.length, [&]() -> Status {
    chunk = TRY(store::read_around_damage(layout.chunk, {0, layout.chunk.length}, read_range));
    return {};
  }));
  return store::encode_chunk(layout, *chunk);
}

// The check makes the target refuse deletions under older placement versions, under which its copy may be surplus.
Status GroupRepair::delete_surplus(const Pass& pass, const store::RepairPlan& plan) {
  for (const auto& [fragment, node] : plan.surplus) {
    const Buffer body = store::encode_fragment_request({fragment.id, {}, pass.map->version()});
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

Status GroupRepair::run_paced_transfer(const Pass& pass, uint64_t size, const std::function<Status()>& transfer) {
  const Clock& clock = client_.clock();
  sleep_unless_stopped(pacer_.reserve_transfer(size, pass.options.bytes_per_second) - clock.now(), pass.stop_token);
  const SteadyClock::time_point start = clock.now();
  TRY(transfer());
  pacer_.record_transfer(size, clock.now() - start);
  return {};
}

Status GroupRepair::transfer_record(const Pass& pass, uint64_t size, store::NodeRequest request) {
  return run_paced_transfer(
      pass, size, [&] { return store::call_node(client_, pass.map, std::move(request), pass.make_context()); });
}

}  // namespace sparsefs::store_server
