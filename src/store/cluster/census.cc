#include "store/cluster/census.h"

#include <xxhash.h>

#include <numeric>
#include <ranges>

#include "store/cluster/chunk_check.h"
#include "store/cluster/cluster_maintenance.h"

namespace sparsefs::store {
namespace {

using namespace std::chrono_literals;

constexpr int kDigestRoundCount = 3;
constexpr std::array<Duration, 4> kRecheckDelays = {100ms, 400ms, 1000ms, 1500ms};
constexpr size_t kRecheckBatchSize = 4096;
constexpr size_t kMaxIncompleteCount = 1'000'000;

using Groups = std::vector<uint16_t>;  // Sorted.
using DeficientChunks = std::map<format::ChunkRef, Redundancy>;

uint64_t hash_fragment(const ChunkLayout& layout, uint64_t position) {
  format::ByteEncoder encoder;
  encode_fragment_id({layout}, encoder);
  return XXH3_64bits_withSeed(encoder.get_bytes().data(), encoder.get_bytes().size(), position);
}

class Census {
 public:
  Census(NodeClient& client, uint64_t fragment_count, CallContext context)
      : client_(client),
        groups_per_listing_(std::max<uint64_t>(1, kGroupCount / (fragment_count / kFragmentsPerListing + 1))),
        context_(std::move(context)) {}

  Result<CensusReport> run() {
    Groups groups(kGroupCount);
    std::iota(groups.begin(), groups.end(), 0);
    // Under load, each round finds different groups with a put in progress.
    for (int round = 0; round < kDigestRoundCount && !groups.empty(); ++round) drop_balanced_groups(groups);
    CensusReport report;
    for (std::span<const uint16_t> rest = groups; !rest.empty() && report.degraded_chunk_count == 0;) {
      DeficientChunks chunks;
      while (!rest.empty() && chunks.size() < kRecheckBatchSize) chunks.merge(TRY(list_next_groups(rest)));
      TRY(recheck_chunks(chunks));
      for (const auto& [chunk, redundancy] : chunks) {
        redundancy.is_readable() ? void(++report.degraded_chunk_count) : report.incomplete_chunks.push_back(chunk);
      }
      if (report.incomplete_chunks.size() > kMaxIncompleteCount) {
        return make_error(ErrorCode::kCorrupt, "over {} chunks have too few fragments to be read", kMaxIncompleteCount);
      }
    }
    return report;
  }

 private:
  // Only an optimization: if a node does not answer, or does not know the operation, all groups stay.
  void drop_balanced_groups(Groups& groups) {
    const Buffer body = encode_integer_list<uint16_t>(groups);
    std::vector<uint64_t> sums(groups.size());
    const auto add_digests = [&](const Buffer& reply) -> Status {
      const std::vector<uint64_t> digests = TRY(decode_integer_list<uint64_t>(reply));
      if (digests.size() != sums.size())
        return make_error(ErrorCode::kCorrupt, "expected {} digests, got {}", sums.size(), digests.size());
      std::ranges::transform(sums, digests, sums.begin(), std::plus());
      return {};
    };
    RequestGroup requests(client_, map_, context_);
    for (const NodeIndex node : nodes_) requests.start({node, Operation::kDigest, {body}, 0, add_digests});
    requests.wait_for_all();
    for (RequestId id = 0; id < nodes_.size(); ++id) {
      if (!requests.has_succeeded(id)) return;
    }
    Groups unbalanced;
    for (size_t index = 0; index < groups.size(); ++index) {
      if (sums[index] != 0) unbalanced.push_back(groups[index]);
    }
    groups = std::move(unbalanced);
  }

  // Lists as many of `groups` as fit one listing, and removes them from the span.
  Result<DeficientChunks> list_next_groups(std::span<const uint16_t>& groups) {
    const auto end = std::ranges::lower_bound(groups, groups.front() + groups_per_listing_);
    const GroupRange range{groups.front(), *std::prev(end) + 1U};
    groups = {end, groups.end()};
    std::vector<NodeIndex> failed_nodes;
    const std::vector<FragmentHolder> holders = list_fragments(client_, map_, range, nodes_, failed_nodes, context_);
    if (!failed_nodes.empty()) {
      return make_error(ErrorCode::kUnavailable, "store node {} did not list its fragments",
                        map_->members()[failed_nodes.front()].name);
    }
    DeficientChunks chunks;
    for (const auto chunk_holders : holders | std::views::chunk_by(have_same_chunk)) {
      const Redundancy redundancy = assess_redundancy(chunk_holders);
      if (!redundancy.is_full()) chunks.emplace(redundancy.layout.chunk, redundancy);
    }
    return chunks;
  }

  // Drops the chunks that become complete or vanish.
  Status recheck_chunks(DeficientChunks& chunks) {
    for (const Duration delay : kRecheckDelays) {
      if (chunks.empty()) break;
      sleep_unless_stopped(delay, context_.stop_token);
      Groups groups;
      for (const auto& [chunk, redundancy] : chunks) groups.push_back(get_placement_group(chunk.key.id));
      std::ranges::sort(groups);
      DeficientChunks remaining;
      for (std::span<const uint16_t> rest = groups; !rest.empty();) {
        for (const auto& entry : TRY(list_next_groups(rest))) {
          if (chunks.contains(entry.first)) remaining.insert(entry);
        }
      }
      chunks = std::move(remaining);
    }
    return {};
  }

  NodeClient& client_;
  const std::shared_ptr<const PlacementMap> map_ = client_.placement().get_map();
  const std::vector<NodeIndex> nodes_ = map_->list_serving_nodes();
  const uint64_t groups_per_listing_;
  const CallContext context_;
};

}  // namespace

Result<CensusReport> run_census(net::HttpClient& http, etcd::KeyValueStore& etcd, const CallContext& context) {
  PlacementCache placement(etcd, TRY(read_placement_map(etcd, context)), 1h);
  NodeClient client(http, placement);
  uint64_t fragment_count = 0;
  for (const NodeReport& report : query_node_statuses(client, placement.get_map(), context)) {
    fragment_count += TRY(report.status).fragment_count;
  }
  CensusReport report = TRY(Census(client, fragment_count, context).run());
  report.fragment_count = fragment_count;
  return report;
}

// Fragment i adds hash(i) - hash(i + 1), cyclically, so only a whole set cancels out. A fragment that is damaged, or
// shares the node with another of its set, adds a term that nothing cancels.
uint64_t compute_group_digest(std::span<const StoredFragment> fragments) {
  uint64_t digest = 0;
  for (size_t position = 0; position < fragments.size(); ++position) {
    const auto& [layout, index] = fragments[position].id;
    const bool is_unusable =
        fragments[position].is_damaged || (position > 0 && fragments[position - 1].id.layout == layout);
    digest += is_unusable
                  ? hash_fragment(layout, UINT64_MAX)
                  : hash_fragment(layout, index) - hash_fragment(layout, (index + 1) % layout.count_fragments());
  }
  return digest;
}

}  // namespace sparsefs::store
