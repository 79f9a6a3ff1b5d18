#include "cache/disk_cache.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <csignal>

#include "base/file.h"
#include "cache/cache_test_helpers.h"

namespace sparsefs::cache {
namespace {

class DiskCacheTest : public testing::Test {
 protected:
  DiskCacheTest() {
    std::filesystem::create_directory(directory_);
    cache_ = net::get_value(DiskCache::create(directory_, kCacheSize));
  }
  ~DiskCacheTest() override { std::filesystem::remove(directory_); }

  format::ChunkRef insert_chunk(size_t size) {
    const format::ChunkRef chunk = store_.add_random_chunk(size);
    EXPECT_TRUE(cache_->insert(chunk, store_.get_blocks(chunk, {0, size})));
    return chunk;
  }

  // Returns false on a miss, and fails the test on wrong bytes.
  bool read_range(const format::ChunkRef& chunk, ByteRange range) {
    const Buffer output = Buffer::allocate(range.length);
    if (!cache_->read(chunk, range.offset, output.span())) return false;
    EXPECT_TRUE(store_.has_bytes(chunk, range.offset, output.span()));
    return true;
  }

  // The file has no name, so it is reached through this process's descriptor.
  std::filesystem::path find_cache_file() const {
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      std::error_code error;
      if (std::filesystem::read_symlink(entry, error).parent_path() == directory_) return entry;
    }
    throw std::runtime_error("no open file in the cache directory");
  }

  static constexpr uint64_t kCacheSize = 4 * kMiB;
  const std::filesystem::path directory_ =
      canonical(std::filesystem::temp_directory_path()) / ("cache-" + generate_random_id());
  FaultyChunkStore store_;
  std::unique_ptr<DiskCache> cache_;
};

TEST(CoverageMapTest, ReturnsMaximalRunsClippedToTheChunk) {
  CoverageMap map({format::kBlockSize - 1, 2});
  map.add(CoverageMap({63 * format::kBlockSize, 1}));
  const std::vector<ByteRange> expected{{0, 2 * format::kBlockSize}, {63 * format::kBlockSize, 7}};
  EXPECT_EQ(map.get_ranges(63 * format::kBlockSize + 7), expected);
  EXPECT_EQ(CoverageMap({0, format::kMaxChunkSize}).get_block_count(), 64);
  EXPECT_TRUE(CoverageMap({5, 0}).empty());
}

TEST_F(DiskCacheTest, ReadsAcrossRecordsAndMissesInGaps) {
  const format::ChunkRef chunk = store_.add_random_chunk(4 * format::kBlockSize + 100);
  for (const uint64_t index : {0, 1, 3, 4})
    ASSERT_TRUE(cache_->insert(chunk, store_.get_blocks(chunk, {index * format::kBlockSize, 1})));
  EXPECT_TRUE(read_range(chunk, {format::kBlockSize - 3, 4099}));
  EXPECT_TRUE(read_range(chunk, {3 * format::kBlockSize, format::kBlockSize + 100}));
  EXPECT_FALSE(read_range(chunk, {2 * format::kBlockSize - 1, 2}));
  EXPECT_EQ(cache_->get_coverage(chunk).get_block_count(), 4);
  EXPECT_EQ(cache_->read_block_hashes(chunk), store_.get_blocks(chunk, {0, 1}).block_hashes());
  EXPECT_TRUE(std::filesystem::is_empty(directory_));
}

TEST_F(DiskCacheTest, EvictsTheOldestAndStaysWithinItsSize) {
  std::vector<format::ChunkRef> chunks(40);
  for (format::ChunkRef& chunk : chunks) chunk = insert_chunk(300 * kKiB + 1);
  const double error_count = get_metric("cache_disk_errors");
  EXPECT_GE(std::ranges::count_if(chunks,
                                  [&](const format::ChunkRef& chunk) { return read_range(chunk, {0, chunk.length}); }),
            12);
  EXPECT_FALSE(read_range(chunks.front(), {0, 1}));
  EXPECT_TRUE(read_range(chunks.back(), {0, 1}));
  EXPECT_LE(std::filesystem::file_size(find_cache_file()), kCacheSize);
  EXPECT_EQ(get_metric("cache_disk_errors"), error_count);
}

TEST_F(DiskCacheTest, DropsARecordWithACorruptPage) {
  const format::ChunkRef chunk = insert_chunk(kMiB);
  net::get_value(net::get_value(File::open(find_cache_file(), O_WRONLY)).write_at(512 * kKiB, as_byte_span("corrupt")));
  EXPECT_TRUE(read_range(chunk, {0, 4096}));
  EXPECT_FALSE(read_range(chunk, {0, kMiB}));
  EXPECT_TRUE(cache_->get_coverage(chunk).empty());
}

TEST_F(DiskCacheTest, MissesOnCorruptBlockHashes) {
  const format::ChunkRef chunk = insert_chunk(kMiB);
  net::get_value(net::get_value(File::open(find_cache_file(), O_WRONLY)).write_at(40, as_byte_span("corrupt")));
  EXPECT_TRUE(cache_->read_block_hashes(chunk).empty());
}

TEST_F(DiskCacheTest, MissesIfTheDataWasDeleted) {
  const format::ChunkRef first = insert_chunk(kMiB);
  const format::ChunkRef second = insert_chunk(kMiB);
  std::filesystem::resize_file(find_cache_file(), 0);
  EXPECT_FALSE(read_range(first, {0, 1}));
  std::filesystem::resize_file(find_cache_file(), kCacheSize);
  EXPECT_FALSE(read_range(second, {0, 1}));
}

TEST_F(DiskCacheTest, FreesItsSpaceAfterAFailedWrite) {
  const format::ChunkRef first = insert_chunk(kMiB);
  const format::ChunkRef second = store_.add_random_chunk(2 * kMiB);
  rlimit original{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original), 0);
  const rlimit lowered{2 * kMiB, original.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &lowered), 0);
  const bool is_stored = cache_->insert(second, store_.get_blocks(second, {0, second.length}));
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &original), 0);
  EXPECT_FALSE(is_stored);
  EXPECT_FALSE(read_range(first, {0, 1}));
  EXPECT_FALSE(read_range(second, {0, 1}));
  EXPECT_EQ(std::filesystem::file_size(find_cache_file()), 0);
}

}  // namespace
}  // namespace sparsefs::cache
