#include "store/cluster/chunk_get.h"

#include "store/cluster/erasure_code.h"
#include "store/cluster/planner_driver.h"

namespace sparsefs::store {

Result<format::VerifiedBlocks> ChunkGet::run(NodeIndex excluded_node) {
  const SteadyClock::time_point start = SteadyClock::now();
  planner_.exclude_node(excluded_node);
  run_planner(planner_, group_, [this](const GetPlanner::Action& action) { return make_request(action); });
  const std::optional<GetPlanner::Assembly>& assembly = planner_.assembly();
  if (!assembly) return describe_failure();
  auto blocks = assemble_range(*assembly);
  if (!blocks) mismatch_nodes_ = planner_.list_delivering_nodes();
  wait_for_candidates(SteadyClock::now() - start);
  return blocks;
}

NodeRequest ChunkGet::make_request(const GetPlanner::Action& action) {
  const RequestId id = payloads_.size();
  payloads_.emplace_back();
  const auto parse_reply = [this, id, action](const Buffer& body) -> Status {
    if (action.operation == Operation::kLocate) {
      for (const StoredFragment& fragment : TRY(decode_fragment_list(body))) add_source(fragment.id, action.node);
      return {};
    }
    const FragmentRecord record = TRY(split_record(action.id, body));
    // The hashes decide for the bytes of the range. Checksums cover the rest, and tell damage from a wrong fragment.
    const auto add_to_range = [&](const std::vector<Hash>& block_hashes) {
      const uint32_t offset = action.id.index * action.id.layout.get_stride() + action.range.offset;
      return assembler_.add_part(block_hashes, offset, record.payload).has_value();
    };
    block_hashes_ = TRY(verify_record(action.id, action.range, record, add_to_range));
    payloads_[id] = record.payload;
    if (on_received_) on_received_(record.payload.size());
    return {};
  };
  NodeRequest request{action.node,
                      action.operation,
                      {encode_fragment_request({action.id, action.range})},
                      action.range.length,
                      parse_reply};
  if (pace_request_) pace_request_(request);
  return request;
}

Buffer ChunkGet::get_received_bytes(const GetPlanner::ReceivedSlice& slice) const {
  return slice.range.length == 0 ? Buffer() : payloads_[slice.request].slice(slice.reply_offset, slice.range.length);
}

Result<format::VerifiedBlocks> ChunkGet::assemble_range(const GetPlanner::Assembly& assembly) {
  const auto& [received_slices, missing_slices, window, input_slices] = assembly;
  std::map<uint8_t, Buffer> parts;
  for (const GetPlanner::ReceivedSlice& slice : received_slices) parts[slice.index] = get_received_bytes(slice);
  if (!missing_slices.empty()) {
    std::vector<FragmentWindow> inputs;
    inputs.reserve(input_slices.size());
    for (const auto& slice : input_slices) inputs.emplace_back(slice.index, get_received_bytes(slice));
    std::vector<uint8_t> indexes(missing_slices.size());
    std::ranges::transform(missing_slices, indexes.begin(), &GetPlanner::Slice::index);
    const std::vector<Buffer> outputs = decode_fragments(planner_.layout(), inputs, indexes, window.length);
    for (size_t position = 0; position < missing_slices.size(); ++position) {
      const auto& [index, range] = missing_slices[position];
      parts[index] = outputs[position].slice(range.offset - window.offset, range.length);
    }
    get_store_metrics().degraded_gets.Increment();
  }
  for (uint64_t offset = range_.offset; const auto& [index, part] : parts) {
    if (!assembler_.has_range({offset, part.size()})) TRY(assembler_.add_part(block_hashes_, offset, part));
    offset += part.size();
  }
  return assembler_.get_blocks();
}

// Cancelling a request closes its connection, and a new one costs more than a short wait for the other candidate.
void ChunkGet::wait_for_candidates(SteadyClock::duration elapsed) {
  const Duration timeout = std::chrono::ceil<Duration>(elapsed / 8);
  const Deadline deadline = make_deadline(timeout);
  while (planner_.expects_candidate_reply() && SteadyClock::now() < deadline && group_.wait_for_change(timeout)) {
    report_progress(group_, planner_);
  }
}

std::unexpected<Error> ChunkGet::describe_failure() const {
  const std::string key = format::format_chunk_key(planner_.layout().chunk.key);
  const ErrorCode code = planner_.classify_failure();
  if (code == ErrorCode::kCorrupt) return make_error(code, "chunk {} has too few intact fragments", key);
  if (code == ErrorCode::kNotFound) return make_error(code, "no store node has chunk {}", key);
  const std::optional<RequestId> request = planner_.find_unanswered_request();
  const Status status = request ? group_.get_status(*request) : Status();
  return make_error(code, "cannot read chunk {}: {}", key,
                    status ? "not every store node has been asked" : status.error().message);
}

Result<format::VerifiedBlocks> read_with_block_fallback(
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
