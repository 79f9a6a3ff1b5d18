#include "store/cluster/redundancy_scan.h"

#include <bit>
#include <ranges>
#include <set>

#include "store/cluster/cluster_maintenance.h"
#include "store/cluster/index_comparison.h"

namespace sparsefs::store {
namespace {

using namespace std::chrono_literals;

constexpr std::array<Duration, 4> kRecheckDelays = {100ms, 400ms, 1000ms, 1500ms};
constexpr Duration kProbeTimeout = 10s;
constexpr size_t kRecheckBatchSize = 4096;
constexpr size_t kMaxIncompleteCount = 1'000'000;
constexpr size_t kGroupsPerStep = 256;

using DeficientChunks = std::map<format::ChunkRef, Redundancy>;

// With one node in each rack, a chunk on distinct nodes is on distinct racks too.
bool can_depend_on_rack(const PlacementMap& map, ErasureScheme scheme) {
  const std::vector<NodeIndex> nodes = map.list_serving_nodes();
  std::set<uint32_t> domains;
  for (const NodeIndex node : nodes) domains.insert(map.get_failure_domain(node));
  return domains.size() < nodes.size() && map.can_survive_rack_loss(scheme.data_fragments, scheme.parity_fragments);
}

std::vector<GroupCells> collect_cells(const DeficientChunks& chunks) {
  std::map<uint16_t, uint64_t> masks;
  for (const auto& [chunk, redundancy] : chunks)
    masks[get_placement_group(chunk.key.id)] |= uint64_t{1} << get_group_cell(chunk.key.id);
  std::vector<GroupCells> cells;
  cells.reserve(masks.size());
  for (const auto [group, mask] : masks) cells.push_back({group, mask});
  return cells;
}

void drop_degraded_garbage(DeficientChunks& chunks, const GarbagePredicate& are_garbage) {
  const auto is_degraded = [](const auto& entry) { return entry.second.is_readable() && !entry.second.is_full(); };
  const auto degraded = chunks | std::views::filter(is_degraded) | std::views::keys | std::ranges::to<std::vector>();
  if (!degraded.empty() && are_garbage(degraded)) std::erase_if(chunks, is_degraded);
}

class RedundancyScan {
 public:
  RedundancyScan(NodeClient& client, std::shared_ptr<const PlacementMap> map, const IndexComparison::Options& options,
                 uint64_t fragment_count, CallContext context)
      : client_(client),
        map_(std::move(map)),
        comparison_(client, map_, nodes_, options),
        parity_count_(options.request.scheme.parity_fragments),
        fragment_count_(fragment_count),
        context_(std::move(context)) {}

  Result<RedundancyScanReport> run(const GarbagePredicate& are_garbage) {
    TRY(probe_disks());
    const std::vector<uint16_t> suspect_groups = comparison_.find_suspect_groups(fragment_count_, context_);
    std::span<const uint16_t> groups = suspect_groups;  // Not yet narrowed to cells.
    std::vector<GroupCells> cells;                      // Not yet listed.
    const auto is_finished = [&] { return groups.empty() && cells.empty(); };
    RedundancyScanReport report;
    while (!is_finished() &&
           report.degraded_chunk_count + report.rack_dependent_chunk_count + report.low_parity_chunk_count == 0) {
      DeficientChunks chunks;
      while (!is_finished() && chunks.size() < kRecheckBatchSize) {
        if (cells.empty()) {
          const size_t count = std::min(groups.size(), kGroupsPerStep);
          cells = comparison_.find_suspect_cells(std::exchange(groups, groups.subspan(count)).first(count), context_);
        }
        chunks.merge(TRY(list_next_cells(cells)));
      }
      TRY(recheck_chunks(chunks));
      if (are_garbage) drop_degraded_garbage(chunks, are_garbage);
      for (const auto& [chunk, redundancy] : chunks) {
        if (redundancy.tolerates_losses(parity_count_)) {
          ++report.rack_dependent_chunk_count;
        } else if (redundancy.is_readable()) {
          ++(redundancy.is_full() ? report.low_parity_chunk_count : report.degraded_chunk_count);
        } else {
          report.incomplete_chunks.push_back(chunk);
        }
      }
      if (report.incomplete_chunks.size() > kMaxIncompleteCount) {
        return make_error(ErrorCode::kCorrupt, "over {} chunks have too few fragments to be read", kMaxIncompleteCount);
      }
    }
    TRY(check_all_nodes_answered());
    report.has_scheme_with_too_few_racks = (comparison_.get_seen_flags() & kTooFewRacksFlag) != 0;
    return report;
  }

