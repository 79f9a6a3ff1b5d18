#include <future>
#include <latch>

#include "vfs/file_committer_fixture.h"

namespace sparsefs::vfs {
namespace {

const uint64_t kPage = getpagesize();
const uint64_t kBlock = 2 * kPage;
const uint64_t kWindow = 6 * kBlock;
const PrefillOptions kPrefillOptions{.thread_count = 1,
                                     .min_scan_length = 4 * kBlock,
                                     .min_mapped_run_length = 2 * kBlock,
                                     .store_size = kBlock,
                                     .marker_interval = 4 * kBlock,
                                     .min_distance = kBlock,
                                     .distance = 8 * kBlock,
                                     .max_mapped_distance = 64 * kBlock,
                                     .initial_budget = 16 * kBlock};

// A page cache whose reader is slower than the prefill. Each byte of a page is the low byte of its index.
class PrefillPlanTest : public testing::Test {
 protected:
  void read_pages(ByteRange range, bool is_mapped) {
    for (uint64_t offset = range.offset; offset < range.end(); offset += kPage) {
      if (cached.overlaps({offset, kPage})) continue;
      cached.assign({offset, kPage}, {});
      if (const auto marker = plan.record_request({offset, kPage}, is_mapped)) {
        EXPECT_EQ(std::ranges::count(marker->span(), static_cast<uint8_t>(offset / kPage)), kPage);
      } else {
        missed_bytes += kPage;
      }
      store_scheduled_ranges();
    }
  }

  void store_scheduled_ranges() {
    while (!plan.schedule_ranges(kWindow).empty()) {
      while (plan.has_work()) store_range(plan.take_range());
    }
  }

  void store_range(ByteRange range) {
    std::vector<uint8_t> bytes(range.length);
    for (size_t index = 0; index < bytes.size(); ++index) bytes[index] = (range.offset + index) / kPage;
    const ByteRange part = plan.record_load(range.offset, bytes);
    EXPECT_FALSE(cached.overlaps(part));
    EXPECT_LE(part.end(), file_size);
    cached.assign(part, {});
  }

  const uint64_t file_size = 1000 * kBlock + 1;
  PrefillPlan plan{kPrefillOptions, file_size};
  RangeSet cached;
  uint64_t missed_bytes = 0;
};

TEST_F(PrefillPlanTest, ScanMissesOnlyItsStartAndThePartialLastBlock) {
  read_pages({0, file_size}, /*is_mapped=*/false);
  EXPECT_LE(missed_bytes, 6 * kBlock);
}

TEST_F(PrefillPlanTest, ShortReadsStoreNothing) {
  for (uint64_t index = 0; index < 100; ++index) read_pages({index * 4 * kBlock, 3 * kBlock}, /*is_mapped=*/false);
  for (uint64_t index = 100; index < 200; ++index) read_pages({index * 4 * kBlock, kBlock}, /*is_mapped=*/true);
  EXPECT_EQ(cached.byte_count(), missed_bytes);
}

TEST_F(PrefillPlanTest, ShortRunsOfAMappingAddUpToAScan) {
  for (uint64_t index = 0; index < 4; ++index) read_pages({index * 4 * kBlock, 3 * kBlock}, /*is_mapped=*/true);
  EXPECT_GT(cached.byte_count(), 12 * kBlock);
}

TEST_F(PrefillPlanTest, UnreadPagesStayWithinTheBudget) {
  for (uint64_t index = 0; index < 20; ++index) read_pages({index * 50 * kBlock, 8 * kBlock}, /*is_mapped=*/true);
  const uint64_t read_bytes = 160 * kBlock;
  EXPECT_GT(cached.byte_count(), read_bytes);
  EXPECT_LE(cached.byte_count() - read_bytes,
            kPrefillOptions.initial_budget + read_bytes / 4 + kPrefillOptions.marker_interval);
}

TEST_F(PrefillPlanTest, RangeThatTheKernelRequestedMeanwhileIsNotStored) {
  plan.record_request({0, 4 * kBlock}, /*is_mapped=*/false);
  plan.schedule_ranges(kWindow);
  const ByteRange range = plan.take_range();
  plan.record_request({range.offset, kPage}, /*is_mapped=*/false);
  EXPECT_EQ(plan.record_load(range.offset, std::vector<uint8_t>(range.length)).length, 0U);
}

TEST_F(PrefillPlanTest, ExpectedLoadIsPrefilledFromItsOffsetUpToTheMappedDistance) {
  plan.expect_load(100 * kBlock);
  store_scheduled_ranges();
  EXPECT_FALSE(cached.overlaps({0, 100 * kBlock}));
  EXPECT_LE(cached.byte_count(), kPrefillOptions.max_mapped_distance);
  read_pages({100 * kBlock, 500 * kBlock}, /*is_mapped=*/true);
  EXPECT_EQ(missed_bytes, 0U);
}

TEST_F(PrefillPlanTest, ScheduleFollowsTheReaderAndIsTakenInOrder) {
  plan.record_request({500 * kBlock, 4 * kBlock}, /*is_mapped=*/true);
  ASSERT_EQ(plan.schedule_ranges(kBlock), (std::vector<ByteRange>{{505 * kBlock, 3 * kBlock}}));
  plan.record_request({0, 4 * kBlock}, /*is_mapped=*/true);
  plan.record_request({100 * kBlock, 4 * kBlock}, /*is_mapped=*/true);
  ASSERT_EQ(plan.schedule_ranges(kWindow), (std::vector<ByteRange>{{105 * kBlock, 3 * kBlock}}));
  for (const uint64_t index : {505, 506, 507, 105, 106, 107}) EXPECT_EQ(plan.take_range().offset, index * kBlock);
  EXPECT_FALSE(plan.has_work());
}

TEST_F(PrefillPlanTest, MarkerWithoutBytesIsReadFromTheFileAndAdvancesTheScan) {
  plan.expect_load(0);
  store_scheduled_ranges();
  plan.discard_marker_bytes();
  EXPECT_FALSE(plan.record_request({8 * kBlock, kPage}, /*is_mapped=*/true));
  EXPECT_FALSE(plan.schedule_ranges(kWindow).empty());
}

// `reader` scans the file, and the first store blocks until `store_released`.
class PagePrefillerTest : public FileCommitterTest {
 protected:
  PagePrefillerTest() {
    publish_text(std::string(32 * kBlock, 'b'));
    mount.get_kernel().on_store = [this](uint64_t, const Buffer& bytes) {
      EXPECT_EQ(std::ranges::count(bytes.span(), 'b'), bytes.size());
      ++store_count;
      store_released.wait();
    };
    reader = unwrap(mount.open_file(process, name, O_RDONLY));
  }

