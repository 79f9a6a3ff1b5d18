#include "cache/read_ahead.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "cache/uncached_space.h"

namespace sparsefs::cache {
namespace {

constexpr uint64_t kMaxWindow = 128 * kMiB;

class ReadAheadTest : public testing::Test {
 protected:
  void read_range(ByteRange request) {
    if (!fetched_.find_gaps(request).empty()) ++miss_count_;
    for (const ByteRange range : policy_.record_read(request, file_size_, is_mapped_).prefetch_ranges) {
      ASSERT_LE(range.end(), file_size_);
      fetched_.assign(range, {});
    }
    read_.assign(request, {});
    fetched_.assign(request, {});
  }

  // Reads the regions through `thread_count` interleaved readers.
  void read_regions(const std::vector<ByteRange>& all_regions, size_t thread_count, uint64_t request_length) {
    std::deque regions(all_regions.begin(), all_regions.end());
    while (!regions.empty()) {
      const auto region = regions.begin() + generator_() % std::min(thread_count, regions.size());
      const uint64_t length = std::min(request_length, region->length);
      read_range({region->offset, length});
      *region = {region->offset + length, region->length - length};
      if (region->length == 0) regions.erase(region);
    }
  }

  std::vector<ByteRange> make_random_regions(size_t count, uint64_t min_length, uint64_t max_length) {
    std::vector<ByteRange> regions(count);
    for (ByteRange& region : regions) {
      region = {generator_() % (file_size_ - max_length), min_length + generator_() % (max_length - min_length + 1)};
    }
    return regions;
  }

  std::vector<ByteRange> split_file(uint64_t count) const {
    std::vector<ByteRange> regions(count);
    for (uint64_t index = 0; index < count; ++index) regions[index] = {file_size_ / count * index, file_size_ / count};
    return regions;
  }

  double get_amplification() const { return static_cast<double>(fetched_.byte_count()) / read_.byte_count(); }