 private:
  Status probe_disks() {
    RequestGroup requests(client_, map_, context_.with_timeout(kProbeTimeout));
    for (const NodeIndex node : nodes_) requests.start({node, Operation::kProbe});
    requests.wait_for_all();
    for (RequestId id = 0; id < nodes_.size(); ++id) {
      const Status status = requests.get_status(id);
      if (status || status.error().code == ErrorCode::kUnsupported) continue;  // Release 0.2.0 has no probe.
      return make_error(ErrorCode::kUnavailable, "the disk of store node {} did not complete a write: {}",
                        map_->members()[nodes_[id]].name, status.error().message);
    }
    return {};
  }

  Status check_all_nodes_answered() const {
    if (comparison_.failed_nodes().empty()) return {};
    return make_error(ErrorCode::kUnavailable, "store node {} did not list its fragments",
                      map_->members()[comparison_.failed_nodes().front()].name);
  }

  // Lists as many of `cells` as fit one listing, and removes them.
  Result<DeficientChunks> list_next_cells(std::vector<GroupCells>& cells) {
    auto end = cells.begin();
    for (uint64_t cell_count = 0;
         end != cells.end() && cell_count * fragment_count_ / kGroupCount / kCellsPerGroup < kFragmentsPerListing;
         ++end) {
      cell_count += std::popcount(end->cell_mask);
    }
    const std::vector<FragmentHolder> holders = comparison_.list_cells({cells.begin(), end}, context_);
    cells.erase(cells.begin(), end);
    TRY(check_all_nodes_answered());
    DeficientChunks chunks;
    for (const auto chunk_holders : holders | std::views::chunk_by(have_same_chunk)) {
      const Redundancy redundancy = assess_redundancy(chunk_holders);
      if (!redundancy.tolerates_losses(parity_count_) || depends_on_one_rack(*map_, chunk_holders))
        chunks.emplace(redundancy.layout.chunk, redundancy);
    }
    return chunks;
  }

  // Drops the chunks that become complete or vanish.
  Status recheck_chunks(DeficientChunks& chunks) {
    for (const Duration delay : kRecheckDelays) {
      if (chunks.empty()) break;
      sleep_unless_stopped(delay, context_.stop_token);
      DeficientChunks remaining;
      for (std::vector<GroupCells> cells = collect_cells(chunks); !cells.empty();) {
        for (const auto& entry : TRY(list_next_cells(cells))) {
          if (chunks.contains(entry.first)) remaining.insert(entry);
        }
      }
      chunks = std::move(remaining);
    }
    return {};
  }

  NodeClient& client_;
  const std::shared_ptr<const PlacementMap> map_;
  const std::vector<NodeIndex> nodes_ = map_->list_serving_nodes();
  IndexComparison comparison_;
  const size_t parity_count_;  // Of the configured scheme.
  const uint64_t fragment_count_;
  const CallContext context_;
};

}  // namespace

Result<RedundancyScanReport> run_redundancy_scan(NodeClient& client, etcd::KeyValueStore& etcd,
                                                 ErasureScheme configured_scheme, const CallContext& context,
                                                 const GarbagePredicate& are_garbage) {
  const auto map = client.placement().get_map();
  uint64_t fragment_count = 0;
  std::vector<uint64_t> tokens;
  bool has_chunks_without_parity = configured_scheme.parity_fragments == 0;
  const std::vector<NodeReport> reports = query_node_statuses(client, map, context);
  IndexComparison::Options options{
      .request = {.scheme = configured_scheme}, .suspect_flags = kLowParityFlag, .has_summaries = true};
  options.request.sweep_cutoffs = TRY(select_sweep_cutoffs(reports, etcd, context));
  if (can_depend_on_rack(*map, configured_scheme)) options.suspect_flags |= kRackRiskFlag;
  for (const NodeReport& report : reports) {
    const NodeStatus status = TRY(report.status);
    options.has_summaries = options.has_summaries && status.has_summaries;
    fragment_count += status.fragment_count;
    tokens.push_back(status.continuity_token);
    has_chunks_without_parity = has_chunks_without_parity || status.has_chunks_without_parity;
  }
  RedundancyScanReport report = TRY(RedundancyScan(client, map, options, fragment_count, context).run(are_garbage));
  // A token vouches only for a process that ran throughout the redundancy scan.
  const std::vector<NodeReport> final_reports = query_node_statuses(client, map, context);
  for (size_t index = 0; index < tokens.size(); ++index) {
    if (TRY(final_reports[index].status).continuity_token != tokens[index]) tokens[index] = 0;
  }
  report.fragment_count = fragment_count;
  report.placement_version = map->version();
  report.continuity_tokens = std::move(tokens);
  report.has_chunks_without_parity = has_chunks_without_parity;
  return report;
}

}  // namespace sparsefs::store
