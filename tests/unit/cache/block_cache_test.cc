#include "cache/block_cache.h"

#include <future>

#include "cache/cache_test_helpers.h"

namespace sparsefs::cache {
namespace {

constexpr uint64_t kMemorySize = 16 * kMiB;

class BlockCacheTest : public testing::Test {
 protected:
  static std::unique_ptr<BlockCache> create_cache(uint64_t disk_size) {
    return std::make_unique<BlockCache>(
        net::get_value(DiskCache::create(std::filesystem::temp_directory_path(), disk_size)), kMemorySize);
  }

  // Fails the test on wrong bytes.
  Status read_range(const format::ChunkRef& chunk, ByteRange range,
                    const CallContext& context = net::make_test_context()) {
    const Buffer output = TRY(cache_->read_range(chunk, range, source_, context));
    EXPECT_EQ(output.size(), range.length);
    EXPECT_TRUE(store_.has_bytes(chunk, range.offset, output.span()));
    return {};
  }

  std::future<Status> start_read(const format::ChunkRef& chunk, const CallContext& context = net::make_test_context()) {
    return std::async(std::launch::async, [=, this] { return read_range(chunk, {0, chunk.length}, context); });
  }

  void prefetch_chunk(const format::ChunkRef& chunk) {
    cache_->get_fills().prefetch(chunk, CoverageMap({0, chunk.length}), source_, prefetch_stop_.get_token(),
                                 FillTable::Pacing::kWaitForDisk);
  }

  std::vector<format::ChunkRef> add_chunks(size_t count, size_t size) {
    std::vector<format::ChunkRef> chunks(count);
    for (format::ChunkRef& chunk : chunks) chunk = store_.add_random_chunk(size);
    return chunks;
  }

  // Makes one read of up to 20 pieces of random chunks.
  void read_random_pieces(std::span<const format::ChunkRef> chunks, std::mt19937& generator) {
    std::vector<Buffer> outputs;
    std::vector<ChunkRead> reads(1 + generator() % 20);
    for (ChunkRead& read : reads) {
      const format::ChunkRef& chunk = chunks[generator() % chunks.size()];
      const uint32_t offset = generator() % chunk.length;
      const uint32_t max_length = std::min<uint32_t>(chunk.length - offset, 1U << (generator() % 20));
      read = {chunk, offset, outputs.emplace_back(Buffer::allocate(1 + generator() % max_length)).span()};
    }
    net::get_value(cache_->read(reads, source_, net::make_test_context()));
    for (const ChunkRead& read : reads) ASSERT_TRUE(store_.has_bytes(read.chunk, read.offset, read.output));
  }