  ReadAheadPolicy policy_{kMaxWindow};
  std::mt19937_64 generator_{1};
  uint64_t file_size_ = 4 * kGiB;
  bool is_mapped_ = false;
  RangeSet read_;
  RangeSet fetched_;
  uint64_t miss_count_ = 0;
};

TEST_F(ReadAheadTest, ScanFromTheStartMissesOnceAndReachesTheFullWindow) {
  read_regions({{0, 64 * kMiB}}, 1, kMiB);
  EXPECT_EQ(miss_count_, 1);
  EXPECT_EQ(fetched_.byte_count(), 64 * kMiB + kMaxWindow);
}

TEST_F(ReadAheadTest, AnnouncedCallMissesOnceAndFetchesOnlyItsRange) {
  for (const ByteRange call : {ByteRange{kGiB + 17, 9 * kMiB + 5}, ByteRange{2 * kGiB, 16 * kMiB}}) {
    policy_.announce_read(call);
    read_regions({call}, 1, kMiB);
  }
  EXPECT_EQ(miss_count_, 2);
  EXPECT_EQ(fetched_.byte_count(), read_.byte_count());
}

TEST_F(ReadAheadTest, AnnouncedCallIsLimitedByTheWindowAndTheFile) {
  policy_.announce_read({kGiB, 8 * kGiB});
  read_range({kGiB, kMiB});
  EXPECT_EQ(fetched_.byte_count(), kMaxWindow);
  read_regions({{kGiB + kMiB, file_size_ - kGiB - kMiB}}, 1, kMiB);
  EXPECT_EQ(miss_count_, 1);
}

TEST_F(ReadAheadTest, ScanStopsAtTheEndOfTheFile) {
  file_size_ = 300 * kMiB + 17;
  read_regions({{0, file_size_}}, 1, 100'000);
  EXPECT_EQ(miss_count_, 1);
}

TEST_F(ReadAheadTest, EachOfManyStreamsKeepsItsReadAhead) {
  read_regions(split_file(32), 32, kMiB);
  EXPECT_LE(miss_count_, 32 * 18);
}

TEST_F(ReadAheadTest, ScatteredDeltasAreNotReadAhead) {
  read_regions(make_random_regions(120, kMiB, 16 * kMiB), 32, kMiB);
  EXPECT_LT(get_amplification(), 1.02);
}

TEST_F(ReadAheadTest, DenseAlignedDeltasThatContinueOneAnotherWasteLittle) {
  file_size_ = 2 * kGiB;
  std::vector<ByteRange> regions = make_random_regions(120, kMiB, 16 * kMiB);
  for (ByteRange& region : regions) region = {region.offset / kMiB * kMiB, region.length / kMiB * kMiB};
  read_regions(regions, 32, kMiB);
  EXPECT_LT(get_amplification(), 1.1);
}

TEST_F(ReadAheadTest, WasteIsBoundedForRegionsJustAboveTheDeltaSize) {
  file_size_ = 800 * kGiB;
  read_regions(make_random_regions(1000, 20 * kMiB, 40 * kMiB), 4, kMiB);
  EXPECT_LT(get_amplification(), 1.15);
}

TEST_F(ReadAheadTest, RandomSmallReadsAreNeitherReadAheadNorBulk) {
  for (const ByteRange request : make_random_regions(2000, 4096, 4096)) {
    const ReadAheadPolicy::Decision decision = policy_.record_read(request, file_size_, false);
    ASSERT_TRUE(decision.prefetch_ranges.empty());
    ASSERT_FALSE(decision.is_bulk);
  }
}

TEST_F(ReadAheadTest, InterleavedPageFaultsMissOnlyAtTheStartOfEachStream) {
  is_mapped_ = true;
  file_size_ = kGiB;
  read_regions(split_file(8), 8, 128 * kKiB);
  EXPECT_LE(miss_count_, 8 * 3);
}

TEST_F(ReadAheadTest, PagesThatAMappingHasReadAreNotReadAhead) {
  is_mapped_ = true;
  const ByteRange cached_range{64 * kMiB, 16 * kMiB};
  read_regions({cached_range}, 1, kMiB);
  fetched_ = {};
  read_regions({{0, cached_range.offset}}, 1, kMiB);
  EXPECT_FALSE(fetched_.overlaps(cached_range));
  EXPECT_TRUE(fetched_.overlaps({cached_range.end(), 1}));
}

TEST_F(ReadAheadTest, SecondPassOverEvictedPagesIsReadAhead) {
  is_mapped_ = true;
  read_regions({{0, kGiB}}, 1, kMiB);
  fetched_ = {};
  miss_count_ = 0;
  read_regions({{0, kGiB}}, 1, kMiB);
  EXPECT_LE(miss_count_, 2);
}

TEST_F(ReadAheadTest, ScanSharedByThreadsIsOneStream) {
  read_regions({{0, 8 * kMiB}}, 1, kMiB);
  std::vector<ByteRange> requests = split_file(file_size_ / kMiB);
  read_regions({requests.begin() + 8, requests.end()}, 8, kMiB);
  EXPECT_LE(miss_count_, 10);
}

// The length of a record, and the distance between two.
class StridedScanTest : public ReadAheadTest, public testing::WithParamInterface<std::pair<uint64_t, int64_t>> {};

TEST_P(StridedScanTest, MissesOnlyItsFirstRecords) {
  const auto [length, stride] = GetParam();
  for (int64_t index = 0; index < 400; ++index) read_regions({{2 * kGiB + index * stride, length}}, 1, kMiB);
  EXPECT_LE(miss_count_, 5 * (1 + length / kMiB));
  EXPECT_LE(fetched_.byte_count(), 2 * read_.byte_count() + 4 * kMiB);
}

INSTANTIATE_TEST_SUITE_P(Patterns, StridedScanTest,
                         testing::ValuesIn(std::vector<StridedScanTest::ParamType>{{4 * kKiB, 1 << 20},
                                                                                   {4 * kKiB, -(1 << 20)},
                                                                                   {kMiB, -(1 << 20)},
                                                                                   {4 * kKiB, -4096},
                                                                                   {64 * kKiB, 1 << 18},
                                                                                   {3 * kMiB, 5 << 20}}));

TEST_F(ReadAheadTest, StrideIsFollowedThroughTheRoundingToPages) {
  constexpr uint64_t kPageSize = 4 * kKiB;
  for (uint64_t offset = 1000; offset < file_size_ - kMiB; offset += 1'000'003) {
    read_range({offset / kPageSize * kPageSize, (offset % kPageSize + 2000 > kPageSize ? 2 : 1) * kPageSize});
  }
  EXPECT_LT(miss_count_, read_.range_count() / 20);
}

TEST_F(ReadAheadTest, StridedScanFromTheStartIsNoWholeFileScan) {
  for (uint64_t offset = 0; offset < file_size_; offset += 4 * kMiB) read_range({offset, kMiB});
  EXPECT_LT(miss_count_, 8);
  EXPECT_LT(get_amplification(), 1.1);
}

TEST_F(ReadAheadTest, EditThroughAMappingIsExpectedToBeAsLongAsTheLastOnes) {
  is_mapped_ = true;
  policy_.expect_mapped_edits();
  read_regions(make_random_regions(2, 8 * kMiB, 8 * kMiB), 1, 128 * kKiB);
  const uint64_t fetched_bytes = fetched_.byte_count();
  read_regions(make_random_regions(1, 256 * kKiB, 256 * kKiB), 1, 128 * kKiB);
  EXPECT_GT(fetched_.byte_count() - fetched_bytes, 6 * kMiB);
  EXPECT_LE(fetched_.byte_count() - fetched_bytes, 8 * kMiB);
}

TEST_F(ReadAheadTest, RandomAlignedReadsAreNoStride) {
  for (size_t index = 0; index < 1000; ++index) read_range({generator_() % 512 * 8 * kMiB + kMiB, kMiB});
  EXPECT_LT(get_amplification(), 1.05);
}

TEST_F(ReadAheadTest, EditsThroughAMappingFetchAboutTheirSize) {
  is_mapped_ = true;
  policy_.expect_mapped_edits();
  read_regions(make_random_regions(50, kMiB, 16 * kMiB), 1, 128 * kKiB);
  EXPECT_LT(get_amplification(), 1.3);
}

TEST(UncachedSpaceTest, ConvertsRangesInBothDirections) {
  const UncachedSpace space(std::vector<ByteRange>{{0, 10}, {15, 5}, {30, 10}});
  EXPECT_EQ(space.convert_range({0, 10}), (ByteRange{0, 0}));
  EXPECT_EQ(space.convert_range({12, 20}), (ByteRange{2, 13}));
  EXPECT_EQ(space.convert_offset(45), 20);
  EXPECT_EQ(space.list_file_ranges({0, 17}), (std::vector<ByteRange>{{10, 5}, {20, 10}, {40, 2}}));
  EXPECT_EQ(space.list_file_ranges({5, 1}), (std::vector<ByteRange>{{20, 1}}));
}

}  // namespace
}  // namespace sparsefs::cache
