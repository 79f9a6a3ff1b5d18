#include "cache/plain_reader.h"

#include "cache/cache_test_helpers.h"
#include "store/data_chunk.h"
#include "support/sample_bytes.h"

namespace sparsefs::cache {
namespace {

class PlainReaderTest : public testing::Test {
 protected:
  format::ChunkRef add_chunk(const Buffer& plain) {
    return net::get_value(store::DataChunk(store_, BufferList(plain), true, 3).put(1, context_));
  }

  const CallContext context_ = net::make_test_context();
  FaultyChunkStore store_;
  const std::shared_ptr<BlockSource> source_ = std::make_shared<StoreSource>(store_);
  BlockCache cache_{net::get_value(DiskCache::create(std::filesystem::temp_directory_path(), 64 * kMiB)), 64 * kMiB};
  PlainReader reader_{cache_};
};

TEST_F(PlainReaderTest, FillsOverlappingReadsOfEncodedAndPlainChunks) {
  std::vector<std::pair<format::ChunkRef, Buffer>> chunks;
  for (const Buffer& plain :
       {make_sample_bytes(SampleKind::kRandom, kMiB, 1), make_mixed_bytes(kMiB + 3, 200 * kKiB, 2),
        make_sample_bytes(SampleKind::kBf16, 5000, 3)}) {
    chunks.emplace_back(add_chunk(plain), plain);
  }
  // The stored bytes of an encoded chunk, as file data.
  chunks.emplace_back(chunks[1].first.strip_encoding(), store_.find_chunk(chunks[1].first).value().data());
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    std::vector<ChunkRead> reads(1 + random() % 20);
    std::vector<std::pair<Buffer, Buffer>> results;
    for (ChunkRead& read : reads) {
      const auto& [chunk, plain] = chunks[random() % chunks.size()];
      const uint32_t offset = random() % plain.size();
      const size_t max_length = std::min(plain.size() - offset, size_t{1} << random() % 19);
      const size_t length = 1 + random() % max_length;
      read = {chunk, offset, results.emplace_back(Buffer::allocate(length), plain.slice(offset, length)).first.span()};
      results.emplace_back(net::get_value(reader_.read_range(chunk, {offset, length}, source_, context_)),
                           plain.slice(offset, length));
    }
    net::get_value(reader_.read(reads, source_, context_));
    for (const auto& [actual, expected] : results) ASSERT_TRUE(store::have_equal_bytes(actual, expected)) << seed;
  }
}

TEST_F(PlainReaderTest, ColdReadOfAPageMakesOneRequest) {
  const format::ChunkRef chunk = add_chunk(make_sample_bytes(SampleKind::kBf16, format::kMaxChunkSize, 1));
  net::get_value(reader_.read_range(chunk, {3 * kMiB, kPageSize}, source_, context_));
  EXPECT_EQ(store_.get_count, 1);
  EXPECT_LE(store_.get_bytes, 2 * format::kBlockSize);
}

TEST_F(PlainReaderTest, HoldsAtMostOneChunkOfStoredBytesForManyShortReads) {
  const Buffer plain = make_sample_bytes(SampleKind::kBf16, size_t{3} * format::kMaxChunkSize, 1);
  std::vector<uint8_t> output(format::count_blocks(plain.size()));
  std::vector<ChunkRead> reads;
  for (size_t start = 0; start < plain.size(); start += format::kMaxChunkSize) {
    const format::ChunkRef chunk = add_chunk(plain.slice(start, format::kMaxChunkSize));
    for (uint32_t offset = 0; offset < format::kMaxChunkSize; offset += format::kBlockSize) {
      reads.push_back({chunk, offset, std::span(output).subspan(reads.size(), 1)});
    }
  }
  const double initial_bytes = get_metric("cache_read_bytes");
  store_.stalls_gets = true;
  EXPECT_FALSE(reader_.read(reads, source_, context_.with_timeout(Duration(10))));
  EXPECT_LE(get_metric("cache_read_bytes") - initial_bytes, format::kMaxChunkSize);
  store_.stalls_gets = false;
  net::get_value(reader_.read(reads, source_, context_));
  for (size_t index = 0; index < output.size(); ++index)
    ASSERT_EQ(output[index], plain.data()[index * format::kBlockSize]);
}

TEST_F(PlainReaderTest, WrongSlotSizeIsAnErrorAndNotWrongBytes) {
  format::ChunkRef chunk = add_chunk(make_sample_bytes(SampleKind::kBf16, kMiB, 1));
  chunk.encoding.small_slot_units /= 2;
  EXPECT_TRUE(has_error_code(reader_.read_range(chunk, {128 * kKiB, 1}, source_, context_), ErrorCode::kCorrupt));
}

}  // namespace
}  // namespace sparsefs::cache
