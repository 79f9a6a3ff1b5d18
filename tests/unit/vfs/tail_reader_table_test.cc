#include "vfs/data/tail_reader_table.h"

#include <gtest/gtest.h>

#include "vfs/inode/handle.h"

namespace sparsefs::vfs {
namespace {

using namespace std::chrono_literals;

constexpr ThreadId kReaderId = 10;
constexpr ThreadId kWriterId = 11;

class TailReaderTableTest : public testing::Test {
 protected:
  TailReaderTableTest() { table_.add_thread(handle_, kReaderId); }

  // Returns how often the table has inspected a thread. `get_sample` gets the number of earlier inspections.
  int count_samples(const std::function<std::optional<CpuTime>(int)>& get_sample, Duration timeout = 60s) {
    int count = 0;
    table_.wait_for_threads(kWriterId, [&](ThreadId) { return get_sample(count++); }, {make_deadline(timeout)});
    return count;
  }

  const FileHandle handle_{
      std::make_shared<KernelInode>(2, KernelInodeKind::kInode), nullptr, {}, O_RDONLY, HandleMode::kPageCache, 0};
  TailReaderTable table_;
};

TEST_F(TailReaderTableTest, WaitsUntilAPreemptedReaderSleeps) {
  EXPECT_EQ(count_samples([](int index) { return index < 5 ? std::optional(CpuTime(1ms)) : std::nullopt; }), 6);
}

TEST_F(TailReaderTableTest, WaitsUntilAPreemptedReaderBeginsAnotherCall) {
  table_.record_read_call(handle_, kReaderId);
  const auto get_sample = [&](int index) {
    if (index == 2) table_.add_thread(handle_, kReaderId);  // Read-ahead can run inside the interval.
    if (index == 4) table_.record_read_call(handle_, kReaderId);
    return CpuTime(1ms);
  };
  EXPECT_EQ(count_samples(get_sample), 5);
}

TEST_F(TailReaderTableTest, CountsNoCpuTimeThatMayPrecedeTheWait) {
  const std::array<CpuTime, 5> samples{0ms, 4ms, 4ms, 4100us, 8ms};
  EXPECT_EQ(count_samples([&](int index) { return samples.at(index); }), 5);
}

TEST_F(TailReaderTableTest, ForgetsAThreadThatHasLongComputedWithNoRequest) {
  EXPECT_EQ(count_samples([](int index) { return index * CpuTime(3s); }), 2);
  EXPECT_EQ(count_samples([](int) { return std::nullopt; }), 0);
}

TEST_F(TailReaderTableTest, EndsAtTheDeadlineAndSkipsTheWriter) {
  table_.add_thread(handle_, kWriterId);
  EXPECT_EQ(count_samples([](int) { return CpuTime(1ms); }, 0s), 1);
}

TEST_F(TailReaderTableTest, NeedsAnnouncementsFromTheFirstExtensionToTheLastRelease) {
  EXPECT_FALSE(table_.needs_announcements());
  count_samples([](int) { return std::nullopt; });
  EXPECT_TRUE(table_.needs_announcements());
  table_.remove_handle(handle_);
  EXPECT_FALSE(table_.needs_announcements());
  EXPECT_EQ(count_samples([](int) { return std::nullopt; }), 0);
}

}  // namespace
}  // namespace sparsefs::vfs
