#include "vfs/data/page_cache_guard.h"

#include <gtest/gtest.h>

namespace sparsefs::vfs {
namespace {

constexpr ByteRange kPage{4096, 4096};

Status accept_range(ByteRange) { return {}; }

std::vector<ByteRange> write_back_page(PageCacheGuard& guard) {
  std::vector<ByteRange> applied;
  EXPECT_TRUE(guard.apply_writeback(kPage, [&](ByteRange range) {
    applied.push_back(range);
    return Status{};
  }));
  return applied;
}

TEST(PageCacheGuardTest, WriteToUncachedPageNeedsNoInvalidation) {
  PageCacheGuard guard;
  guard.record_page_read(kPage);
  EXPECT_FALSE(guard.apply_direct_write({10 * kMiB, 100}, accept_range).value());
}

TEST(PageCacheGuardTest, WritebackSkipsDirectWriteUntilPageIsReadAgain) {
  PageCacheGuard guard;
  guard.record_page_read(kPage);
  EXPECT_TRUE(guard.apply_direct_write({5000, 8}, accept_range).value());
  EXPECT_EQ(write_back_page(guard), (std::vector<ByteRange>{{4096, 904}, {5008, 3184}}));
  guard.record_page_read(kPage);
  EXPECT_EQ(write_back_page(guard), std::vector{kPage});
}

TEST(PageCacheGuardTest, ForgottenPageKeepsNoStaleBytes) {
  PageCacheGuard guard;
  guard.record_page_read(kPage);
  EXPECT_TRUE(guard.apply_direct_write(kPage, accept_range).value());
  guard.forget_pages(kPage);
  EXPECT_TRUE(guard.apply_cached_write(kPage, accept_range));
  EXPECT_EQ(write_back_page(guard), std::vector{kPage});
}

TEST(PageCacheGuardTest, OnlyAReadAfterAShrinkLeavesAPageBeyondTheSize) {
  PageCacheGuard guard;
  guard.record_page_read(kPage);
  guard.begin_shrink(kPage.end());
  guard.end_shrink();
  EXPECT_FALSE(guard.may_have_pages_beyond(0));
  guard.record_page_read(kPage);
  EXPECT_TRUE(guard.may_have_pages_beyond(kPage.offset));
  EXPECT_FALSE(guard.may_have_pages_beyond(kPage.offset + 1));
}

TEST(PageCacheGuardTest, LastPageGetsNoAppendedBytesBeforeTheKernelHasTheirSize) {
  PageCacheGuard guard;
  guard.record_page_read(kPage);
  guard.begin_extension(5000, 5008);
  EXPECT_TRUE(guard.apply_direct_write({5000, 8}, accept_range).value());
  EXPECT_FALSE(guard.try_seal_last_page());
  EXPECT_EQ(guard.record_page_read(kPage), std::nullopt);
  EXPECT_EQ(guard.limit_page_read(kPage), 904);
  EXPECT_FALSE(guard.try_seal_last_page());
  EXPECT_TRUE(guard.try_seal_last_page());

  EXPECT_EQ(guard.record_page_read({0, 4096}), std::nullopt);
  EXPECT_EQ(guard.record_page_read(kPage), 5008);
  EXPECT_EQ(write_back_page(guard), (std::vector<ByteRange>{{4096, 904}}));
  guard.record_delayed_page_read(kPage, /*has_kernel_size=*/true);
  EXPECT_EQ(guard.limit_page_read(kPage), kPage.length);
  EXPECT_EQ(write_back_page(guard), std::vector{kPage});
}

TEST(PageCacheGuardTest, WritebackSkipsPaddingThatWasReadWithoutTheSize) {
  PageCacheGuard guard;
  guard.begin_extension(5000, 5008);
  EXPECT_TRUE(guard.try_seal_last_page());
  guard.record_delayed_page_read(kPage, /*has_kernel_size=*/false);
  guard.end_extension();
  EXPECT_EQ(write_back_page(guard), (std::vector<ByteRange>{{4096, 904}}));
}

TEST(PageCacheGuardTest, CachedWriteSurvivesAPageThatWasReadJustBeforeIt) {
  PageCacheGuard guard;
  guard.record_page_read(kPage);
  EXPECT_TRUE(guard.apply_cached_write({5000, 8}, accept_range));
  EXPECT_EQ(write_back_page(guard), (std::vector<ByteRange>{{4096, 904}, {5008, 3184}}));
  EXPECT_EQ(guard.list_deferred_invalidations(), (std::vector<ByteRange>{{5000, 8}}));
}

TEST(PageCacheGuardTest, CachedWriteToUncachedPageNeedsNoInvalidation) {
  PageCacheGuard guard;
  EXPECT_TRUE(guard.apply_cached_write(kPage, accept_range));
  EXPECT_TRUE(guard.list_deferred_invalidations().empty());
  EXPECT_EQ(write_back_page(guard), std::vector{kPage});
  EXPECT_TRUE(guard.may_have_cached_pages(kPage));
}

TEST(PageCacheGuardTest, DirectWriteMarksOnlyItsCachedPart) {
  PageCacheGuard guard;
  guard.record_page_read({kMiB, 4096});
  EXPECT_TRUE(guard.apply_direct_write({0, 2 * kMiB}, accept_range).value());
  EXPECT_TRUE(guard.apply_cached_write(kPage, accept_range));
  EXPECT_EQ(write_back_page(guard), std::vector{kPage});
}

TEST(PageCacheGuardTest, ExcludedRangeIsMappableOnceItIsReadAgain) {
  constexpr ByteRange kFile{0, 8 * kMiB};
  PageCacheGuard guard;
  guard.record_page_read({0, 2 * kMiB});
  guard.exclude_cached_ranges_from_mappings();
  EXPECT_EQ(guard.count_mappable_bytes(), 0U);
  guard.record_page_read(kPage);
  EXPECT_EQ(guard.list_mappable_ranges(kFile), (std::vector<ByteRange>{{0, kMiB}}));
  guard.include_cached_ranges_in_mappings();
  EXPECT_EQ(guard.list_mappable_ranges(kFile), (std::vector<ByteRange>{{0, 2 * kMiB}}));
}

TEST(PageCacheGuardTest, FindsTheBoundsOfCachedRanges) {
  PageCacheGuard guard;
  guard.record_page_read({2 * kMiB + 4096, 4096});
  EXPECT_EQ(guard.find_cached_offset(0), 2 * kMiB);
  EXPECT_EQ(guard.find_cached_offset(3 * kMiB), uint64_t{INT64_MAX});
  EXPECT_EQ(guard.find_uncached_offset(4096), 4096U);
  EXPECT_EQ(guard.find_uncached_offset(2 * kMiB + 4096), 3 * kMiB);
}

}  // namespace
}  // namespace sparsefs::vfs
