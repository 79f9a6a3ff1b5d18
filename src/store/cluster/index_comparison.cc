#include "store/cluster/index_comparison.h"

#include <numeric>
#include <set>
#include <unordered_set>

#include "store/cluster/cluster_maintenance.h"

namespace sparsefs::store {
namespace {

constexpr int kMaxRoundCount = 16;
constexpr int kMaxStalledRoundCount = 2;
constexpr Duration kRoundPause{100};  // About the duration of a put.
// Comparing this many fragments by cell costs less than another round.
constexpr uint64_t kMinFragmentsPerRound = 100 * kFragmentsPerListing;
constexpr size_t kGroupsPerCellRequest = 256;

}  // namespace

Result<std::vector<uint64_t>> select_sweep_cutoffs(std::span<const NodeReport> reports, etcd::KeyValueStore& etcd,
                                                   const CallContext& context) {
  std::set<uint64_t> sequences;
  for (const NodeReport& report : reports) {
    if (report.status) sequences.insert(report.status->sweep_sequences.begin(), report.status->sweep_sequences.end());
  }
  while (sequences.size() > kRememberedSweepCount) sequences.erase(sequences.begin());
  std::vector<uint64_t> cutoffs;
  for (const uint64_t sequence : sequences) {
    const Status status = etcd.check_sequence(sequence, context);
    if (has_error_code(status, ErrorCode::kConflict)) {
      cutoffs.clear();  // A cutoff includes all later sweeps.
      continue;
    }
    TRY(status);
    cutoffs.push_back(sequence);
  }
  return cutoffs;
}

void IndexComparison::query_nodes(Operation operation, const Buffer& body,
                                  const std::function<Status(NodeIndex, const Buffer&)>& parse_reply,
                                  const CallContext& context) {
  const std::vector<NodeIndex> nodes = std::exchange(nodes_, {});
  RequestGroup requests(client_, map_, context);
  for (const NodeIndex node : nodes) requests.start({node, operation, {body}, 0, std::bind_front(parse_reply, node)});
  requests.wait_for_all();
  for (RequestId id = 0; id < nodes.size(); ++id)
    (requests.has_succeeded(id) ? nodes_ : failed_nodes_).push_back(nodes[id]);
}

std::vector<bool> IndexComparison::compare_summaries(std::span<const uint16_t> groups, bool is_by_cell,
                                                     const CallContext& context) {
  SummaryRequest request = options_.request;
  request.is_by_cell = is_by_cell;
  request.placement_version = map_->version();
  if (groups.size() < kGroupCount) request.groups.assign(groups.begin(), groups.end());
  std::vector<Summary> sums(request.count_rows());
  const auto add_reply = [&](NodeIndex, const Buffer& reply) {
    return add_summaries(reply, request.count_digests(), sums);
  };
  query_nodes(Operation::kSummary, encode_json_message(request), add_reply, context);
  std::vector<bool> is_suspect;
  is_suspect.reserve(sums.size());
  for (const auto& [flags, digests] : sums) {
    seen_flags_ |= flags;
    const bool is_balanced = std::ranges::contains(std::span(digests).first(request.count_digests()), uint64_t{0});
    is_suspect.push_back(!is_balanced || (flags & options_.suspect_flags) != 0);
  }
  return is_suspect;
}

// Under load each round finds different groups with a put in progress, and a group needs to pass only one.
std::vector<uint16_t> IndexComparison::find_suspect_groups(uint64_t fragment_count, const CallContext& context) {
  std::vector<uint16_t> groups(kGroupCount);
  std::iota(groups.begin(), groups.end(), 0);
  int stalled_count = 0;
  for (int round = 0; options_.has_summaries && round < kMaxRoundCount; ++round) {
    if (round > 0) sleep_unless_stopped(kRoundPause, context.stop_token);
    const std::vector<bool> is_suspect = compare_summaries(groups, false, context);
    std::vector<uint16_t> suspect_groups;
    for (size_t index = 0; index < groups.size(); ++index) {
      if (is_suspect[index]) suspect_groups.push_back(groups[index]);
    }
    stalled_count = suspect_groups.size() > groups.size() * 7 / 8 ? stalled_count + 1 : 0;
    groups = std::move(suspect_groups);
    if (stalled_count == kMaxStalledRoundCount || fragment_count * groups.size() / kGroupCount < kMinFragmentsPerRound)
      break;
  }
  return groups;
}

std::vector<GroupCells> IndexComparison::find_suspect_cells(std::span<const uint16_t> groups,
                                                            const CallContext& context) {
  std::vector<GroupCells> cells;
  for (size_t begin = 0; begin < groups.size(); begin += kGroupsPerCellRequest) {
    const auto batch = groups.subspan(begin, std::min(kGroupsPerCellRequest, groups.size() - begin));
    const std::vector<bool> is_suspect = options_.has_summaries ? compare_summaries(batch, true, context)
                                                                : std::vector(batch.size() * kCellsPerGroup, true);
    for (size_t index = 0; index < batch.size(); ++index) {
      uint64_t mask = 0;
      for (size_t cell = 0; cell < kCellsPerGroup; ++cell)
        mask |= uint64_t{is_suspect[index * kCellsPerGroup + cell]} << cell;
      if (mask != 0) cells.push_back({batch[index], mask});
    }
  }
  return cells;
}

std::vector<FragmentHolder> IndexComparison::list_cells(std::span<const GroupCells> cells, const CallContext& context) {
  std::vector<FragmentHolder> holders;
  if (cells.empty()) return holders;
  std::unordered_set<uint64_t> swept_keys;
  const auto add_reply = [&](NodeIndex node, const Buffer& reply) -> Status {
    CellListing listing;
    if (options_.has_summaries) {
      listing = TRY(decode_cell_listing(reply));
    } else {
      listing.fragments = TRY(decode_fragment_list(reply));
    }
    for (const StoredFragment& fragment : listing.fragments) holders.push_back({fragment, node});
    swept_keys.insert(listing.swept_keys.begin(), listing.swept_keys.end());
    return {};
  };
  if (options_.has_summaries) {
    const std::vector<uint64_t>& cutoffs = options_.request.sweep_cutoffs;
    const CellListRequest request{{cells.begin(), cells.end()}, cutoffs.empty() ? UINT64_MAX : cutoffs.front()};
    query_nodes(Operation::kListCells, encode_json_message(request), add_reply, context);
  } else {
    const GroupRange range{cells.front().group, cells.back().group + 1U};
    query_nodes(Operation::kList, encode_json_message(range), add_reply, context);
  }
  std::erase_if(holders, [&](const FragmentHolder& holder) {
    return swept_keys.contains(hash_swept_key(holder.fragment.id.layout.chunk.key));
  });
  sort_holders(holders);
  return holders;
}

IndexComparison::Options make_repair_comparison_options(const RepairRequest& request) {
  SummaryRequest summary{.sweep_cutoffs = request.sweep_cutoffs, .scheme = request.scheme};
  summary.sweep_cutoffs.resize(std::min(summary.sweep_cutoffs.size(), kRememberedSweepCount));
  for (const auto* nodes : {&request.dead_nodes, &request.absent_nodes, &request.full_nodes})
    summary.unwritable_nodes.insert(summary.unwritable_nodes.end(), nodes->begin(), nodes->end());
  return {std::move(summary), kMovableFlag, request.has_summaries};
}

}  // namespace sparsefs::store
