#include "store/policy/get_planner.h"

#include <set>

namespace sparsefs::store {
namespace {

// Failover and newly added nodes leave fragments on the first fallback nodes, so the first search stops this many nodes
// after the alternates.
constexpr size_t kLikelyFallbackCount = 4;

// All fragments of one planner belong to the same chunk.
bool is_same_fragment(const FragmentId& left, const FragmentId& right) {
  return left.index == right.index && left.layout.scheme == right.layout.scheme;
}

}  // namespace

bool GetPlanner::Request::is_get_of(const FragmentId& fragment) const {
  return operation == Operation::kGet && is_same_fragment(id, fragment);
}

GetPlanner::GetPlanner(NodeHealth& health, const PlacementMap& map, const ChunkLayout& layout, ByteRange range)
    : health_(health),
      map_(map),
      layout_(layout),
      range_(range),
      placement_(map.place_chunk(layout.chunk.key.id, layout.count_fragments())) {
  for (size_t index = 0; index < placement_.primary_nodes.size(); ++index) {
    for (const NodeIndex node : placement_.get_candidates(index)) {
      if (node != kNoNode) sources_.push_back({{layout_, static_cast<uint8_t>(index)}, node, false});
    }
  }
  health_.read_hedge_budget().record_demand(range.length);
}

void GetPlanner::add_source(const FragmentId& id, NodeIndex node) {
  if (id.layout.chunk.key != layout_.chunk.key || id.layout.chunk.length != layout_.chunk.length) return;
  std::erase_if(sources_, [&](const Source& source) { return is_same_fragment(source.id, id) && source.node == node; });
  sources_.insert(sources_.begin(), {id, node, true});
}

void GetPlanner::use_only_known_sources() {
  std::erase_if(sources_, [](const Source& source) { return !source.is_confirmed; });
  knows_all_sources_ = true;
}

std::vector<GetPlanner::Action> GetPlanner::plan_requests() {
  do {
    assembly_ = plan_assembly();
    if (assembly_) return {};
  } while (select_scheme());
  const RequestId first = requests_.size();
  if (request_missing_slices(SourceFilter::kHealthyNodes)) {
    limit_hedges(first);
    if (locate_requests_.empty() && has_absent_fragment()) widen_search();
  } else {
    const bool is_feasible =
        request_missing_slices(SourceFilter::kLiveNodes) || request_missing_slices(SourceFilter::kAllNodes);
    if (!is_feasible || has_failed_get() || has_absent_fragment()) widen_search();
  }
  return {requests_.begin() + first, requests_.end()};
}

std::vector<GetPlanner::Slice> GetPlanner::list_data_slices() const {
  const uint64_t stride = layout_.get_stride();
  std::vector<Slice> slices;
  for (uint64_t offset = range_.offset; offset < range_.end(); offset += slices.back().range.length) {
    slices.push_back({static_cast<uint8_t>(offset / stride),
                      {offset % stride, std::min(stride - offset % stride, range_.end() - offset)}});
  }
  return slices;
}

GetPlanner::Slice GetPlanner::clip_window(uint8_t index, ByteRange window) const {
  const uint64_t end = std::min<uint64_t>(window.end(), layout_.get_payload_size(index));
  return {index, {window.offset, end - std::min(end, window.offset)}};
}

// Returns the payload range that decoding `slices` needs from each input.
ByteRange GetPlanner::compute_window(std::span<const Slice> slices) const {
  uint64_t begin = UINT64_MAX;
  uint64_t end = 0;
  for (const Slice& slice : slices) {
    begin = std::min(begin, slice.range.offset);
    end = std::max(end, slice.range.end());
  }
  return format::align_to_blocks({begin, end - begin}, layout_.get_payload_size(0));
}

bool GetPlanner::covers(const Request& request, const Slice& slice) const {
  return request.is_get_of({layout_, slice.index}) && request.range.offset <= slice.range.offset &&
         request.range.end() >= slice.range.end();
}

std::optional<GetPlanner::ReceivedSlice> GetPlanner::find_received(const Slice& slice) const {
  if (slice.range.length == 0) return ReceivedSlice{slice};
  for (RequestId id = 0; id < requests_.size(); ++id) {
    const Request& request = requests_[id];
    if (request.progress.has_succeeded() && covers(request, slice)) {
      return ReceivedSlice{slice, id, slice.range.offset - request.range.offset};
    }
  }
  return std::nullopt;
}

bool GetPlanner::passes_filter(NodeIndex node, SourceFilter filter) const {
  if (filter == SourceFilter::kHealthyNodes) return !health_.get_condition(node).is_suspect;
  return filter == SourceFilter::kAllNodes || !health_.get_condition(node).is_down;
}

bool GetPlanner::is_expected(const Slice& slice, SourceFilter filter) const {
  return find_received(slice) || std::ranges::any_of(requests_, [&](const Request& request) {
           if (!request.progress.is_pending() || !covers(request, slice)) return false;
           // A late get counts as a last resort only while no other node may hold the fragment.
           return request.progress.is_running() ||
                  (filter != SourceFilter::kHealthyNodes && passes_filter(request.node, filter) &&
                   select_sources(slice, filter).empty());
         });
}

bool GetPlanner::is_exhausted(const Source& source, const Slice& slice) const {
  return std::ranges::any_of(requests_, [&](const Request& request) {
    const RequestProgress& progress = request.progress;
    if (request.node != source.node || !request.is_get_of(source.id) || progress.has_succeeded()) return false;
    // A damaged block says nothing about the other blocks of its fragment.
    if (!progress.is_pending() && !progress.has_error(ErrorCode::kCorrupt)) return true;
    return (request.range.offset >= slice.range.offset && request.range.end() <= slice.range.end()) ||
           (progress.is_pending() && covers(request, slice));
  });
}

// Returns one node that is known to hold the fragment, or else the candidates that may hold it.
std::vector<NodeIndex> GetPlanner::select_sources(const Slice& slice, SourceFilter filter) const {
  std::vector<NodeIndex> nodes;
  for (const Source& source : sources_) {
    if (!is_same_fragment(source.id, {layout_, slice.index}) || source.node == excluded_node_) continue;
    if (is_exhausted(source, slice) || !passes_filter(source.node, filter)) continue;
    nodes.push_back(source.node);
    if (source.is_confirmed) break;
  }
  return nodes;
}

void GetPlanner::add_gets(const Slice& slice, std::span<const NodeIndex> nodes) {
  const bool has_overdue_get = std::ranges::any_of(requests_, [](const Request& request) {
    return request.operation == Operation::kGet && request.progress.state == RequestState::kOverdue;
  });
  for (const NodeIndex node : nodes) {
    const bool is_first = node == nodes.front();
    requests_.push_back(
        {{Operation::kGet, node, {layout_, slice.index}, slice.range, is_first && has_overdue_get, !is_first}});
  }
}

// Returns true if the received and the expected slices suffice for the range.
bool GetPlanner::request_missing_slices(SourceFilter filter) {
  std::vector<Slice> blocked;
  for (const Slice& slice : list_data_slices()) {
    if (is_expected(slice, filter)) continue;
    const std::vector<NodeIndex> nodes = select_sources(slice, filter);
    nodes.empty() ? blocked.push_back(slice) : add_gets(slice, nodes);
  }
  if (blocked.empty()) return true;

  const ByteRange window = compute_window(blocked);
  size_t expected_count = 0;
  std::vector<std::pair<Slice, std::vector<NodeIndex>>> inputs;
  for (uint32_t index = 0; index < layout_.count_fragments(); ++index) {
    const Slice slice = clip_window(index, window);
    if (is_expected(slice, filter)) {
      ++expected_count;
    } else if (std::vector<NodeIndex> nodes = select_sources(slice, filter); !nodes.empty()) {
      inputs.emplace_back(slice, std::move(nodes));
    }
  }
  if (expected_count + inputs.size() < layout_.count_data_fragments()) return false;
  for (const auto& [slice, nodes] : inputs) {
    if (expected_count++ < layout_.count_data_fragments()) add_gets(slice, nodes);
  }
  return true;
}

uint64_t GetPlanner::sum_requested_bytes(RequestId first) const {
  uint64_t size = 0;
  for (const Request& request : std::span(requests_).subspan(first)) {
    if (!request.is_second_candidate) size += request.range.length;
  }
  return size;
}

// The requests from `first` on avoid slow nodes, which takes more bytes than waiting for them. Replaces them with
// requests that wait, unless the budget covers the difference. Avoiding a node that is down needs no budget.
void GetPlanner::limit_hedges(RequestId first) {
  const uint64_t hedged_size = sum_requested_bytes(first);
  if (hedged_size == 0 || sum_requested_bytes(0) <= range_.length) return;
  std::vector<Request> hedged_requests = requests_;
  requests_.resize(first);
  const bool can_wait = request_missing_slices(SourceFilter::kLiveNodes);
  const uint64_t extra_size = hedged_size - std::min(hedged_size, sum_requested_bytes(first));
  if (!can_wait || health_.read_hedge_budget().try_consume(extra_size)) requests_ = std::move(hedged_requests);
}

// Whether every source of the fragment has denied that it holds it.
bool GetPlanner::is_absent(const FragmentId& id) const {
  return std::ranges::all_of(sources_, [&](const Source& source) {
    return !is_same_fragment(source.id, id) || std::ranges::any_of(requests_, [&](const Request& request) {
      return request.node == source.node && request.is_get_of(id) && request.progress.has_error(ErrorCode::kNotFound);
    });
  });
}

bool GetPlanner::has_absent_fragment() const {
  return std::ranges::any_of(requests_, [&](const Request& request) {
    return request.progress.has_error(ErrorCode::kNotFound) && is_absent(request.id);
  });
}

// One candidate's kNotFound is the normal case, and no failure.
bool GetPlanner::has_failed_get() const {
  return std::ranges::any_of(requests_, [](const Request& request) {
    return request.operation == Operation::kGet && request.progress.has_failed() &&
           !request.progress.has_error(ErrorCode::kNotFound);
  });
}

void GetPlanner::widen_search() {
  const auto is_running = [&](const auto& entry) { return requests_[entry.second].progress.is_running(); };
  if (knows_all_sources_ || std::ranges::any_of(locate_requests_, is_running)) return;
  const std::span fallback_nodes(placement_.fallback_nodes);
  const size_t alternate_count =
      placement_.alternate_nodes.size() - std::ranges::count(placement_.alternate_nodes, kNoNode);
  const size_t searched_count = locate_requests_.empty() ? alternate_count + kLikelyFallbackCount : SIZE_MAX;
  const std::span unlikely_nodes = fallback_nodes.subspan(std::min(searched_count, fallback_nodes.size()));
  for (const NodeIndex node : map_.list_serving_nodes()) {
    if (locate_requests_.contains(node) || std::ranges::contains(unlikely_nodes, node)) continue;
    locate_requests_[node] = requests_.size();
    requests_.push_back({{Operation::kLocate, node, {layout_}}});
  }
}

// A put that changed its scheme, or a repair that restores the configured one, leaves a chunk under several. Switches
// to the one with the most usable fragments beyond those that it needs, and returns true if that is another.
bool GetPlanner::select_scheme() {
  std::map<ErasureScheme, std::set<uint8_t>> usable_indexes;
  for (const Source& source : sources_) {
    if (!source.is_confirmed) continue;
    const auto is_failed_or_late = [&](const Request& request) {
      return request.node == source.node && request.is_get_of(source.id) && !request.progress.has_succeeded() &&
             !request.progress.is_running();
    };
    std::set<uint8_t>& indexes = usable_indexes[source.id.layout.scheme];
    if (source.node != excluded_node_ && std::ranges::none_of(requests_, is_failed_or_late)) {
      indexes.insert(source.id.index);
    }
  }
  const auto count_surplus = [&](const auto& entry) {
    const ChunkLayout layout{layout_.chunk, entry.first};
    return std::pair(std::ssize(entry.second) - layout.count_data_fragments(), layout == layout_);
  };
  if (usable_indexes.empty()) return false;
  const ErasureScheme scheme = std::ranges::max_element(usable_indexes, {}, count_surplus)->first;
  return std::exchange(layout_.scheme, scheme) != scheme;
}

std::optional<GetPlanner::Assembly> GetPlanner::plan_assembly() const {
  Assembly assembly;
  for (const Slice& slice : list_data_slices()) {
    const std::optional<ReceivedSlice> received = find_received(slice);
    received ? assembly.received_slices.push_back(*received) : assembly.missing_slices.push_back(slice);
  }
  if (assembly.missing_slices.empty()) return assembly;
  assembly.window = compute_window(assembly.missing_slices);
  for (uint32_t index = 0; index < layout_.count_fragments(); ++index) {
    if (const auto input = find_received(clip_window(index, assembly.window))) assembly.inputs.push_back(*input);
    if (assembly.inputs.size() == layout_.count_data_fragments()) return assembly;
  }
  return std::nullopt;
}

bool GetPlanner::expects_candidate_reply() const {
  const auto is_half_finished = [](const Request& first, const Request& second) {
    return second.is_second_candidate && (first.progress.has_succeeded() || second.progress.has_succeeded()) &&
           (first.progress.is_running() || second.progress.is_running());
  };
  return std::ranges::adjacent_find(requests_, is_half_finished) != requests_.end();
}

std::optional<RequestId> GetPlanner::find_unanswered_request() const {
  for (RequestId id = 0; id < requests_.size(); ++id) {
    const RequestProgress& progress = requests_[id].progress;
    const bool is_answered =
        progress.has_succeeded() || progress.has_error(ErrorCode::kNotFound) || progress.has_error(ErrorCode::kCorrupt);
    if (!is_answered) return id;
  }
  return std::nullopt;
}

ErrorCode GetPlanner::classify_failure() const {
  const bool has_asked_all = !locate_requests_.empty() && locate_requests_.size() == map_.list_serving_nodes().size();
  if ((!has_asked_all && !knows_all_sources_) || find_unanswered_request()) return ErrorCode::kUnavailable;
  return std::ranges::any_of(sources_, &Source::is_confirmed) ? ErrorCode::kCorrupt : ErrorCode::kNotFound;
}

std::vector<NodeIndex> GetPlanner::list_delivering_nodes() const {
  std::vector<NodeIndex> nodes;
  for (const Request& request : requests_) {
    if (request.operation == Operation::kGet && request.progress.has_succeeded()) nodes.push_back(request.node);
  }
  return nodes;
}

}  // namespace sparsefs::store
