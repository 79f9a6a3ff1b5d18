#include "store/cluster/protocol.h"

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>

#include "base/json.h"
#include "store/cluster/group_summary.h"
#include "store/cluster/node_faults.h"
#include "store/policy/down_list.h"

template <>
struct nlohmann::adl_serializer<sparsefs::Duration> {
  static void to_json(json& output, sparsefs::Duration value) { output = value.count(); }
  static void from_json(const json& input, sparsefs::Duration& value) {
    value = sparsefs::Duration(input.get<int64_t>());
  }
};

namespace sparsefs::store {
namespace {

constexpr std::string_view kTargetPrefix = "/v1/";
constexpr std::array<std::string_view, 22> kOperationNames = {
    "put",    "get",   "locate",    "check",     "delete",       "list",         "sweep",      "repair",
    "status", "ping",  "faults",    "digest",    "supersede",    "summary",      "list-cells", "verify",
    "find",   "probe", "heartbeat", "placement", "anchor-query", "anchor-update"};
constexpr size_t kMaxErrorMessageSize = 1024;

constexpr std::array<std::pair<ErrorCode, int>, 10> kErrorStatuses = {{{ErrorCode::kInvalidArgument, 400},
                                                                       {ErrorCode::kPermissionDenied, 403},
                                                                       {ErrorCode::kNotFound, 404},
                                                                       {ErrorCode::kConflict, 409},
                                                                       {ErrorCode::kCorrupt, 410},
                                                                       {ErrorCode::kReadOnly, 423},
                                                                       {ErrorCode::kIo, 500},
                                                                       {ErrorCode::kUnsupported, 501},
                                                                       {ErrorCode::kUnavailable, 503},
                                                                       {ErrorCode::kNoSpace, 507}}};

}  // namespace

// A missing key keeps its default and an unknown one is ignored, so that adjacent versions interoperate.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(GroupRange, begin, end)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ErasureScheme, data_fragments, parity_fragments)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RepairOptions, bytes_per_second, dead_node_timeout, min_chunk_age)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RepairRequest, groups, placement_version, dead_nodes, absent_nodes,
                                                full_nodes, options, is_rebuild_only, scheme, max_spare_count,
                                                has_summaries, suspect_groups, sweep_cutoffs, reserved_nodes,
                                                keeps_reserve, idle_bytes_per_second)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SummaryRequest, groups, is_by_cell, sweep_cutoffs, placement_version,
                                                scheme, unwritable_nodes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(GroupCells, group, cell_mask)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(CellListRequest, cells, sweep_cutoff)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RepairResult, scanned_chunk_count, rebuilt_fragment_count,
                                                moved_fragment_count, written_bytes, degraded_chunk_count,
                                                incomplete_chunk_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RepairReply, next_group, result, found_no_work, next_spare_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SweepReply, next_group, deleted_fragment_count, deleted_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NodeStatus, placement_version, capacity_bytes, used_bytes,
                                                available_bytes, fragment_count, damaged_fragment_count,
                                                active_request_count, queued_request_count, accepts_puts,
                                                injected_fault_counts, change_token, disk_error, is_disk_hung,
                                                continuity_token, has_chunks_without_parity, has_summaries,
                                                sweep_sequences, rebuild_reserve_bytes, scrub_age_seconds,
                                                is_scrub_overdue)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NodeFaults, latency_ms, bandwidth_mibps, error_rate, corrupt_rate,
                                                drop_reply_rate, stall_puts, stall_gets, discard)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HeartbeatReply, median_latency_ms, bytes_per_second, has_disk_error,
                                                capacity_bytes, free_bytes, rebuilt_bytes)

template <typename Message>
Buffer encode_json_message(const Message& message) {
  return Buffer::copy_from(as_byte_span(nlohmann::json(message).dump()));
}

template <typename Message>
Result<Message> decode_json_message(const Buffer& body) {
  try {
    const std::string_view text = as_string_view(body.span());
    constexpr bool kHasFloats = std::is_same_v<Message, NodeFaults>;
    const nlohmann::json document = kHasFloats ? nlohmann::json::parse(text) : parse_integer_json(text);
    return document.get<Message>();
  } catch (const nlohmann::json::exception& exception) {
    return make_error(ErrorCode::kInvalidArgument, "malformed JSON message: {}", exception.what());
  }
}

// NOLINTBEGIN(bugprone-macro-parentheses): the argument is a type.
#define INSTANTIATE_JSON_MESSAGE(Message)              \
  template Buffer encode_json_message(const Message&); \
  template Result<Message> decode_json_message(const Buffer&);
// NOLINTEND(bugprone-macro-parentheses)
INSTANTIATE_JSON_MESSAGE(GroupRange)
INSTANTIATE_JSON_MESSAGE(RepairRequest)
INSTANTIATE_JSON_MESSAGE(RepairReply)
INSTANTIATE_JSON_MESSAGE(SweepReply)
INSTANTIATE_JSON_MESSAGE(SummaryRequest)
INSTANTIATE_JSON_MESSAGE(CellListRequest)
INSTANTIATE_JSON_MESSAGE(NodeStatus)
INSTANTIATE_JSON_MESSAGE(NodeFaults)
INSTANTIATE_JSON_MESSAGE(HeartbeatReply)

std::string get_operation_target(Operation operation) {
  return std::format("{}{}", kTargetPrefix, kOperationNames.at(std::to_underlying(operation)));
}

