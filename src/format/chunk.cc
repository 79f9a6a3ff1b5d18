#include "format/chunk.h"

#include <algorithm>

#include "format/byte_codec.h"

namespace sparsefs::format {
namespace {

// Separates chunk IDs from every other hash, and versions their definition.
constexpr std::string_view kChunkIdDomain = "sparsefs chunk 1";

Hash hash_block(ByteSpan data, size_t block_index) {
  const size_t offset = block_index * kBlockSize;
  return compute_block_hash(data.subspan(offset, std::min<size_t>(kBlockSize, data.size() - offset)));
}

}  // namespace

Hash compute_block_hash(ByteSpan block) { return compute_hash({block}); }

std::vector<Hash> compute_block_hashes(ByteSpan data) {
  std::vector<Hash> hashes(count_blocks(data.size()));
  for (size_t index = 0; index < hashes.size(); ++index) hashes[index] = hash_block(data, index);
  return hashes;
}

Hash compute_chunk_id(uint32_t length, std::span<const Hash> block_hashes) {
  ByteEncoder encoded_length;
  encoded_length.write_fixed(length);
  const ByteSpan table{reinterpret_cast<const uint8_t*>(block_hashes.data()), block_hashes.size_bytes()};
  return compute_hash({as_byte_span(kChunkIdDomain), encoded_length.get_bytes(), table});
}

ByteRange align_to_blocks(ByteRange range, uint32_t chunk_length) {
  const uint64_t offset = std::min<uint64_t>(range.offset, chunk_length);
  const uint64_t length = std::min(range.length, chunk_length - offset);
  const uint64_t begin = offset / kBlockSize * kBlockSize;
  const uint64_t end = std::min<uint64_t>(count_blocks(offset + length) * kBlockSize, chunk_length);
  return {begin, end - begin};
}

std::string format_chunk_key(const ChunkKey& key) {
  return std::format("{}-{}", encode_hex(key.id.bytes), key.upload_id);
}

VerifiedBlocks VerifiedBlocks::create_chunk(Buffer data) {
  CHECK(!data.empty() && data.size() <= kMaxChunkSize);
  auto block_hashes = compute_block_hashes(data.span());
  const Hash chunk_id = compute_chunk_id(data.size(), block_hashes);
  return {chunk_id, std::move(block_hashes), 0, std::move(data)};
}

Result<VerifiedBlocks> VerifiedBlocks::verify(const ChunkRef& chunk, std::vector<Hash> block_hashes, uint32_t offset,
                                              Buffer data) {
  if (block_hashes.size() != count_blocks(chunk.length) ||
      compute_chunk_id(chunk.length, block_hashes) != chunk.key.id) {
    return make_error(ErrorCode::kCorrupt, "chunk {}: the block hashes do not match the chunk ID",
                      format_chunk_key(chunk.key));
  }
  const uint64_t end = offset + data.size();
  if (offset % kBlockSize != 0 || end > chunk.length || (end % kBlockSize != 0 && end != chunk.length)) {
    return make_error(ErrorCode::kCorrupt, "chunk {}: bytes {} to {} are not whole blocks of its {} bytes",
                      format_chunk_key(chunk.key), offset, end, chunk.length);
  }
  const size_t first_block = offset / kBlockSize;
  for (size_t index = 0; index < count_blocks(data.size()); ++index) {
    if (hash_block(data.span(), index) != block_hashes[first_block + index]) {
      return make_error(ErrorCode::kCorrupt, "chunk {}: block {} does not match its hash", format_chunk_key(chunk.key),
                        first_block + index);
    }
  }
  return VerifiedBlocks(chunk.key.id, std::move(block_hashes), offset, std::move(data));
}

}  // namespace sparsefs::format
