#include "vfs/process/mapping_reader.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>

namespace sparsefs::vfs {
namespace {

TEST(MappingReaderTest, BlockedTaskOccupiesOneThreadAndDelaysNoOtherTask) {
  constexpr procfs::TaskId kBlockedId = 7;
  std::latch release(1);
  std::atomic<int> blocked_read_count = 0;
  {
    MappingReader reader(
        [&](procfs::TaskId id) {
          if (id == kBlockedId) {
            ++blocked_read_count;
            release.wait();
          }
          return std::vector<procfs::Mapping>(1);
        },
        std::chrono::seconds(2));
    for (int attempt = 0; attempt < 3; ++attempt) {
      EXPECT_TRUE(has_error_code(reader.list_mappings(kBlockedId), ErrorCode::kUnavailable));
      EXPECT_TRUE(reader.list_mappings(kBlockedId + 1));
    }
    release.count_down();
  }
  EXPECT_EQ(blocked_read_count, 1);
}

}  // namespace
}  // namespace sparsefs::vfs
