#include "vfs/page_cache_guard.h"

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

TEST(PageCacheGuardTest, CachedWriteMakesItsBytesCurrent) {
  PageCacheGuard guard;
  guard.record_page_read(kPage);
  EXPECT_TRUE(guard.apply_direct_write(kPage, accept_range).value());
  EXPECT_TRUE(guard.apply_cached_write({5000, 8}, accept_range));
  EXPECT_EQ(write_back_page(guard), (std::vector<ByteRange>{{5000, 8}}));
}

}  // namespace
}  // namespace sparsefs::vfs