  void start_scan() {
    DataPath& data_path = mount.get_filesystem().get_data_path();
    ASSERT_TRUE(data_path.read_range(*reader, {0, 4 * kBlock}, IoPath::kPageCache, mount.make_caller(process)));
  }

  void expect_call_to_end_the_stores(const std::function<void()>& call) {
    start_scan();
    wait_until([&] { return store_count == 1; });
    auto result = std::async(std::launch::async, call);
    EXPECT_EQ(result.wait_for(Duration{100}), std::future_status::timeout);
    store_released.count_down();
    result.get();
    const size_t final_count = store_count;
    std::this_thread::sleep_for(Duration{50});
    EXPECT_EQ(store_count, final_count);
  }

  std::atomic<size_t> store_count = 0;
  std::latch store_released{1};
  SimulatedHost mount{*names, *session, locks, store, {.prefill = kPrefillOptions}, kOverlayOptions};
  const ProcessId process = mount.start_process();
  FileHandlePointer reader;
};

TEST_F(PagePrefillerTest, OpenForWritingWaitsForTheRunningStore) {
  FileHandlePointer writer;
  expect_call_to_end_the_stores([&] { writer = unwrap(mount.open_file(process, name, O_WRONLY)); });
  const size_t invalidation_count = mount.get_kernel().page_invalidation_count;
  ASSERT_TRUE(mount.write_text(process, writer, 5 * kBlock, "X"));
  EXPECT_GT(mount.get_kernel().page_invalidation_count, invalidation_count);
}

TEST_F(PagePrefillerTest, TruncationByPathWaitsForTheRunningStore) {
  expect_call_to_end_the_stores([&] {
    EXPECT_TRUE(
        mount.get_filesystem().truncate_file(reader->get_node()->get_id(), nullptr, 1, mount.make_caller(process)));
  });
}

TEST_F(PagePrefillerTest, LastReleaseWaitsForTheRunningStore) {
  expect_call_to_end_the_stores([&] {
    EXPECT_TRUE(mount.close_descriptor(process, reader));
    mount.deliver_releases();
  });
}

TEST_F(PagePrefillerTest, NothingIsStoredBesideAWriter) {
  store_released.count_down();
  unwrap(mount.open_file(process, name, O_WRONLY));
  start_scan();
  std::this_thread::sleep_for(Duration{100});
  EXPECT_EQ(store_count, 0U);
}

}  // namespace
}  // namespace sparsefs::vfs