  FaultyChunkStore store_;
  const std::shared_ptr<BlockSource> source_ = std::make_shared<StoreSource>(store_);
  std::stop_source prefetch_stop_;
  std::unique_ptr<BlockCache> cache_ = create_cache(64 * kMiB);
};

TEST_F(BlockCacheTest, FetchesOnlyTheMissingBlocks) {
  const format::ChunkRef chunk = store_.add_random_chunk(kMiB + 5);
  net::get_value(read_range(chunk, {3 * format::kBlockSize - 1, 4096}));
  EXPECT_EQ(store_.get_count, 1);
  EXPECT_EQ(store_.get_bytes, 2 * format::kBlockSize);
  net::get_value(read_range(chunk, {0, chunk.length}));
  EXPECT_EQ(store_.get_count, 3);
  EXPECT_EQ(store_.get_bytes, chunk.length);
}

TEST_F(BlockCacheTest, GroupsManySmallReadsByChunk) {
  const std::vector<format::ChunkRef> chunks = add_chunks(3, kMiB);
  const Buffer output = Buffer::allocate(900 * 100);
  std::vector<ChunkRead> reads(900);
  for (uint32_t index = 0; index < reads.size(); ++index) {
    reads[index] = {chunks[index % 3], index * 1000, output.span().subspan(index * 100, 100)};
  }
  net::get_value(cache_->read(reads, source_, net::make_test_context()));
  EXPECT_EQ(store_.get_count, 3);
  for (const ChunkRead& read : reads) ASSERT_TRUE(store_.has_bytes(read.chunk, read.offset, read.output));
}

TEST_F(BlockCacheTest, FetchesOnceForConcurrentReaders) {
  const format::ChunkRef chunk = store_.add_random_chunk(kMiB);
  store_.stalls_gets = true;
  std::vector<std::future<Status>> reads(32);
  for (auto& read : reads) read = start_read(chunk);
  wait_until([&] { return store_.running_get_count > 0; });
  store_.stalls_gets = false;
  for (auto& read : reads) net::get_value(read.get());
  EXPECT_EQ(store_.get_count, 1);
}

TEST_F(BlockCacheTest, CancellationAndTimeoutOfOtherReadersDoNotFailAReader) {
  const format::ChunkRef chunk = store_.add_random_chunk(kMiB);
  store_.stalls_gets = true;
  const std::stop_source stop_source;
  auto cancelled =
      start_read(chunk, {net::make_test_context().deadline, Priority::kDemandRead, stop_source.get_token()});
  wait_until([&] { return store_.running_get_count > 0; });
  auto remaining = start_read(chunk);
  EXPECT_TRUE(has_error_code(read_range(chunk, {0, 1}, {make_deadline(Duration(100))}), ErrorCode::kUnavailable));
  stop_source.request_stop();
  EXPECT_TRUE(has_error_code(cancelled.get(), ErrorCode::kCancelled));
  store_.stalls_gets = false;
  net::get_value(remaining.get());
}

TEST_F(BlockCacheTest, CancelsAFetchWhenItsLastReaderLeaves) {
  const format::ChunkRef chunk = store_.add_random_chunk(kMiB);
  store_.stalls_gets = true;
  EXPECT_TRUE(has_error_code(read_range(chunk, {0, 1}, {make_deadline(Duration(50))}), ErrorCode::kUnavailable));
  wait_until([&] { return store_.running_get_count == 0; });
  store_.stalls_gets = false;
  net::get_value(read_range(chunk, {0, 1}));
}

TEST_F(BlockCacheTest, RetriesTransientErrorsAndDoesNotCachePermanentOnes) {
  const format::VerifiedBlocks blocks = store::make_random_chunk(1000, 0);
  const format::ChunkRef chunk{{1, blocks.chunk_id()}, 1000};
  EXPECT_TRUE(has_error_code(read_range(chunk, {0, 1000}), ErrorCode::kNotFound));
  net::get_value(store_.put(1, blocks, {}));
  store_.get_failure_count = 2;
  net::get_value(read_range(chunk, {0, 1000}));
  EXPECT_EQ(store_.get_count, 4);
}

TEST_F(BlockCacheTest, ServesDemandReadsWhileReadAheadIsStalled) {
  const format::ChunkRef cached = store_.add_random_chunk(kMiB);
  const std::vector<format::ChunkRef> chunks = add_chunks(30, kMiB);
  net::get_value(read_range(store_.add_random_chunk(kMiB), {0, kMiB}));  // Raises the initial limit on prefetches.
  store_.get_bytes = 0;
  store_.stalls_read_ahead = true;
  for (const format::ChunkRef& chunk : chunks) prefetch_chunk(chunk);
  wait_until([&] { return store_.running_get_bytes >= kMemorySize / 2; });
  net::get_value(read_range(cached, {0, kMiB}));
  net::get_value(read_range(chunks.back(), {0, kMiB}));  // Was queued behind the stalled prefetches.
  prefetch_stop_.request_stop();
  cache_->get_fills().cancel_stopped_prefetches();
  wait_until([&] { return store_.running_get_count == 0; });
  EXPECT_EQ(store_.get_bytes, 2 * kMiB);
}

TEST_F(BlockCacheTest, RepeatsATimedOutPrefetchOnlyForTheBlocksOfItsReaders) {
  const format::ChunkRef chunk = store_.add_random_chunk(4 * kMiB - 5);
  store_.stalls_read_ahead = true;
  prefetch_chunk(chunk);
  wait_until([&] { return store_.running_get_count > 0; });
  auto first_read = std::async(std::launch::async, [&] { return read_range(chunk, {0, 1}); });
  net::get_value(read_range(chunk, {3 * kMiB - 1, 2}));
  net::get_value(first_read.get());
  EXPECT_EQ(store_.get_bytes, 3 * format::kBlockSize);
  net::get_value(read_range(chunk, {0, chunk.length}));
  EXPECT_EQ(store_.get_bytes, chunk.length);
}

TEST_F(BlockCacheTest, LimitsTheMemoryOfRunningFetches) {
  store_.stalls_gets = true;
  std::vector<std::future<Status>> reads;
  for (const format::ChunkRef& chunk : add_chunks(60, kMiB)) reads.push_back(start_read(chunk));
  wait_until([&] { return store_.running_get_bytes >= kMemorySize - kMiB; });
  const format::ChunkRef late = store_.add_random_chunk(kMiB);
  EXPECT_TRUE(has_error_code(read_range(late, {0, kMiB}, {make_deadline(Duration(100))}), ErrorCode::kUnavailable));
  EXPECT_LE(store_.running_get_bytes, kMemorySize);
  store_.stalls_gets = false;
  for (auto& read : reads) net::get_value(read.get());
}

TEST_F(BlockCacheTest, CompletesOneReadThatExceedsTheMemoryLimit) {
  std::vector<Buffer> outputs;
  std::vector<ChunkRead> reads;
  for (const format::ChunkRef& chunk : add_chunks(10, format::kMaxChunkSize)) {
    reads.push_back({chunk, 0, outputs.emplace_back(Buffer::allocate(format::kMaxChunkSize)).span()});
  }
  net::get_value(cache_->read(reads, source_, net::make_test_context()));
  for (const ChunkRead& read : reads) EXPECT_TRUE(store_.has_bytes(read.chunk, 0, read.output));
}

TEST_F(BlockCacheTest, WaitsOnlyForFillsWithALowerTicket) {
  constexpr FillTable::Availability kAbsent{}, kPending{.is_pending = true}, kPresent{kMiB};
  const format::ChunkRef chunk = store_.add_random_chunk(kMiB);
  const auto get_availability = [&](Ticket ticket, Deadline deadline = {}) {
    return cache_->get_fills().wait_for_blocks(chunk, {0, kMiB}, ticket, deadline);
  };
  EXPECT_EQ(get_availability(1), kAbsent);
  store_.stalls_gets = true;
  prefetch_chunk(chunk);
  wait_until([&] { return store_.running_get_count > 0; });
  EXPECT_EQ(get_availability(kStoreTicket + 1), kPending);
  EXPECT_EQ(get_availability(kStoreTicket), kAbsent);
  store_.stalls_gets = false;
  EXPECT_EQ(get_availability(1, net::make_test_context().deadline), kPresent);
}

TEST_F(BlockCacheTest, ReadsExactBytesUnderConcurrentEviction) {
  const std::vector<format::ChunkRef> chunks = add_chunks(24, 2 * kMiB - 77);
  const double error_count = get_metric("cache_disk_errors");
  for (const uint64_t disk_size : {uint64_t{0}, 8 * kMiB, 100 * kMiB}) {
    cache_ = create_cache(disk_size);
    std::vector<std::jthread> threads(64);
    for (size_t seed = 0; seed < threads.size(); ++seed) {
      threads[seed] = std::jthread([&, seed] {
        std::mt19937 generator(seed);
        for (int iteration = 0; iteration < 10; ++iteration) {
          if (iteration % 5 == 0) prefetch_chunk(chunks[generator() % chunks.size()]);
          read_random_pieces(chunks, generator);
        }
      });
    }
  }
  EXPECT_GT(get_metric("cache_disk_hit_bytes"), 0);
  EXPECT_EQ(get_metric("cache_disk_errors"), error_count);
}

TEST_F(BlockCacheTest, ReadsAheadFromDiskAndFetchesOnlyTheRest) {
  const format::ChunkRef chunk = store_.add_random_chunk(kMiB);
  auto disk = net::get_value(DiskCache::create(std::filesystem::temp_directory_path(), 8 * kMiB));
  ASSERT_TRUE(disk->insert(chunk, store_.get_blocks(chunk, {0, kMiB - format::kBlockSize})));
  cache_ = std::make_unique<BlockCache>(std::move(disk), kMemorySize);
  prefetch_chunk(chunk);
  wait_until([&] { return cache_->get_fills().find_resident_blocks(chunk, CoverageMap({0, kMiB})).size() == 2; });
  net::get_value(read_range(chunk, {0, kMiB}));
  EXPECT_EQ(store_.get_bytes, format::kBlockSize);
}

TEST_F(BlockCacheTest, ExportsBlocksFromBothTiers) {
  const format::ChunkRef chunk = store_.add_random_chunk(kMiB + 9);
  auto disk = net::get_value(DiskCache::create(std::filesystem::temp_directory_path(), 8 * kMiB));
  ASSERT_TRUE(disk->insert(chunk, store_.get_blocks(chunk, {0, 4 * format::kBlockSize})));
  ASSERT_TRUE(disk->insert(chunk, store_.get_blocks(chunk, {8 * format::kBlockSize, 8 * format::kBlockSize + 9})));
  cache_ = std::make_unique<BlockCache>(std::move(disk), kMemorySize);
  const ByteRange range{format::kBlockSize, chunk.length - format::kBlockSize};
  EXPECT_FALSE(cache_->export_blocks(chunk, range));
  net::get_value(read_range(chunk, range));
  EXPECT_EQ(store_.get_bytes, 4 * format::kBlockSize);
  const ExportedBlocks exported = cache_->export_blocks(chunk, range).value();
  std::string bytes;
  for (const Buffer& part : exported.parts) bytes += as_string_view(part.span());
  EXPECT_EQ(bytes.size(), range.length);
  net::get_value(format::VerifiedBlocks::verify(chunk, exported.block_hashes, range.offset,
                                                Buffer::copy_from(as_byte_span(bytes))));
}

}  // namespace
}  // namespace sparsefs::cache
