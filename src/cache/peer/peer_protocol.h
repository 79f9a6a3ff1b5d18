#pragma once

#include <string>

#include "cache/block_source.h"

// Release 0.4.0 serves none of these targets, and this release none of its targets.
namespace sparsefs::cache {

// POST with a LookupRequest. The body of a 200 response is a LookupResponse.
inline constexpr std::string_view kLookupTarget = "/v3/lookup";
// POST with a BlockRequest. The body of a 200 response is whole blocks from the start of the range, then a
// BlockTrailer.
inline constexpr std::string_view kBlocksTarget = "/v3/blocks";
// GET.
inline constexpr std::string_view kHealthTarget = "/v3/health";

inline constexpr int kStatusPending = 202;  // The peer is fetching the first block; ask again.
inline constexpr int kStatusAbsent = 404;
inline constexpr int kStatusBusy = 503;  // The peer's uplink carries its own puts, or is too slow.

inline constexpr size_t kMaxPeerAddressLength = 300;
inline constexpr int kMaxLookupCount = 6;  // For one fetch, before it turns to the store.
inline constexpr Duration kMaxPollTime = std::chrono::seconds(1);
inline constexpr std::chrono::microseconds kMaxAge = std::chrono::seconds(4);
// The upload share of a host is the percentage of chunks that it serves. It is 0 while the host has puts.
inline constexpr uint8_t kFullShare = 100;

enum class SourceFailure : uint8_t { kAbsent, kBusy, kUnreachable };

struct LookupRequest {
  std::string requester;  // Its peer address.
  format::ChunkRef chunk;
  ByteRange range;  // Block-aligned and not empty.
  Ticket ticket = kUnassignedTicket;
  uint8_t upload_share = kFullShare;
  // A requester that will not serve the chunk waits until it has this many holders, which then share its load.
  uint32_t min_holder_count = 0;
  std::string failed_source;  // A source from the previous response that did not deliver.
  SourceFailure failure = SourceFailure::kAbsent;

  bool operator==(const LookupRequest&) const = default;
};

struct SourcePart {
  std::string source;  // A peer address, or empty for the store.
  uint32_t length = 0;
  bool is_last_resort = false;  // The chunk is outside the source's upload share, but the store has sent enough copies.

  bool operator==(const SourcePart&) const = default;
};

struct LookupResponse {
  Ticket ticket = kStoreTicket;
  // They cover the range in order. Empty if the lookup was deferred; `ticket` is then the number of holders.
  std::vector<SourcePart> parts;
  // Since the first lookup of these blocks, up to kMaxAge. It lets all hosts fetch chunks in the same order.
  std::chrono::microseconds age{0};

  bool has_peer() const;
  bool operator==(const LookupResponse&) const = default;
};

struct BlockRequest {
  format::ChunkRef chunk;
  ByteRange range;          // All that the requester still needs from this peer. Block-aligned and not empty.
  uint32_t max_length = 0;  // Of the blocks in the response; a multiple of the block size, or 0.
  Ticket ticket = kUnassignedTicket;
  Duration poll_time{0};  // How long the peer may wait for the first block.
  bool needs_hashes = false;
  bool is_last_resort = false;
  uint64_t missed_rate = 0;  // If positive, this peer has been far slower than the requester's rate, in bytes a second.
  uint32_t min_fetch_count = 0;  // See DownloadWindow::Fetch.

  bool operator==(const BlockRequest&) const = default;
};

struct BlockTrailer {
  std::vector<Hash> block_hashes;  // Of the whole chunk, if they were requested.
  uint32_t available_length = 0;   // How much more of the range the peer has already.
  uint64_t receive_rate = 0;       // The peer's highest, in bytes a second, or 0 while it has no fetch.

  bool operator==(const BlockTrailer&) const = default;
};

struct BlockResponse {
  Buffer data;
  BlockTrailer trailer;
};

Buffer encode_lookup_request(const LookupRequest& request);
Result<LookupRequest> decode_lookup_request(ByteSpan bytes);
Buffer encode_lookup_response(const LookupResponse& response);
Result<LookupResponse> decode_lookup_response(ByteSpan bytes, const LookupRequest& request);
Buffer encode_block_request(const BlockRequest& request);
Result<BlockRequest> decode_block_request(ByteSpan bytes);
Buffer encode_block_trailer(const BlockTrailer& trailer);
// Does not verify the blocks.
Result<BlockResponse> decode_block_response(const Buffer& body, const BlockRequest& request);

// A hash of a peer address and a seed that is the same on every host.
uint64_t compute_peer_hash(std::string_view address, uint64_t seed);
// Whether the host at `address` serves `chunk` while it has `upload_share`.
bool is_in_upload_share(std::string_view address, const format::ChunkRef& chunk, uint8_t upload_share);

}  // namespace sparsefs::cache
