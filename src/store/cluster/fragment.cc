#include "store/cluster/fragment.h"

#include <algorithm>

#include "base/checksum.h"

namespace sparsefs::store {
namespace {

constexpr uint8_t kFragmentFormatVersion = 1;
constexpr uint32_t kChecksumSize = sizeof(uint32_t);

uint32_t divide_rounding_up(uint32_t dividend, uint32_t divisor) { return (dividend + divisor - 1) / divisor; }
uint32_t count_blocks_in(uint32_t size) { return divide_rounding_up(size, format::kBlockSize); }

std::unexpected<Error> make_corruption_error(const FragmentId& id, std::string_view reason) {
  return make_error(ErrorCode::kCorrupt, "fragment {} of chunk {}: {}", id.index,
                    format::format_chunk_key(id.layout.chunk.key), reason);
}

}  // namespace

uint32_t ChunkLayout::get_stride() const {
  return divide_rounding_up(count_blocks_in(chunk.length), scheme.data_fragments) * format::kBlockSize;
}

uint32_t ChunkLayout::count_data_fragments() const { return divide_rounding_up(chunk.length, get_stride()); }

uint32_t ChunkLayout::get_payload_size(uint32_t index) const {
  const uint32_t offset = index < count_data_fragments() ? index * get_stride() : 0;
  return std::min(get_stride(), chunk.length - offset);
}

uint32_t FragmentId::get_trailer_size() const {
  return count_blocks_in(layout.chunk.length) * sizeof(Hash) + count_blocks_in(get_payload_size()) * kChecksumSize +
         kEncodedFragmentIdSize + kChecksumSize;
}

std::array<uint8_t, kEncodedFragmentIdSize> pack_fragment_id(const FragmentId& id) {
  struct Fields {
    uint8_t version;
    ErasureScheme scheme;
    uint8_t index;
    uint32_t chunk_length;
    format::ChunkKey key;
  };
  static_assert(std::has_unique_object_representations_v<Fields>);
  return std::bit_cast<std::array<uint8_t, kEncodedFragmentIdSize>>(
      Fields{kFragmentFormatVersion, id.layout.scheme, id.index, id.layout.chunk.length, id.layout.chunk.key});
}

void encode_fragment_id(const FragmentId& id, format::ByteEncoder& encoder) {
  encoder.write_bytes(pack_fragment_id(id));
}

Result<FragmentId> decode_fragment_id(format::ByteDecoder& decoder) {
  const auto version = decoder.read_fixed<uint8_t>();
  if (version > kFragmentFormatVersion) {
    return make_error(ErrorCode::kUnsupported, "fragment format version {} is newer than version {}", version,
                      kFragmentFormatVersion);
  }
  FragmentId id;
  auto& [chunk, scheme] = id.layout;
  scheme.data_fragments = decoder.read_fixed<uint8_t>();
  scheme.parity_fragments = decoder.read_fixed<uint8_t>();
  id.index = decoder.read_fixed<uint8_t>();
  chunk.length = decoder.read_fixed<uint32_t>();
  chunk.key.upload_id = decoder.read_fixed<uint64_t>();
  chunk.key.id = decoder.read_hash();
  const bool is_valid = decoder.is_valid() && version == kFragmentFormatVersion && scheme.data_fragments >= 1 &&
                        scheme.data_fragments <= kMaxDataFragments && scheme.parity_fragments <= kMaxParityFragments &&
                        chunk.length >= 1 && chunk.length <= format::kMaxChunkSize &&
                        id.index < id.layout.count_fragments();
  if (!is_valid) return make_error(ErrorCode::kInvalidArgument, "malformed fragment ID");
  return id;
}

std::vector<uint32_t> compute_block_checksums(ByteSpan payload) {
  std::vector<uint32_t> checksums;
  for (size_t offset = 0; offset < payload.size(); offset += format::kBlockSize) {
    checksums.push_back(
        compute_crc32c(payload.subspan(offset, std::min<size_t>(format::kBlockSize, payload.size() - offset))));
  }
  return checksums;
}

Buffer build_trailer(const FragmentId& id, std::span<const Hash> block_hashes, std::span<const uint32_t> checksums) {
  format::ByteEncoder encoder;
  for (const Hash& hash : block_hashes) encoder.write_hash(hash);
  for (const uint32_t checksum : checksums) encoder.write_fixed(checksum);
  encode_fragment_id(id, encoder);
  encoder.write_fixed(compute_crc32c(encoder.get_bytes()));
  CHECK(encoder.get_bytes().size() == id.get_trailer_size());
  return Buffer::copy_from(encoder.get_bytes());
}

Result<FragmentId> read_record_id(ByteSpan record) {
  format::ByteDecoder decoder(record.last(std::min(record.size(), kEncodedFragmentIdSize + kChecksumSize)));
  return decode_fragment_id(decoder);
}

Result<FragmentRecord> split_record(const FragmentId& id, const Buffer& bytes) {
  if (bytes.size() < id.get_trailer_size()) return make_corruption_error(id, "truncated record");
  const size_t payload_size = bytes.size() - id.get_trailer_size();
  return FragmentRecord{bytes.slice(0, payload_size), bytes.slice(payload_size, id.get_trailer_size())};
}

Result<std::vector<Hash>> verify_record(const FragmentId& id, ByteRange range, const FragmentRecord& record,
                                        const std::function<bool(const std::vector<Hash>&)>& matches_hashes) {
  CHECK(range.offset % format::kBlockSize == 0 && range.end() <= id.get_payload_size());
  const ByteSpan trailer = record.trailer.span();
  if (trailer.size() != id.get_trailer_size() || record.payload.size() != range.length) {
    return make_corruption_error(id, "wrong record size");
  }
  format::ByteDecoder decoder(trailer);
  std::vector<Hash> block_hashes(count_blocks_in(id.layout.chunk.length));
  for (Hash& hash : block_hashes) hash = decoder.read_hash();
  std::vector<uint32_t> checksums(count_blocks_in(id.get_payload_size()));
  for (uint32_t& checksum : checksums) checksum = decoder.read_fixed<uint32_t>();
  if (decode_fragment_id(decoder) != id ||
      decoder.read_fixed<uint32_t>() != compute_crc32c(trailer.first(trailer.size() - kChecksumSize)) ||
      format::compute_chunk_id(id.layout.chunk.length, block_hashes) != id.layout.chunk.key.id) {
    return make_corruption_error(id, "trailer checksum mismatch");
  }
  if (matches_hashes && matches_hashes(block_hashes)) return block_hashes;
  const std::vector<uint32_t> actual = compute_block_checksums(record.payload.span());
  if (!std::equal(actual.begin(), actual.end(), checksums.begin() + range.offset / format::kBlockSize)) {
    return make_corruption_error(id, "payload checksum mismatch");
  }
  return block_hashes;
}

}  // namespace sparsefs::store
