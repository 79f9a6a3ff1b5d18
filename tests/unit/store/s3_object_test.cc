#include "store/s3/s3_object.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace sparsefs::store {
namespace {

struct StoredChunk {
  explicit StoredChunk(uint32_t length) : data(Buffer::allocate(length)) {
    std::ranges::generate(data.span(), std::mt19937(length));
    const format::VerifiedBlocks blocks = format::VerifiedBlocks::create_chunk(data);
    reference = {{7, blocks.chunk_id()}, length};
    object = encode_object(blocks);
  }

  Result<format::VerifiedBlocks> read_blocks(ByteRange blocks) const {
    const ByteRange range = compute_object_range(reference.length, blocks);
    return decode_object_range(reference, blocks, object.slice(range.offset, range.length));
  }

  Buffer data;
  format::ChunkRef reference;
  Buffer object;
};

TEST(S3Object, EveryBlockRangeDecodesFromOneObjectRange) {
  for (const uint32_t length : {1U, format::kBlockSize, format::kBlockSize + 1, 2 * format::kBlockSize,
                                5 * format::kBlockSize - 1, 6 * format::kBlockSize}) {
    const StoredChunk chunk(length);
    for (uint64_t offset = 0; offset < length; offset += format::kBlockSize) {
      for (uint64_t last_offset = offset; last_offset < length; last_offset += format::kBlockSize) {
        const ByteRange blocks = format::align_to_blocks({offset, last_offset - offset + 1}, length);
        const auto result = chunk.read_blocks(blocks);
        ASSERT_TRUE(result) << result.error().message;
        EXPECT_TRUE(std::ranges::equal(result->data().span(), chunk.data.span().subspan(offset, blocks.length)));
      }
    }
  }
}

TEST(S3Object, FullChunkHasTheDocumentedLayout) {
  const StoredChunk chunk(format::kMaxChunkSize);
  EXPECT_EQ(chunk.object.size(), format::kMaxChunkSize + 32 * 2056);
  EXPECT_EQ(as_string_view(chunk.object.span().subspan(format::kBlockSize, 8)), std::string_view("SFSO\1\0\0\0", 8));
  EXPECT_EQ(compute_object_range(format::kMaxChunkSize, {format::kBlockSize, format::kBlockSize}),
            (ByteRange{format::kBlockSize, format::kBlockSize + 2056}));
}

TEST(S3Object, EachInvertedByteAndANewerVersionAreRefused) {
  const StoredChunk chunk(100);
  for (uint8_t& byte : chunk.object.span()) {
    byte ^= 0xff;
    EXPECT_FALSE(chunk.read_blocks({0, 100}));
    byte ^= 0xff;
  }
  chunk.object.span()[104] = 2;
  EXPECT_TRUE(has_error_code(chunk.read_blocks({0, 100}), ErrorCode::kUnsupported));
}

TEST(S3Object, OnlyCanonicalKeysParse) {
  const format::ChunkKey key = StoredChunk(1).reference.key;
  const std::string text = format_object_key(key);
  EXPECT_EQ(parse_object_key(text), key);
  for (const std::string& other : {text + "x", text + "/1", "a/" + text, text.substr(0, text.size() - 1),
                                   text + "99999999999999999999", std::string("chunks/")}) {
    EXPECT_FALSE(parse_object_key(other)) << other;
  }
}

}  // namespace
}  // namespace sparsefs::store
