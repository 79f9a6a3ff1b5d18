#include "store/cluster/chunk_get.h"

#include <set>

#include "store/cluster/erasure_code.h"
#include "store/store_metrics.h"

namespace sparsefs::store {
namespace {

// Failover and newly added nodes leave fragments on the first fallback nodes, so the first search stops there.
constexpr size_t kLikelyFallbackCount = 4;

}  // namespace

ChunkGet::ChunkGet(NodeHealth& health, RequestGroup& group, const ChunkLayout& layout, ByteRange range)
    : health_(health),
      group_(group),
      layout_(layout),
      range_(range),
      placement_(group.map().place_chunk(layout.chunk.key.id, layout.count_fragments())) {
  for (size_t index = 0; index < placement_.primary_nodes.size(); ++index) {
    const NodeIndex primary = placement_.primary_nodes[index];
    if (primary != kNoNode) sources_.push_back({{layout_, static_cast<uint8_t>(index)}, primary, false});
  }
}

void ChunkGet::add_source(const FragmentId& id, NodeIndex node) {
  std::erase_if(sources_, [&](const Source& source) { return source.id == id && source.node == node; });
  sources_.insert(sources_.begin(), {id, node, true});
}

Result<format::VerifiedBlocks> ChunkGet::run(NodeIndex excluded_node) {
  excluded_node_ = excluded_node;
  std::optional<Buffer> data;
  while (!(data = assemble_range())) {
    if (select_scheme()) continue;
    const bool is_feasible = request_missing_slices(SourceFilter::kHealthyNodes);
    if (!is_feasible) {
      const bool is_feasible_with_suspects = request_missing_slices(SourceFilter::kAllNodes);
      if (!is_feasible_with_suspects || has_failed_fetch()) widen_search();
    } else if (locate_requests_.empty() && has_failed_fetch(ErrorCode::kNotFound)) {
      widen_search();
    }
    if (!group_.wait_for_change()) return describe_failure();
  }
  auto blocks =
      format::VerifiedBlocks::verify(layout_.chunk, std::move(block_hashes_), range_.offset, *std::move(data));
  for (const Fetch& fetch : fetches_) {
    if (!blocks && !fetch.data.empty()) mismatch_nodes_.push_back(fetch.node);
  }
  return blocks;
}

std::vector<ChunkGet::Slice> ChunkGet::list_data_slices() const {
  const uint64_t stride = layout_.get_stride();
  std::vector<Slice> slices;
  for (uint64_t offset = range_.offset; offset < range_.end(); offset += slices.back().range.length) {
    slices.push_back({static_cast<uint8_t>(offset / stride),
                      {offset % stride, std::min(stride - offset % stride, range_.end() - offset)}});
  }
  return slices;
}

ChunkGet::Slice ChunkGet::clip_window(uint8_t index, ByteRange window) const {
  const uint64_t end = std::min<uint64_t>(window.end(), layout_.get_payload_size(index));
  return {index, {window.offset, end - std::min(end, window.offset)}};
}

// Returns the payload range that decoding `slices` needs from each input.
ByteRange ChunkGet::compute_window(std::span<const Slice> slices) const {
  uint64_t begin = UINT64_MAX;
  uint64_t end = 0;
  for (const Slice& slice : slices) {
    begin = std::min(begin, slice.range.offset);
    end = std::max(end, slice.range.end());
  }
  return format::align_to_blocks({begin, end - begin}, layout_.get_payload_size(0));
}

bool ChunkGet::covers(const Fetch& fetch, const Slice& slice) const {
  return fetch.id == FragmentId{layout_, slice.index} && fetch.range.offset <= slice.range.offset &&
         fetch.range.end() >= slice.range.end();
}

std::optional<Buffer> ChunkGet::find_received(const Slice& slice) const {
  if (slice.range.length == 0) return Buffer();
  for (const Fetch& fetch : fetches_) {
    if (!fetch.data.empty() && covers(fetch, slice)) {
      return fetch.data.slice(slice.range.offset - fetch.range.offset, slice.range.length);
    }
  }
  return std::nullopt;
}

bool ChunkGet::is_expected(const Slice& slice, SourceFilter filter) const {
  return find_received(slice) || std::ranges::any_of(fetches_, [&](const Fetch& fetch) {
           if (!covers(fetch, slice)) return false;
           // A late fetch counts as a last resort only while no other node is known to hold the fragment.
           return group_.is_within_threshold(fetch.request) ||
                  (filter == SourceFilter::kAllNodes && group_.is_pending(fetch.request) &&
                   find_source(slice, filter) == kNoNode);
         });
}

NodeIndex ChunkGet::find_source(const Slice& slice, SourceFilter filter) const {
  for (const Source& source : sources_) {
    if (source.id != FragmentId{layout_, slice.index} || source.node == excluded_node_) continue;
    const bool is_exhausted = std::ranges::any_of(fetches_, [&](const Fetch& fetch) {
      if (fetch.id != source.id || fetch.node != source.node) return false;
      // A damaged block says nothing about the other blocks of its fragment.
      const bool is_block_specific = group_.is_pending(fetch.request) || !fetch.data.empty() ||
                                     has_error_code(group_.get_status(fetch.request), ErrorCode::kCorrupt);
      return !is_block_specific ||
             (fetch.range.offset >= slice.range.offset && fetch.data.empty() &&
              fetch.range.end() <= slice.range.end()) ||
             (group_.is_pending(fetch.request) && covers(fetch, slice));
    });
    if (!is_exhausted && (filter == SourceFilter::kAllNodes || !health_.is_suspect(source.node))) return source.node;
  }
  return kNoNode;
}

void ChunkGet::start_fetch(const Slice& slice, NodeIndex node) {
  const auto needs_hedge = [&](const Fetch& fetch) {
    return group_.is_pending(fetch.request) && group_.needs_hedge(fetch.request);
  };
  if (std::ranges::any_of(fetches_, needs_hedge)) get_store_metrics().hedges.Increment();
  Fetch& fetch = fetches_.emplace_back(FragmentId{layout_, slice.index}, node, slice.range);
  const auto parse_reply = [this, &fetch](const Buffer& body) -> Status {
    const FragmentRecord record = TRY(split_record(fetch.id, body));
    block_hashes_ = TRY(verify_record(fetch.id, fetch.range, record));
    fetch.data = record.payload;
    return {};
  };
  fetch.request = group_.start(
      {node, Operation::kGet, {encode_fragment_request({fetch.id, fetch.range})}, fetch.range.length, parse_reply});
}

// Returns true if the received and the expected slices suffice for the range.
bool ChunkGet::request_missing_slices(SourceFilter filter) {
  std::vector<Slice> blocked;
  for (const Slice& slice : list_data_slices()) {
    if (is_expected(slice, filter)) continue;
    const NodeIndex node = find_source(slice, filter);
    if (node == kNoNode) blocked.push_back(slice);
    if (node != kNoNode) start_fetch(slice, node);
  }
  if (blocked.empty()) return true;

  const ByteRange window = compute_window(blocked);
  size_t expected_count = 0;
  std::vector<std::pair<Slice, NodeIndex>> candidates;
  for (uint32_t index = 0; index < layout_.count_fragments(); ++index) {
    const Slice slice = clip_window(index, window);
    if (is_expected(slice, filter)) {
      ++expected_count;
    } else if (const NodeIndex node = find_source(slice, filter); node != kNoNode) {
      candidates.emplace_back(slice, node);
    }
  }
  if (expected_count + candidates.size() < layout_.count_data_fragments()) return false;
  for (const auto& [slice, node] : candidates) {
    if (expected_count++ < layout_.count_data_fragments()) start_fetch(slice, node);
  }
  return true;
}

bool ChunkGet::has_failed_fetch(std::optional<ErrorCode> code) const {
  return std::ranges::any_of(fetches_, [&](const Fetch& fetch) {
    return !group_.is_pending(fetch.request) && fetch.data.empty() &&
           (!code || has_error_code(group_.get_status(fetch.request), *code));
  });
}

void ChunkGet::widen_search() {
  if (std::ranges::any_of(locate_requests_,
                          [&](const auto& entry) { return group_.is_within_threshold(entry.second); }))
    return;
  const std::span fallback_nodes(placement_.fallback_nodes);
  const std::span unlikely_nodes = fallback_nodes.subspan(
      locate_requests_.empty() ? std::min(kLikelyFallbackCount, fallback_nodes.size()) : fallback_nodes.size());
  for (const NodeIndex node : group_.map().list_serving_nodes()) {
    if (locate_requests_.contains(node) || std::ranges::contains(unlikely_nodes, node)) continue;
    const auto parse_reply = [this, node](const Buffer& body) -> Status {
      for (const StoredFragment& fragment : TRY(decode_fragment_list(body))) {
        if (fragment.id.layout.chunk == layout_.chunk) add_source(fragment.id, node);
      }
      return {};
    };
    locate_requests_[node] =
        group_.start({node, Operation::kLocate, {encode_fragment_request({{layout_}})}, 0, parse_reply});
  }
}

// A put that changed its scheme, or a repair that restores the configured one, leaves a chunk under several. Switches
// to the one with the most usable fragments beyond those that it needs, and returns true if that is another.
bool ChunkGet::select_scheme() {
  std::map<ErasureScheme, std::set<uint8_t>> usable_indexes;
  for (const Source& source : sources_) {
    if (!source.is_confirmed) continue;
    const bool has_problem = source.node == excluded_node_ || std::ranges::any_of(fetches_, [&](const Fetch& fetch) {
                               return fetch.id == source.id && fetch.node == source.node && fetch.data.empty() &&
                                      !group_.is_within_threshold(fetch.request);
                             });
    std::set<uint8_t>& indexes = usable_indexes[source.id.layout.scheme];
    if (!has_problem) indexes.insert(source.id.index);
  }
  const auto count_surplus = [&](const auto& entry) {
    const ChunkLayout layout{layout_.chunk, entry.first};
    return std::pair(std::ssize(entry.second) - layout.count_data_fragments(), layout == layout_);
  };
  if (usable_indexes.empty()) return false;
  const ErasureScheme scheme = std::ranges::max_element(usable_indexes, {}, count_surplus)->first;
  return std::exchange(layout_.scheme, scheme) != scheme;
}

std::optional<Buffer> ChunkGet::assemble_range() const {
  const std::vector<Slice> slices = list_data_slices();
  std::map<uint8_t, Buffer> parts;
  std::vector<Slice> missing;
  for (const Slice& slice : slices) {
    const std::optional<Buffer> data = find_received(slice);
    if (data) parts[slice.index] = *data;
    if (!data) missing.push_back(slice);
  }
  if (!missing.empty()) {
    const ByteRange window = compute_window(missing);
    std::vector<FragmentWindow> inputs;
    for (uint32_t index = 0; index < layout_.count_fragments(); ++index) {
      if (auto data = find_received(clip_window(index, window))) inputs.emplace_back(index, *std::move(data));
    }
    if (inputs.size() < layout_.count_data_fragments()) return std::nullopt;
    inputs.resize(layout_.count_data_fragments());
    std::vector<uint8_t> indexes(missing.size());
    std::ranges::transform(missing, indexes.begin(), &Slice::index);
    const std::vector<Buffer> outputs = decode_fragments(layout_, inputs, indexes, window.length);
    for (size_t position = 0; position < missing.size(); ++position) {
      const auto& [index, range] = missing[position];
      parts[index] = outputs[position].slice(range.offset - window.offset, range.length);
    }
    get_store_metrics().degraded_gets.Increment();
  }
  if (parts.size() == 1) return parts.begin()->second;
  Buffer output = Buffer::allocate(range_.length);
  uint8_t* position = output.data();
  for (const auto& [index, part] : parts) position = std::ranges::copy(part.span(), position).out;
  return output;
}

std::unexpected<Error> ChunkGet::describe_failure() const {
  const std::string key = format::format_chunk_key(layout_.chunk.key);
  std::vector<RequestId> requests;
  requests.reserve(fetches_.size() + locate_requests_.size());
  for (const Fetch& fetch : fetches_) requests.push_back(fetch.request);
  for (const auto& [node, request] : locate_requests_) requests.push_back(request);
  for (const RequestId request : requests) {
    const Status status = group_.get_status(request);
    if (!status && status.error().code != ErrorCode::kNotFound && status.error().code != ErrorCode::kCorrupt) {
      return make_error(ErrorCode::kUnavailable, "cannot read chunk {}: {}", key, status.error().message);
    }
  }
  if (locate_requests_.empty() || locate_requests_.size() < group_.map().list_serving_nodes().size()) {
    return make_error(ErrorCode::kUnavailable, "cannot read chunk {}: not every store node has been asked", key);
  }
  if (std::ranges::any_of(sources_, &Source::is_confirmed)) {
    return make_error(ErrorCode::kCorrupt, "chunk {} has too few intact fragments", key);
  }
  return make_error(ErrorCode::kNotFound, "no store node has chunk {}", key);
}

Result<format::VerifiedBlocks> read_around_damage(
    const format::ChunkRef& chunk, ByteRange range,
    const std::function<Result<format::VerifiedBlocks>(ByteRange)>& read_range) {
  Result<format::VerifiedBlocks> blocks = read_range(range);
  if (!has_error_code(blocks, ErrorCode::kCorrupt) || range.length <= format::kBlockSize) return blocks;
  const Buffer data = Buffer::allocate(range.length);
  for (uint64_t offset = 0; offset < range.length; offset += format::kBlockSize) {
    blocks = TRY(read_range(format::align_to_blocks({range.offset + offset, 1}, chunk.length)));
    std::ranges::copy(blocks->data().span(), data.data() + offset);
  }
  return format::VerifiedBlocks::verify(chunk, blocks->block_hashes(), range.offset, data);
}

}  // namespace sparsefs::store