std::optional<Operation> parse_operation_target(std::string_view target) {
  if (!target.starts_with(kTargetPrefix)) return std::nullopt;
  const auto name = std::ranges::find(kOperationNames, target.substr(kTargetPrefix.size()));
  if (name == kOperationNames.end()) return std::nullopt;
  return static_cast<Operation>(name - kOperationNames.begin());
}

std::string format_node_identity(std::string_view cluster_id, std::string_view name) {
  return std::format("{}/{}", cluster_id, name);
}

std::string_view parse_cluster_id(std::string_view identity) { return identity.substr(0, identity.find('/')); }

uint64_t get_integer_header(const net::HttpHeaders& headers, std::string_view name) {
  uint64_t value = 0;
  if (const auto header = headers.find(name); header != headers.end()) {
    std::from_chars(header->second.data(), header->second.data() + header->second.size(), value);
  }
  return value;
}

Buffer get_received_body(const net::HttpBody& body) { return body.empty() ? Buffer() : body.front(); }

net::HttpResponse make_error_response(const Error& error) {
  const auto entry = std::ranges::find(kErrorStatuses, error.code, &std::pair<ErrorCode, int>::first);
  return {entry == kErrorStatuses.end() ? 503 : entry->second, {}, {Buffer::copy_from(as_byte_span(error.message))}};
}

Result<Buffer> parse_response(const net::HttpResponse& response) {
  Buffer body = get_received_body(response.body);
  if (response.status == 200) return body;
  const auto entry = std::ranges::find(kErrorStatuses, response.status, &std::pair<ErrorCode, int>::second);
  return make_error(entry == kErrorStatuses.end() ? ErrorCode::kUnavailable : entry->first, "{}",
                    as_string_view(body.span()).substr(0, kMaxErrorMessageSize));
}

Buffer encode_fragment_request(const FragmentRequest& request) {
  format::ByteEncoder encoder;
  encode_fragment_id(request.id, encoder);
  encoder.write_varint(request.range.offset);
  encoder.write_varint(request.range.length);
  encoder.write_varint(request.placement_version);
  encoder.write_fixed(request.replacement.data_fragments);
  encoder.write_fixed(request.replacement.parity_fragments);
  if (request.keeper != kNoNode) encoder.write_fixed(request.keeper);
  return Buffer::copy_from(encoder.get_bytes());
}

Result<FragmentRequest> decode_fragment_request(const Buffer& body) {
  format::ByteDecoder decoder(body.span());
  FragmentRequest request{TRY(decode_fragment_id(decoder))};
  const uint32_t payload_size = request.id.get_payload_size();
  ByteRange& range = request.range;
  range.offset = decoder.read_varint(payload_size);
  range.length = decoder.read_varint(payload_size - range.offset);
  request.placement_version = decoder.read_varint();
  if (decoder.get_remaining_size() > 0)
    request.replacement = {decoder.read_fixed<uint8_t>(), decoder.read_fixed<uint8_t>()};
  if (decoder.get_remaining_size() > 0) request.keeper = decoder.read_fixed<NodeIndex>();
  if (!decoder.is_valid() || range.offset % format::kBlockSize != 0 ||
      (range.end() % format::kBlockSize != 0 && range.end() != payload_size)) {
    return make_error(ErrorCode::kInvalidArgument, "the range must be whole blocks of the {}-byte payload",
                      payload_size);
  }
  return request;
}

Buffer encode_key_list(std::span<const format::ChunkKey> keys) {
  format::ByteEncoder encoder;
  for (const format::ChunkKey& key : keys) {
    encoder.write_fixed(key.upload_id);
    encoder.write_hash(key.id);
  }
  return Buffer::copy_from(encoder.get_bytes());
}

Result<std::vector<format::ChunkKey>> decode_key_list(const Buffer& body) {
  constexpr size_t kKeySize = sizeof(format::UploadId) + sizeof(Hash);
  if (body.size() % kKeySize != 0 || body.size() / kKeySize > kMaxFindKeyCount) {
    return make_error(ErrorCode::kInvalidArgument, "{} bytes are not a list of at most {} chunk keys", body.size(),
                      kMaxFindKeyCount);
  }
  format::ByteDecoder decoder(body.span());
  std::vector<format::ChunkKey> keys(body.size() / kKeySize);
  for (format::ChunkKey& key : keys) key = {decoder.read_fixed<format::UploadId>(), decoder.read_hash()};
  return keys;
}

Buffer encode_fragment_list(std::span<const StoredFragment> fragments) {
  format::ByteEncoder encoder;
  for (const StoredFragment& fragment : fragments) {
    encode_fragment_id(fragment.id, encoder);
    encoder.write_fixed<uint8_t>(fragment.is_damaged);
    encoder.write_varint(fragment.age.count());
  }
  return Buffer::copy_from(encoder.get_bytes());
}

Result<std::vector<StoredFragment>> decode_fragment_list(const Buffer& body) {
  std::vector<StoredFragment> fragments;
  for (format::ByteDecoder decoder(body.span()); decoder.get_remaining_size() > 0;) {
    const FragmentId id = TRY(decode_fragment_id(decoder));
    fragments.push_back({id, decoder.read_fixed<uint8_t>() != 0, Duration(decoder.read_varint(INT64_MAX))});
    if (!decoder.is_valid()) return make_error(ErrorCode::kInvalidArgument, "truncated fragment list");
  }
  return fragments;
}

}  // namespace sparsefs::store
