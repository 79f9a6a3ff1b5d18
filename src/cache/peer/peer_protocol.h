#pragma once

#include <string>

#include "cache/block_source.h"

namespace sparsefs::cache {

// POST with a PeerRequest. The body of a 200 response is a LookupResponse.
inline constexpr std::string_view kLookupTarget = "/v1/lookup";
// The same with LookupMode::kPrefix. Release 0.2.0 neither sends nor serves it.
inline constexpr std::string_view kPrefixLookupTarget = "/v2/lookup";
// POST with a PeerRequest. The body of a 200 response is the bytes of the range, then the chunk's block hashes.
inline constexpr std::string_view kBlocksTarget = "/v1/blocks";
// GET.
inline constexpr std::string_view kHealthTarget = "/v1/health";

inline constexpr int kStatusPending = 202;  // The peer is fetching the blocks; ask again.
inline constexpr int kStatusAbsent = 404;
inline constexpr int kStatusBusy = 503;

inline constexpr size_t kMaxPeerAddressLength = 300;

struct PeerRequest {
  std::string requester;  // Its peer address.
  format::ChunkRef chunk;
  ByteRange range;  // Block-aligned and not empty.
  Ticket ticket = kUnassignedTicket;
  std::string failed_source;    // In a lookup: the source from the previous response, if it did not deliver.
  uint32_t upload_backlog = 0;  // In a lookup: the uploads that the requester is sending or has queued.

  bool operator==(const PeerRequest&) const = default;
};

// With kPrefix, the response may apply to only the start of a range that no single host holds.
enum class LookupMode { kWholeRange, kPrefix };

struct LookupResponse {
  Ticket ticket = kStoreTicket;
  std::string source;          // A peer address, or empty for the store.
  uint32_t prefix_length = 0;  // The bytes to get from `source`, in whole blocks; 0 is the whole range.

  bool operator==(const LookupResponse&) const = default;
};

Buffer encode_peer_request(const PeerRequest& request);
Result<PeerRequest> decode_peer_request(ByteSpan bytes);
Buffer encode_lookup_response(const LookupResponse& response);
Result<LookupResponse> decode_lookup_response(ByteSpan bytes);

// A hash of a peer address and a seed that is the same on every host.
uint64_t compute_peer_hash(std::string_view address, uint64_t seed);

}  // namespace sparsefs::cache
