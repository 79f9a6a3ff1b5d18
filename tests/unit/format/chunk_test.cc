#include "format/chunk.h"

#include <gtest/gtest.h>

#include "format/block_assembler.h"
#include "format/chunk_set.h"
#include "format/file_model.h"

namespace sparsefs::format {
namespace {

class ChunkVerification : public testing::Test {
 protected:
  Result<VerifiedBlocks> verify_range(uint32_t offset, uint32_t length) {
    return VerifiedBlocks::verify(chunk_, hashes_, offset, data_.slice(offset, length));
  }

  FileModel model_{1, kMaxNodeEntries, 0};
  ChunkRef chunk_ = model_.put_random_chunk(3 * kBlockSize + 100);
  Buffer data_ = model_.chunks.get_chunk(chunk_).value();
  std::vector<Hash> hashes_ = compute_block_hashes(data_.span());
};

TEST_F(ChunkVerification, AcceptsWholeBlocksAndTheShortLastBlock) {
  EXPECT_TRUE(verify_range(0, chunk_.length));
  EXPECT_TRUE(verify_range(3 * kBlockSize, 100));
  EXPECT_EQ(verify_range(kBlockSize, kBlockSize).value().offset(), kBlockSize);
}

TEST_F(ChunkVerification, AssemblerJoinsPartsInAnyOrder) {
  const ByteRange range{kBlockSize, chunk_.length - kBlockSize};
  BlockAssembler assembler(chunk_, range);
  ASSERT_TRUE(assembler.add_part(hashes_, 2 * kBlockSize, data_.slice(2 * kBlockSize, kBlockSize + 100)));
  EXPECT_FALSE(assembler.has_range(range));
  ASSERT_TRUE(assembler.add_part(hashes_, kBlockSize, data_.slice(kBlockSize, 2 * kBlockSize)));
  EXPECT_EQ(assembler.get_blocks().offset(), kBlockSize);
  EXPECT_TRUE(std::ranges::equal(assembler.get_blocks().data().span(), data_.span().subspan(kBlockSize)));
}

TEST_F(ChunkVerification, AssemblerRejectsWrongPartsAndKeepsEarlierOnes) {
  const Buffer expected = data_.slice(0, 3 * kBlockSize);
  BlockAssembler assembler(chunk_, {0, expected.size()});
  const Buffer damaged = Buffer::copy_from(data_.span());
  damaged.data()[kBlockSize + 5] ^= 1;
  const auto expect_rejections = [&] {
    for (const size_t length : {2 * kBlockSize, 3 * kBlockSize}) {
      EXPECT_FALSE(assembler.add_part(compute_block_hashes(damaged.span()), 0, damaged.slice(0, length)));
      EXPECT_FALSE(assembler.add_part(hashes_, 0, damaged.slice(0, length)));
    }
    EXPECT_FALSE(assembler.add_part(hashes_, 0, data_));
    EXPECT_FALSE(assembler.add_part(hashes_, 1, data_.slice(1, kBlockSize)));
  };
  expect_rejections();
  EXPECT_FALSE(assembler.has_range({0, kBlockSize}));
  ASSERT_TRUE(assembler.add_part(hashes_, 0, data_.slice(0, 2 * kBlockSize)));
  expect_rejections();
  ASSERT_TRUE(assembler.add_part(hashes_, 2 * kBlockSize, data_.slice(2 * kBlockSize, kBlockSize)));
  EXPECT_TRUE(std::ranges::equal(assembler.get_blocks().data().span(), expected.span()));
}

TEST_F(ChunkVerification, RejectsUnalignedAndMisplacedData) {
  EXPECT_TRUE(has_error_code(verify_range(1, kBlockSize), ErrorCode::kCorrupt));
  EXPECT_TRUE(has_error_code(verify_range(0, kBlockSize - 1), ErrorCode::kCorrupt));
  EXPECT_FALSE(VerifiedBlocks::verify(chunk_, hashes_, kBlockSize, data_.slice(0, kBlockSize)));
  EXPECT_FALSE(VerifiedBlocks::verify(chunk_, hashes_, 4 * kBlockSize, data_.slice(0, kBlockSize)));
}

TEST_F(ChunkVerification, RejectsAFlippedBitEvenWithMatchingBlockHashes) {
  data_.data()[kBlockSize + 5] ^= 1;
  EXPECT_TRUE(verify_range(0, kBlockSize));
  EXPECT_FALSE(verify_range(kBlockSize, kBlockSize));
  hashes_ = compute_block_hashes(data_.span());
  EXPECT_FALSE(verify_range(kBlockSize, kBlockSize));
}

TEST_F(ChunkVerification, RejectsAWrongLengthAndAShortHashTable) {
  ++chunk_.length;
  EXPECT_FALSE(verify_range(0, kBlockSize));
  --chunk_.length;
  hashes_.pop_back();
  EXPECT_FALSE(verify_range(0, kBlockSize));
}

TEST(Chunk, AlignsRangesToBlocksWithinTheChunk) {
  EXPECT_EQ(align_to_blocks({1, 1}, kMaxChunkSize), (ByteRange{0, kBlockSize}));
  EXPECT_EQ(align_to_blocks({kBlockSize - 1, 2}, kMaxChunkSize), (ByteRange{0, 2 * kBlockSize}));
  EXPECT_EQ(align_to_blocks({kBlockSize + 1, UINT64_MAX}, kBlockSize + 7), (ByteRange{kBlockSize, 7}));
}

TEST(ChunkSet, KeepsTheFirstPositionOfEachKeyWhileItGrows) {
  ChunkSet set;
  std::vector<ChunkRef> expected(1000);
  for (const bool is_new : {true, false}) {
    for (size_t index = 0; index < expected.size(); ++index) {
      expected[index].key.upload_id = index / 2;
      expected[index].key.id.bytes.back() = index % 2;  // Both keys of an upload ID have the same hash.
      ASSERT_EQ(set.insert(expected[index]), std::pair(index, is_new));
    }
  }
  EXPECT_EQ(set.take_chunks(), expected);
  EXPECT_TRUE(set.get_chunks().empty());
}

// Stored data is named by these IDs, so their definition must never change.
TEST(Chunk, IdsAreStable) {
  const auto chunk = VerifiedBlocks::create_chunk(Buffer::copy_from(as_byte_span("sparsefs")));
  EXPECT_EQ(encode_hex(chunk.chunk_id().bytes), "3f03c79693c543efa405679fb16da8697b67f86faf1a5de96af71e5e00a4422d");
  const Revision revision{8, 8, 1, ChunkRef{{7, chunk.chunk_id()}, 8}};
  EXPECT_EQ(encode_hex(compute_revision_id(revision).bytes),
            "4c3f502319bc68d5584ccc9c0cea6027692d7e926fdfa14708790ea46ab7afc5");
}

}  // namespace
}  // namespace sparsefs::format
