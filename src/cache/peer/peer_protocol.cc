#include "cache/peer/peer_protocol.h"

#include <xxhash.h>

#include "format/byte_codec.h"

namespace sparsefs::cache {
namespace {

void write_address(format::ByteEncoder& encoder, std::string_view address) {
  encoder.write_varint(address.size());
  encoder.write_bytes(as_byte_span(address));
}

std::string read_address(format::ByteDecoder& decoder) {
  std::string address(decoder.read_varint(kMaxPeerAddressLength), '\0');
  for (char& character : address) character = static_cast<char>(decoder.read_fixed<uint8_t>());
  return address;
}

}  // namespace

Buffer encode_peer_request(const PeerRequest& request) {
  format::ByteEncoder encoder;
  write_address(encoder, request.requester);
  encoder.write_varint(request.chunk.key.upload_id);
  encoder.write_hash(request.chunk.key.id);
  encoder.write_varint(request.chunk.length);
  encoder.write_varint(request.range.offset);
  encoder.write_varint(request.range.length);
  encoder.write_varint(request.ticket);
  write_address(encoder, request.failed_source);
  encoder.write_varint(request.upload_backlog);
  return Buffer::copy_from(encoder.get_bytes());
}

Result<PeerRequest> decode_peer_request(ByteSpan bytes) {
  format::ByteDecoder decoder(bytes);
  PeerRequest request;
  request.requester = read_address(decoder);
  request.chunk.key.upload_id = decoder.read_varint();
  request.chunk.key.id = decoder.read_hash();
  request.chunk.length = decoder.read_varint(format::kMaxChunkSize);
  request.range.offset = decoder.read_varint(request.chunk.length);
  request.range.length = decoder.read_varint(request.chunk.length - request.range.offset);
  request.ticket = decoder.read_varint();
  request.failed_source = read_address(decoder);
  request.upload_backlog = decoder.read_varint(UINT32_MAX);
  if (!decoder.is_valid() || decoder.get_remaining_size() != 0 || request.requester.empty() ||
      request.range.length == 0 || format::align_to_blocks(request.range, request.chunk.length) != request.range) {
    return make_error(ErrorCode::kInvalidArgument, "malformed peer request of {} bytes", bytes.size());
  }
  return request;
}

Buffer encode_lookup_response(const LookupResponse& response) {
  format::ByteEncoder encoder;
  encoder.write_varint(response.ticket);
  write_address(encoder, response.source);
  if (response.prefix_length != 0) encoder.write_varint(response.prefix_length / format::kBlockSize);
  return Buffer::copy_from(encoder.get_bytes());
}

Result<LookupResponse> decode_lookup_response(ByteSpan bytes) {
  format::ByteDecoder decoder(bytes);
  LookupResponse response;
  response.ticket = decoder.read_varint(kUnassignedTicket - 1);
  response.source = read_address(decoder);
  if (decoder.get_remaining_size() != 0) {
    response.prefix_length = decoder.read_varint(format::kMaxChunkSize / format::kBlockSize) * format::kBlockSize;
  }
  if (!decoder.is_valid() || decoder.get_remaining_size() != 0) {
    return make_error(ErrorCode::kCorrupt, "malformed lookup response of {} bytes", bytes.size());
  }
  return response;
}

uint64_t compute_peer_hash(std::string_view address, uint64_t seed) {
  return XXH3_64bits_withSeed(address.data(), address.size(), seed);
}

}  // namespace sparsefs::cache
