#include "store/s3/s3_object.h"

#include <algorithm>
#include <bit>
#include <charconv>

#include "format/byte_codec.h"

namespace sparsefs::store {
namespace {

constexpr auto kMagic =
    std::bit_cast<uint32_t>(std::array{kObjectMagic[0], kObjectMagic[1], kObjectMagic[2], kObjectMagic[3]});
constexpr size_t kHashDigitCount = 2 * sizeof(Hash);

class ObjectLayout {
 public:
  explicit ObjectLayout(uint32_t chunk_length) : chunk_length_(chunk_length) {}

  size_t count_blocks() const { return (chunk_length_ + format::kBlockSize - 1) / format::kBlockSize; }
  size_t get_table_size() const { return 2 * sizeof(uint32_t) + count_blocks() * sizeof(Hash); }

  ByteRange get_block_range(uint64_t block_index) const {
    return {block_index * format::kBlockSize + (block_index + 1) / 2 * get_table_size(),
            std::min<uint64_t>(format::kBlockSize, chunk_length_ - block_index * format::kBlockSize)};
  }

  // Returns the table that is adjacent to the block.
  ByteRange get_table_range(uint64_t block_index) const {
    return {get_block_range(block_index - block_index % 2).end(), get_table_size()};
  }

 private:
  const uint64_t chunk_length_;
};

}  // namespace

std::string format_object_key(const format::ChunkKey& key) {
  const std::string digits = encode_hex(key.id.bytes);
  return std::format("{}{}/{}-{}", kChunkKeyPrefix, digits.substr(0, 2), digits.substr(2), key.upload_id);
}

std::optional<format::ChunkKey> parse_object_key(std::string_view object_key) {
  if (object_key.size() <= kChunkKeyPrefix.size() + kHashDigitCount + 2) return std::nullopt;
  std::string name(object_key.substr(kChunkKeyPrefix.size()));
  name.erase(2, 1);
  const Result<Hash> id = parse_hash(name.substr(0, kHashDigitCount));
  if (!id) return std::nullopt;
  format::ChunkKey key{0, *id};
  std::from_chars(name.data() + kHashDigitCount + 1, name.data() + name.size(), key.upload_id);
  if (format_object_key(key) != object_key) return std::nullopt;
  return key;
}

uint64_t compute_first_table_offset(uint32_t chunk_length) {
  return ObjectLayout(chunk_length).get_table_range(0).offset;
}

Buffer encode_object(const format::VerifiedBlocks& chunk) {
  format::ByteEncoder table;
  table.write_fixed(kMagic);
  table.write_fixed(kS3FormatVersion);
  for (const Hash& hash : chunk.block_hashes()) table.write_hash(hash);

  const auto length = static_cast<uint32_t>(chunk.data().size());
  const ObjectLayout layout(length);
  CHECK(chunk.offset() == 0 && table.get_bytes().size() == layout.get_table_size());
  Buffer object = Buffer::allocate(compute_object_range(length, {0, length}).length);
  for (size_t index = 0; index < layout.count_blocks(); ++index) {
    const ByteRange block = layout.get_block_range(index);
    std::memcpy(object.data() + block.offset, chunk.data().data() + index * format::kBlockSize, block.length);
    if (index % 2 == 0) std::ranges::copy(table.get_bytes(), object.data() + layout.get_table_range(index).offset);
  }
  return object;
}

ByteRange compute_object_range(uint32_t chunk_length, ByteRange blocks) {
  const ObjectLayout layout(chunk_length);
  const uint64_t first_index = blocks.offset / format::kBlockSize;
  const uint64_t last_index = (blocks.end() - 1) / format::kBlockSize;
  const uint64_t offset =
      std::min(layout.get_block_range(first_index).offset, layout.get_table_range(first_index).offset);
  const uint64_t end = std::max(layout.get_block_range(last_index).end(), layout.get_table_range(last_index).end());
  return {offset, end - offset};
}

Result<format::VerifiedBlocks> decode_object_range(const format::ChunkRef& chunk, ByteRange blocks,
                                                   const Buffer& bytes) {
  const ObjectLayout layout(chunk.length);
  const ByteRange object_range = compute_object_range(chunk.length, blocks);
  if (bytes.size() != object_range.length) {
    return make_error(ErrorCode::kCorrupt, "chunk {}: expected {} bytes of its object, received {}",
                      format::format_chunk_key(chunk.key), object_range.length, bytes.size());
  }
  const auto get_bytes = [&](ByteRange range) {
    return bytes.span().subspan(range.offset - object_range.offset, range.length);
  };
  const uint64_t first_index = blocks.offset / format::kBlockSize;
  format::ByteDecoder table(get_bytes(layout.get_table_range(first_index)));
  const auto magic = table.read_fixed<uint32_t>();
  const auto version = table.read_fixed<uint32_t>();
  if (magic != kMagic || version != kS3FormatVersion) {
    return make_error(magic == kMagic && version > kS3FormatVersion ? ErrorCode::kUnsupported : ErrorCode::kCorrupt,
                      "chunk {}: its object has magic {:#x} and format version {}, expected {:#x} and {}",
                      format::format_chunk_key(chunk.key), magic, version, kMagic, kS3FormatVersion);
  }
  std::vector<Hash> block_hashes(layout.count_blocks());
  for (Hash& hash : block_hashes) hash = table.read_hash();

  Buffer data = Buffer::allocate(blocks.length);
  for (uint64_t offset = 0; offset < blocks.length; offset += format::kBlockSize) {
    std::ranges::copy(get_bytes(layout.get_block_range(first_index + offset / format::kBlockSize)),
                      data.data() + offset);
  }
  return format::VerifiedBlocks::verify(chunk, std::move(block_hashes), blocks.offset, std::move(data));
}

}  // namespace sparsefs::store
