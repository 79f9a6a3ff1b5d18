#include "store/cluster/erasure_code.h"

#include <gtest/gtest.h>

#include <bit>
#include <numeric>

#include "base/checksum.h"
#include "store/cluster/protocol.h"
#include "support/random_chunk.h"

namespace sparsefs::store {
namespace {

void expect_decodable(const ChunkLayout& layout, const std::vector<FragmentRecord>& records, uint32_t input_mask) {
  std::vector<FragmentWindow> inputs;
  for (size_t index = 0; index < records.size(); ++index) {
    if (input_mask >> index & 1) inputs.emplace_back(index, records[index].payload);
  }
  std::vector<uint8_t> indexes(layout.count_data_fragments());
  std::iota(indexes.begin(), indexes.end(), 0);
  const std::vector<Buffer> outputs = decode_fragments(layout, inputs, indexes, layout.get_payload_size(0));
  for (const uint8_t index : indexes) {
    ASSERT_TRUE(have_equal_bytes(outputs[index].slice(0, layout.get_payload_size(index)), records[index].payload))
        << "length " << layout.chunk.length << ", mask " << input_mask;
  }
}

TEST(ErasureCode, AnyKFragmentsRestoreTheData) {
  for (const ErasureScheme scheme : {ErasureScheme{1, 0}, {1, 2}, {2, 1}, {4, 2}, {6, 3}}) {
    for (const uint32_t length :
         {1U, format::kBlockSize, format::kBlockSize + 1, 5 * format::kBlockSize - 7, 12 * format::kBlockSize + 1}) {
      const format::VerifiedBlocks chunk = make_random_chunk(length, length);
      const ChunkLayout layout{make_chunk_ref(chunk), scheme};
      const std::vector<FragmentRecord> records = encode_chunk(layout, chunk);
      ASSERT_EQ(records.size(), layout.count_data_fragments() + scheme.parity_fragments);
      for (uint32_t mask = 0; mask < 1U << records.size(); ++mask) {
        if (std::cmp_equal(std::popcount(mask), layout.count_data_fragments())) expect_decodable(layout, records, mask);
      }
    }
  }
}

TEST(ErasureCode, DataFragmentsShareTheChunkBuffer) {
  const format::VerifiedBlocks chunk = make_random_chunk(format::kMaxChunkSize, 1);
  const auto records = encode_chunk({make_chunk_ref(chunk), {4, 2}}, chunk);
  for (size_t index = 0; index < 4; ++index)
    EXPECT_EQ(records[index].payload.data(), chunk.data().data() + index * kMiB);
}

TEST(ErasureCode, SingleBlockChunkIsStoredAsCopies) {
  const format::VerifiedBlocks chunk = make_random_chunk(1000, 1);
  const auto records = encode_chunk({make_chunk_ref(chunk), {4, 2}}, chunk);
  ASSERT_EQ(records.size(), 3);
  for (const FragmentRecord& record : records) EXPECT_TRUE(have_equal_bytes(record.payload, chunk.data()));
}

TEST(FragmentRecord, ChecksumIsStandardCrc32c) { EXPECT_EQ(compute_crc32c(as_byte_span("123456789")), 0xe3069283); }

TEST(FragmentRecord, EveryFlippedBitIsDetected) {
  const format::VerifiedBlocks chunk = make_random_chunk(100, 1);
  const FragmentId id{{make_chunk_ref(chunk), {4, 2}}, 1};
  const Buffer bytes = join_record(encode_chunk(id.layout, chunk)[1]);
  const auto is_valid = [&] { return verify_record(id, {0, 100}, *split_record(id, bytes)).has_value(); };
  ASSERT_TRUE(is_valid());
  EXPECT_FALSE(verify_record({id.layout, 0}, {0, 100}, *split_record(id, bytes)));
  for (size_t bit = 0; bit < bytes.size() * 8; ++bit) {
    bytes.data()[bit / 8] ^= 1 << bit % 8;
    EXPECT_FALSE(is_valid()) << bit;
    bytes.data()[bit / 8] ^= 1 << bit % 8;
  }
}

TEST(FragmentRecord, NewerFormatAndUnalignedRangeAreRefused) {
  const FragmentId id{{{{1, {}}, format::kMaxChunkSize}, {4, 2}}, 5};
  EXPECT_TRUE(decode_fragment_request(encode_fragment_request({id, {format::kBlockSize, format::kBlockSize}})));
  EXPECT_FALSE(decode_fragment_request(encode_fragment_request({id, {1, format::kBlockSize - 1}})));
  EXPECT_FALSE(decode_fragment_request(encode_fragment_request({id, {kMiB, format::kBlockSize}})));
  EXPECT_FALSE(decode_fragment_request(encode_fragment_request({{id.layout, 6}})));
  const Buffer body = encode_fragment_request({id});
  ++body.data()[0];
  EXPECT_TRUE(has_error_code(decode_fragment_request(body), ErrorCode::kUnsupported));
}

TEST(ErasureCode, ChunkInPartsGivesTheSameHashesAndFragments) {
  std::mt19937 random(1);
  for (const size_t size : {1, 65535, 65536, 65537, 3 * 65536, 300001, 1000000}) {
    for (const ErasureScheme scheme : {ErasureScheme{1, 0}, {1, 2}, {3, 0}, {4, 2}, {16, 8}}) {
      const format::VerifiedBlocks chunk = make_random_chunk(size, random());
      EncodedChunk encoded;
      while (encoded.data.size() < size) {
        const size_t length =
            std::min<size_t>(size - encoded.data.size(), 1 + random() % (random() % 2 ? 200000 : 900));
        encoded.data.append(Buffer::copy_from(chunk.data().span().subspan(encoded.data.size(), length)));
      }
      encoded.encode_fragments({2, 1});
      ASSERT_EQ(encoded.block_hashes, chunk.block_hashes());
      encoded.encode_fragments(scheme);
      const std::vector<FragmentRecord> expected = encode_chunk({make_chunk_ref(chunk), scheme}, chunk);
      ASSERT_EQ(encoded.fragments.size(), expected.size());
      for (size_t index = 0; index < expected.size(); ++index) {
        ASSERT_TRUE(have_equal_bytes(encoded.fragments[index].payload.join(), expected[index].payload));
        ASSERT_EQ(encoded.fragments[index].checksums, compute_block_checksums(expected[index].payload.span()));
      }
    }
  }
}

}  // namespace
}  // namespace sparsefs::store
