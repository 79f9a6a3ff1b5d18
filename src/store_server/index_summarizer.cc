#include "store_server/index_summarizer.h"

#include "store/policy/repair_plan.h"

namespace sparsefs::store_server {
namespace {

constexpr size_t kGroupsPerTask = 2048;

}  // namespace

// Derives the flags of one request. Thread-safe.
class IndexSummarizer::Classifier {
 public:
  Classifier(const store::SummaryRequest& request, const store::PlacementMap& map, store::NodeIndex self)
      : request_(request), map_(map), self_(self), is_writable_(map.members().size()) {
    for (store::NodeIndex node = 0; node < is_writable_.size(); ++node) {
      is_writable_[node] = is_active(node) && !std::ranges::contains(request.unwritable_nodes, node);
      writable_count_ += is_writable_[node];
    }
    for (size_t parity_count = 0; parity_count < max_data_counts_.size(); ++parity_count) {
      uint8_t& data_count = max_data_counts_[parity_count];
      while (data_count < store::kMaxDataFragments && map.can_survive_rack_loss(data_count + 1, parity_count))
        ++data_count;
    }
  }

  // `cache` is that of `group`.
  uint8_t compute_flags(uint32_t group, FragmentShape shape, std::vector<Candidates>& cache) const {
    const auto [data_count, parity_count] = shape.scheme;
    const store::ChunkLayout layout{{{}, shape.block_count * format::kBlockSize}, shape.scheme};
    return compute_placement_flags(group, shape, cache) |
           (layout.count_fragments() >= active_count_ ? store::kNoSpareNodeFlag : 0) |
           (parity_count < request_.scheme.parity_fragments ? store::kLowParityFlag : 0) |
           (data_count > max_data_counts_.at(parity_count) ? store::kTooFewRacksFlag : 0);
  }

 private:
  uint8_t compute_placement_flags(uint32_t group, FragmentShape shape, std::vector<Candidates>& cache) const {
    if (self_ == store::kNoNode || map_.version() != request_.placement_version)
      return store::kMovableFlag | store::kRackRiskFlag;
    const Hash chunk_id{{static_cast<uint8_t>(group >> 8), static_cast<uint8_t>(group)}};
    const store::ChunkLayout layout{{{0, chunk_id}, shape.block_count * format::kBlockSize}, shape.scheme};
    const std::array<store::NodeIndex, 2> candidates = find_candidates({layout, shape.index}, cache);
    // An only fragment is a whole set, so no digest shows that the primary node has it too.
    const bool may_be_surplus = layout.count_fragments() == 1 && self_ == candidates[1];
    const uint8_t flags = may_be_surplus || is_convertible(layout) ? store::kMovableFlag : 0;
    if (std::ranges::contains(candidates, self_)) return flags;
    const auto is_writable = [&](store::NodeIndex node) { return node != store::kNoNode && is_writable_[node]; };
    // The placement keeps the candidates within the limit of a rack, so a fragment in the rack of one is within it too.
    const auto shares_rack = [&](store::NodeIndex node) {
      return node != store::kNoNode && map_.get_failure_domain(node) == map_.get_failure_domain(self_);
    };
    return flags | (!is_active(self_) || std::ranges::any_of(candidates, is_writable) ? store::kMovableFlag : 0) |
           (std::ranges::any_of(candidates, shares_rack) ? 0 : store::kRackRiskFlag);
  }

  bool is_active(store::NodeIndex node) const { return map_.members()[node].state == store::ServerState::kActive; }

  bool is_convertible(const store::ChunkLayout& layout) const {
    return store::should_convert_layout(layout, request_.scheme) &&
           store::ChunkLayout{layout.chunk, request_.scheme}.count_fragments() <= writable_count_;
  }

  std::array<store::NodeIndex, 2> find_candidates(const store::FragmentId& id, std::vector<Candidates>& cache) const {
    const uint8_t count = id.layout.count_fragments();
    for (const Candidates& entry : cache) {
      if (entry.fragment_count == count && entry.index == id.index) return entry.nodes;
    }
    cache.push_back({count, id.index, map_.place_chunk(id.layout.chunk.key.id, count).get_candidates(id.index)});
    return cache.back().nodes;
  }

  const store::SummaryRequest& request_;
  const store::PlacementMap& map_;
  const store::NodeIndex self_;
  const size_t active_count_ = map_.version() == request_.placement_version ? map_.count_active_nodes() : SIZE_MAX;
  std::vector<uint8_t> is_writable_;
  size_t writable_count_ = 0;
  // By parity count: the most data fragments with which a chunk can survive the loss of a rack.
  std::array<uint8_t, store::kMaxParityFragments + 1> max_data_counts_{};
};

Result<std::vector<store::Summary>> IndexSummarizer::summarize_index(const store::SummaryRequest& request,
                                                                     const store::PlacementMap& map) {
  if (request.count_rows() > store::kMaxSummaryRowCount ||
      request.sweep_cutoffs.size() > store::kRememberedSweepCount ||
      std::ranges::adjacent_find(request.groups, std::greater_equal()) != request.groups.end()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a summary needs ascending groups, at most {} rows and at most {} sweep cutoffs",
                      store::kMaxSummaryRowCount, store::kRememberedSweepCount);
  }
  const Classifier classifier(request, map, map.find_member(node_name_).value_or(store::kNoNode));
  std::vector<store::Summary> rows(request.count_rows());
  MutexLock lock(mutex_);
  const std::pair cache_key(map.version(), map.has_alternates());
  if (std::exchange(cache_key_, cache_key) != cache_key) candidates_.clear();
  candidates_.resize(store::kGroupCount);
  const auto summarize_groups = [&, caches = std::span(candidates_)](size_t task) -> Status {
    const size_t end = std::min((task + 1) * kGroupsPerTask, request.count_groups());
    for (size_t position = task * kGroupsPerTask; position < end; ++position) {
      const uint32_t group = request.groups.empty() ? position : request.groups[position];
      auto row = rows.begin() + position * (request.is_by_cell ? store::kCellsPerGroup : 1);
      for (const auto& [digests, shapes] : disk_.summarize_group(group, request.is_by_cell, request.sweep_cutoffs)) {
        row->digests = digests;
        for (const FragmentShape shape : shapes) row->flags |= classifier.compute_flags(group, shape, caches[group]);
        ++row;
      }
    }
    return {};
  };
  TRY(pool_.run_parallel((request.count_groups() - 1) / kGroupsPerTask + 1, kConcurrency, summarize_groups));
  return rows;
}

}  // namespace sparsefs::store_server
