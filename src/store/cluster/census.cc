#include "store/cluster/census.h"

#include <xxhash.h>

#include <numeric>
#include <ranges>
#include <set>

#include "store/cluster/chunk_check.h"
#include "store/cluster/cluster_maintenance.h"

namespace sparsefs::store {
namespace {

using namespace std::chrono_literals;

constexpr int kDigestRoundCount = 3;
constexpr std::array<Duration, 4> kRecheckDelays = {100ms, 400ms, 1000ms, 1500ms};
constexpr Duration kProbeTimeout = 10s;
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

  Result<CensusReport> run(ErasureScheme configured_scheme) {
    TRY(probe_disks());
    Groups groups(kGroupCount);
    std::iota(groups.begin(), groups.end(), 0);
    const Groups concentrated_groups =
        can_depend_on_rack(configured_scheme) ? find_concentrated_groups(groups) : Groups();
    // Under load, each round finds different groups with a put in progress.
    for (int round = 0; round < kDigestRoundCount && !groups.empty(); ++round) drop_balanced_groups(groups);
    Groups listed_groups;
    std::ranges::set_union(groups, concentrated_groups, std::back_inserter(listed_groups));
    CensusReport report;
    std::span<const uint16_t> rest = listed_groups;
    while (!rest.empty() && report.degraded_chunk_count + report.rack_dependent_chunk_count == 0) {
      DeficientChunks chunks;
      while (!rest.empty() && chunks.size() < kRecheckBatchSize) chunks.merge(TRY(list_next_groups(rest)));
      TRY(recheck_chunks(chunks));
      for (const auto& [chunk, redundancy] : chunks) {
        if (redundancy.is_readable()) {
          ++(redundancy.is_full() ? report.rack_dependent_chunk_count : report.degraded_chunk_count);
        } else {
          report.incomplete_chunks.push_back(chunk);
        }
      }
      if (report.incomplete_chunks.size() > kMaxIncompleteCount) {
        return make_error(ErrorCode::kCorrupt, "over {} chunks have too few fragments to be read", kMaxIncompleteCount);
      }
    }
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

  // Passes each node's reply, one integer for each of `groups`, to `visitor`. Returns false if a node does not answer,
  // or does not know `operation`.
  template <typename Integer>
  bool query_groups(Operation operation, const Groups& groups,
                    const std::function<void(NodeIndex, std::vector<Integer>)>& visitor) {
    const Buffer body = encode_integer_list<uint16_t>(groups);
    RequestGroup requests(client_, map_, context_);
    for (const NodeIndex node : nodes_) {
      requests.start({node, operation, {body}, 0, [&, node](const Buffer& reply) -> Status {
                        visitor(node, TRY(decode_integer_reply<Integer>(reply, groups.size())));
                        return {};
                      }});
    }
    requests.wait_for_all();
    for (RequestId id = 0; id < nodes_.size(); ++id) {
      if (!requests.has_succeeded(id)) return false;
    }
    return true;
  }

  // With one node in each rack, a chunk on distinct nodes is on distinct racks too.
  bool can_depend_on_rack(ErasureScheme scheme) const {
    std::set<uint32_t> domains;
    for (const NodeIndex node : nodes_) domains.insert(map_->get_failure_domain(node));
    return domains.size() < nodes_.size() &&
           map_->can_survive_rack_loss(scheme.data_fragments, scheme.parity_fragments);
  }

  // Returns those of `groups` that have fragments on more nodes of one rack than one of those fragments has parity,
  // or all if that is unknown. In the others, no chunk on distinct nodes can depend on a rack.
  Groups find_concentrated_groups(const Groups& groups) {
    std::map<uint32_t, std::vector<std::vector<uint8_t>>> replies_by_domain;
    const auto add_reply = [&](NodeIndex node, std::vector<uint8_t> parity_counts) {
      replies_by_domain[map_->get_failure_domain(node)].push_back(std::move(parity_counts));
    };
    if (!query_groups<uint8_t>(Operation::kParity, groups, add_reply)) return groups;
    Groups concentrated;
    for (size_t index = 0; index < groups.size(); ++index) {
      const auto exceeds_parity = [&](const std::vector<std::vector<uint8_t>>& replies) {
        size_t holder_count = 0;
        size_t min_parity_count = SIZE_MAX;
        for (const std::vector<uint8_t>& parity_counts : replies) {
          if (parity_counts[index] == 0) continue;
          ++holder_count;
          min_parity_count = std::min<size_t>(min_parity_count, parity_counts[index]);
        }
        return holder_count > min_parity_count;
      };
      if (std::ranges::any_of(replies_by_domain | std::views::values, exceeds_parity))
        concentrated.push_back(groups[index]);
    }
    return concentrated;
  }

  // Only an optimization: without every node's digests, all groups stay.
  void drop_balanced_groups(Groups& groups) {
    std::vector<uint64_t> sums(groups.size());
    const auto add_digests = [&](NodeIndex, const std::vector<uint64_t>& digests) {
      std::ranges::transform(sums, digests, sums.begin(), std::plus());
    };
    if (!query_groups<uint64_t>(Operation::kDigest, groups, add_digests)) return;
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
      if (!redundancy.is_full() || depends_on_one_rack(*map_, chunk_holders))
        chunks.emplace(redundancy.layout.chunk, redundancy);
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

Result<CensusReport> run_census(NodeClient& client, ErasureScheme configured_scheme, const CallContext& context) {
  const auto map = client.placement().get_map();
  uint64_t fragment_count = 0;
  std::vector<uint64_t> tokens;
  bool has_chunks_without_parity = configured_scheme.parity_fragments == 0;
  for (const NodeReport& report : query_node_statuses(client, map, context)) {
    const NodeStatus status = TRY(report.status);
    fragment_count += status.fragment_count;
    tokens.push_back(status.continuity_token);
    has_chunks_without_parity = has_chunks_without_parity || status.has_chunks_without_parity;
  }
  CensusReport report = TRY(Census(client, fragment_count, context).run(configured_scheme));
  report.fragment_count = fragment_count;
  report.placement_version = map->version();
  report.continuity_tokens = std::move(tokens);
  report.has_chunks_without_parity = has_chunks_without_parity;
  return report;
}

uint8_t find_min_parity_count(std::span<const StoredFragment> fragments) {
  uint8_t min_count = 0;
  for (const StoredFragment& fragment : fragments) {
    const uint8_t count = fragment.id.layout.scheme.parity_fragments;
    if (count > 0 && (min_count == 0 || count < min_count)) min_count = count;
  }
  return min_count;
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
