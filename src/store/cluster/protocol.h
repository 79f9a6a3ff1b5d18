#pragma once

// The wire protocol of store nodes, as described in docs/store.md.

#include <chrono>

#include "net/http_message.h"
#include "store/cluster/fragment.h"
#include "store/cluster/node_status.h"
#include "store/store_maintenance.h"

namespace sparsefs::store {

enum class Operation {
  kPut,
  kGet,
  kLocate,
  kCheck,
  kDelete,
  kList,
  kSweep,
  kRepair,
  kStatus,
  kPing,
  kFaults,
  kDigest,
  kSupersede,
  kSummary,
  kListCells,
  kVerify,
  kFind,
  kProbe,
  kHeartbeat,
  kPlacement,
  kAnchorQuery,
  kAnchorUpdate
};

std::string get_operation_target(Operation operation);
std::optional<Operation> parse_operation_target(std::string_view target);

inline constexpr const char* kNodeHeader = "sparsefs-node";      // "CLUSTER_ID/NAME" of the intended node.
inline constexpr const char* kClientHeader = "sparsefs-client";  // The unit of fair queueing.
inline constexpr const char* kPriorityHeader = "sparsefs-priority";
inline constexpr const char* kTimeoutHeader = "sparsefs-timeout-ms";
inline constexpr const char* kReadSizeHeader = "sparsefs-read-size";  // Fragment bytes that the node will read.
// A put of repair has one of these two: it must stay below NodeStatus::get_unreserved_capacity(), or may use all space.
inline constexpr const char* kKeepReserveHeader = "sparsefs-keep-reserve";
inline constexpr const char* kUseReserveHeader = "sparsefs-use-reserve";
inline constexpr const char* kRebuildReserveHeader = "sparsefs-rebuild-reserve";  // Of a heartbeat, in bytes.
inline constexpr const char* kPlacementHeader = "sparsefs-placement-version";
inline constexpr const char* kQueueLengthHeader = "sparsefs-queue-length";
inline constexpr const char* kQueueTimeHeader = "sparsefs-queue-ms";  // How long a put waited for admission.
inline constexpr const char* kNearlyFullHeader = "sparsefs-nearly-full";
inline constexpr const char* kDownListHeader = "sparsefs-down-list";
inline constexpr int kOverloadedStatus = 429;

std::string format_node_identity(std::string_view cluster_id, std::string_view name);
// `identity` is a result of format_node_identity().
std::string_view parse_cluster_id(std::string_view identity);
// Returns 0 if the header is absent or malformed.
uint64_t get_integer_header(const net::HttpHeaders& headers, std::string_view name);
// Returns the single part of a received body.
Buffer get_received_body(const net::HttpBody& body);
net::HttpResponse make_error_response(const Error& error);
// Returns the body of a successful response, or the error that make_error_response encoded.
Result<Buffer> parse_response(const net::HttpResponse& response);

// The request of get, locate, check, delete and supersede. Locate uses only the chunk key.
struct FragmentRequest {
  FragmentId id;
  ByteRange range;                 // For get: whole blocks of the payload.
  uint64_t placement_version = 0;  // For check, delete and supersede.
  ErasureScheme replacement;       // For supersede: the scheme under which the chunk is complete.
  NodeIndex keeper = kNoNode;      // For delete: the node that has confirmed its own copy.
};
Buffer encode_fragment_request(const FragmentRequest& request);
Result<FragmentRequest> decode_fragment_request(const Buffer& body);

// An entry of the reply to locate and list.
struct StoredFragment {
  FragmentId id;
  bool is_damaged = false;
  Duration age{};  // Since it was written; Duration::max() if that was before the node started.
};
Buffer encode_fragment_list(std::span<const StoredFragment> fragments);
Result<std::vector<StoredFragment>> decode_fragment_list(const Buffer& body);

// The request of find. Its reply is a list of bytes: 1 for each chunk of which the node has a fragment, else 0.
inline constexpr size_t kMaxFindKeyCount = 4096;
Buffer encode_key_list(std::span<const format::ChunkKey> keys);
Result<std::vector<format::ChunkKey>> decode_key_list(const Buffer& body);

// The request of digest is a list of placement groups, and the reply has one integer for each.
template <std::integral Integer>
Buffer encode_integer_list(std::span<const Integer> values) {
  format::ByteEncoder encoder;
  for (const Integer value : values) encoder.write_fixed(value);
  return Buffer::copy_from(encoder.get_bytes());
}

template <std::integral Integer>
Result<std::vector<Integer>> decode_integer_list(const Buffer& body) {
  if (body.size() % sizeof(Integer) != 0 || body.size() / sizeof(Integer) > kGroupCount) {
    return make_error(ErrorCode::kInvalidArgument, "{} bytes are not a list of at most {} integers", body.size(),
                      kGroupCount);
  }
  format::ByteDecoder decoder(body.span());
  std::vector<Integer> values(body.size() / sizeof(Integer));
  for (Integer& value : values) value = decoder.read_fixed<Integer>();
  return values;
}

template <std::integral Integer>
Result<std::vector<Integer>> decode_integer_reply(const Buffer& body, size_t expected_count) {
  if (body.size() == expected_count * sizeof(Integer)) return decode_integer_list<Integer>(body);
  return make_error(ErrorCode::kCorrupt, "expected {} integers, got {} bytes", expected_count, body.size());
}

// The spare fragments of a chunk are its intact ones beyond those that a read needs.
inline constexpr int kAnySpareCount = 255;

struct RepairRequest {
  GroupRange groups;
  uint64_t placement_version = 0;
  std::vector<NodeIndex> dead_nodes;
  std::vector<NodeIndex> absent_nodes;  // Unreachable for less than options.dead_node_timeout.
  std::vector<NodeIndex> full_nodes;
  RepairOptions options;
  bool is_rebuild_only = false;  // Leaves the chunks alone whose fragments are only misplaced or surplus.
  ErasureScheme scheme;          // The configured one.
  // Any other value limits the work to rebuilding the chunks with at most this many spare fragments.
  int max_spare_count = kAnySpareCount;
  bool has_summaries = false;  // Whether all nodes serve summaries. If so, only `suspect_groups` are examined.
  std::vector<uint16_t> suspect_groups;
  std::vector<uint64_t> sweep_cutoffs;    // As in SummaryRequest.
  std::vector<NodeIndex> reserved_nodes;  // Those that have no unreserved capacity left.
  bool keeps_reserve = false;             // More nodes are missing than the rebuild reserve can replace.
  uint64_t idle_bytes_per_second = 0;     // If higher, replaces the rate of `options` on a node without clients.
};

// Sweep and repair return after a few seconds; the caller continues at `next_group`.
struct RepairReply {
  uint32_t next_group = 0;
  RepairResult result;
  bool found_no_work = false;  // Another request would do nothing either, until a fragment or a node changes.
  int next_spare_count = kAnySpareCount;  // The least among the degraded chunks that `max_spare_count` excluded.
};
struct SweepReply {
  uint32_t next_group = 0;
  uint64_t deleted_fragment_count = 0;
  uint64_t deleted_bytes = 0;
};

// Defined for GroupRange, RepairRequest, RepairReply, SweepReply, SummaryRequest, CellListRequest, NodeStatus,
// NodeFaults and HeartbeatReply.
template <typename Message>
Buffer encode_json_message(const Message& message);
template <typename Message>
Result<Message> decode_json_message(const Buffer& body);

}  // namespace sparsefs::store
