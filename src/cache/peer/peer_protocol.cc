#include "cache/peer/peer_protocol.h"

#include <xxhash.h>

#include <algorithm>

#include "cache/coverage_map.h"
#include "format/byte_codec.h"

namespace sparsefs::cache {
namespace {

constexpr size_t kFixedTrailerSize = sizeof(uint32_t) + sizeof(uint64_t);

void write_blocks(format::ByteEncoder& encoder, const format::ChunkRef& chunk, ByteRange range) {
  encoder.write_varint(chunk.key.upload_id);
  encoder.write_hash(chunk.key.id);
  encoder.write_varint(chunk.length);
  encoder.write_varint(range.offset);
  encoder.write_varint(range.length);
}

// Returns false unless the range is whole blocks of the chunk.
bool read_blocks(format::ByteDecoder& decoder, format::ChunkRef& chunk, ByteRange& range) {
  chunk.key.upload_id = decoder.read_varint();
  chunk.key.id = decoder.read_hash();
  chunk.length = decoder.read_varint(format::kMaxChunkSize);
  range.offset = decoder.read_varint(chunk.length);
  range.length = decoder.read_varint(chunk.length - range.offset);
  return range.length > 0 && format::align_to_blocks(range, chunk.length) == range;
}

bool is_at_end(const format::ByteDecoder& decoder) { return decoder.is_valid() && decoder.get_remaining_size() == 0; }

}  // namespace

bool LookupResponse::has_peer() const {
  return std::ranges::any_of(parts, [](const SourcePart& part) { return !part.source.empty(); });
}

Buffer encode_lookup_request(const LookupRequest& request) {
  format::ByteEncoder encoder;
  encoder.write_string(request.requester);
  write_blocks(encoder, request.chunk, request.range);
  encoder.write_varint(request.ticket);
  encoder.write_varint(request.upload_share);
  encoder.write_varint(request.min_holder_count);
  encoder.write_string(request.failed_source);
  encoder.write_varint(std::to_underlying(request.failure));
  return Buffer::copy_from(encoder.get_bytes());
}

Result<LookupRequest> decode_lookup_request(ByteSpan bytes) {
  format::ByteDecoder decoder(bytes);
  LookupRequest request{decoder.read_string()};
  const bool has_blocks = read_blocks(decoder, request.chunk, request.range);
  request.ticket = decoder.read_varint();
  request.upload_share = decoder.read_varint(kFullShare);
  request.min_holder_count = decoder.read_varint(UINT32_MAX);
  request.failed_source = decoder.read_string();
  request.failure = static_cast<SourceFailure>(decoder.read_varint(std::to_underlying(SourceFailure::kUnreachable)));
  if (!is_at_end(decoder) || !has_blocks || request.requester.empty() ||
      request.requester.size() > kMaxPeerAddressLength) {
    return make_error(ErrorCode::kInvalidArgument, "malformed lookup request of {} bytes", bytes.size());
  }
  return request;
}

Buffer encode_lookup_response(const LookupResponse& response) {
  format::ByteEncoder encoder;
  encoder.write_varint(response.ticket);
  encoder.write_varint(response.age.count());
  encoder.write_varint(response.parts.size());
  for (const SourcePart& part : response.parts) {
    encoder.write_string(part.source);
    encoder.write_varint(part.length);
    encoder.write_varint(part.is_last_resort);
  }
  return Buffer::copy_from(encoder.get_bytes());
}

Result<LookupResponse> decode_lookup_response(ByteSpan bytes, const LookupRequest& request) {
  format::ByteDecoder decoder(bytes);
  LookupResponse response{decoder.read_varint(kUnassignedTicket - 1)};
  response.age = std::chrono::microseconds(decoder.read_varint(kMaxAge.count()));
  response.parts.resize(decoder.read_varint(format::count_blocks(request.range.length)));
  uint64_t position = request.range.offset;
  bool are_parts_valid = true;
  for (SourcePart& part : response.parts) {
    part.source = decoder.read_string();
    part.length = decoder.read_varint(request.range.end() - position);
    part.is_last_resort = decoder.read_varint(1) != 0;
    are_parts_valid &=
        part.length > 0 && position % format::kBlockSize == 0 && part.source.size() <= kMaxPeerAddressLength;
    position += part.length;
  }
  const bool is_complete = response.parts.empty() ? request.min_holder_count > 0 : position == request.range.end();
  if (!is_at_end(decoder) || !are_parts_valid || !is_complete) {
    return make_error(ErrorCode::kCorrupt, "malformed lookup response of {} bytes", bytes.size());
  }
  return response;
}

Buffer encode_block_request(const BlockRequest& request) {
  format::ByteEncoder encoder;
  write_blocks(encoder, request.chunk, request.range);
  encoder.write_varint(request.max_length);
  encoder.write_varint(request.ticket);
  encoder.write_varint(request.poll_time.count());
  encoder.write_varint(request.needs_hashes);
  encoder.write_varint(request.is_last_resort);
  encoder.write_varint(request.missed_rate);
  encoder.write_varint(request.min_fetch_count);
  return Buffer::copy_from(encoder.get_bytes());
}

Result<BlockRequest> decode_block_request(ByteSpan bytes) {
  format::ByteDecoder decoder(bytes);
  BlockRequest request;
  const bool has_blocks = read_blocks(decoder, request.chunk, request.range);
  request.max_length = decoder.read_varint(format::kMaxChunkSize);
  request.ticket = decoder.read_varint();
  request.poll_time = Duration(decoder.read_varint(kMaxPollTime.count()));
  request.needs_hashes = decoder.read_varint(1) != 0;
  request.is_last_resort = decoder.read_varint(1) != 0;
  request.missed_rate = decoder.read_varint();
  request.min_fetch_count = decoder.read_varint(UINT32_MAX);
  if (!is_at_end(decoder) || !has_blocks || request.max_length % format::kBlockSize != 0) {
    return make_error(ErrorCode::kInvalidArgument, "malformed block request of {} bytes", bytes.size());
  }
  return request;
}

Buffer encode_block_trailer(const BlockTrailer& trailer) {
  format::ByteEncoder encoder;
  for (const Hash& hash : trailer.block_hashes) encoder.write_hash(hash);
  encoder.write_fixed(trailer.available_length);
  encoder.write_fixed(trailer.receive_rate);
  return Buffer::copy_from(encoder.get_bytes());
}

Result<BlockResponse> decode_block_response(const Buffer& body, const BlockRequest& request) {
  BlockTrailer trailer;
  trailer.block_hashes.resize(request.needs_hashes ? format::count_blocks(request.chunk.length) : 0);
  const size_t trailer_size = trailer.block_hashes.size() * sizeof(Hash) + kFixedTrailerSize;
  const size_t length = body.size() - std::min(body.size(), trailer_size);
  format::ByteDecoder decoder(body.span().subspan(length));
  for (Hash& hash : trailer.block_hashes) hash = decoder.read_hash();
  trailer.available_length = decoder.read_fixed<uint32_t>();
  trailer.receive_rate = decoder.read_fixed<uint64_t>();
  const bool is_progress = length > 0 || (request.max_length == 0 && trailer.available_length > 0);
  if (!is_at_end(decoder) || !is_progress || length > request.max_length ||
      length + trailer.available_length > request.range.length) {
    return make_error(ErrorCode::kCorrupt, "a response of {} bytes does not fit a request for {}", body.size(),
                      std::min<uint64_t>(request.max_length, request.range.length));
  }
  return BlockResponse{body.slice(0, length), std::move(trailer)};
}

uint64_t compute_peer_hash(std::string_view address, uint64_t seed) {
  return XXH3_64bits_withSeed(address.data(), address.size(), seed);
}

bool is_in_upload_share(std::string_view address, const format::ChunkRef& chunk, uint8_t upload_share) {
  return upload_share == kFullShare || compute_peer_hash(address, ChunkRefHasher{}(chunk)) % kFullShare < upload_share;
}

}  // namespace sparsefs::cache
