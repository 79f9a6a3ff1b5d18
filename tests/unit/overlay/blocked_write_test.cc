#include <sys/resource.h>

#include <csignal>
#include <list>

#include "base/metrics.h"
#include "overlay/open_file_fixture.h"

namespace sparsefs::overlay {
namespace {

// Makes every write to a file fail.
class ScopedWriteFailure {
 public:
  ScopedWriteFailure() {
    getrlimit(RLIMIT_FSIZE, &previous_limit_);
    const rlimit limit{0, previous_limit_.rlim_max};
    setrlimit(RLIMIT_FSIZE, &limit);
  }
  ~ScopedWriteFailure() {
    setrlimit(RLIMIT_FSIZE, &previous_limit_);
    std::signal(SIGXFSZ, previous_handler_);
  }

 private:
  const sighandler_t previous_handler_ = std::signal(SIGXFSZ, SIG_IGN);
  rlimit previous_limit_{};
};

class BlockedWriteTest : public testing::Test {
 protected:
  struct Write {
    Write(StagingArea& area, Bytes contents)
        : bytes(std::move(contents)), data(Buffer::copy_from(bytes)), blocked_write(area, data) {}

    const Bytes bytes;
    WriteData data;
    const StagingArea::BlockedWrite blocked_write;
  };

  const Write& block_write() {
    Bytes bytes(1 + random_() % (writes_.size() % 8 == 0 ? kMiB : 9000));
    std::ranges::generate(bytes, std::ref(random_));
    return writes_.emplace_back(*area_, std::move(bytes));
  }

  void stage_and_check_oldest_write() {
    const Write& write = writes_.front();
    Bytes actual(write.bytes.size());
    EXPECT_TRUE(area_->try_write(write.data).value().read(actual));
    EXPECT_TRUE(actual == write.bytes);
    writes_.pop_front();
  }

  const std::unique_ptr<StagingArea> area_ = StagingArea::create(testing::TempDir(), 8 * kMiB, 0).value();
  std::list<Write> writes_;
  std::mt19937 random_{1};
};

TEST_F(BlockedWriteTest, WritesBeyondTheLimitWaitOnDiskAndKeepTheirBytes) {
  for (int round = 0; round < 2; ++round) {
    for (size_t index = 0; index < 128; ++index) {
      EXPECT_EQ(block_write().data.get_buffer().empty(), index >= StagingArea::kMinBlockedBufferCount);
    }
    EXPECT_EQ(area_->get_used_bytes(), 0);
    while (!writes_.empty()) {
      stage_and_check_oldest_write();
      area_->trim_if_idle(Duration::zero());
    }
  }
}

TEST_F(BlockedWriteTest, FailedDiskWriteKeepsTheBufferAndCountsNoBytes) {
  while (writes_.size() < StagingArea::kMinBlockedBufferCount) block_write();
  auto& spilled_bytes = get_counter("spilled_bytes", "");
  auto& overflow_bytes = get_counter("overflow_bytes", "");
  const double initial_spilled_bytes = spilled_bytes.Value();
  const double initial_overflow_bytes = overflow_bytes.Value();
  Result<StagedBytes> staged;
  {
    const ScopedWriteFailure failure;
    staged = area_->try_write(block_write().data);
  }
  EXPECT_FALSE(staged);
  EXPECT_EQ(spilled_bytes.Value(), initial_spilled_bytes);
  EXPECT_EQ(overflow_bytes.Value(), initial_overflow_bytes);
  const size_t write_count = writes_.size();
  while (!writes_.empty()) stage_and_check_oldest_write();
  EXPECT_EQ(spilled_bytes.Value(), initial_spilled_bytes + write_count * kMiB);
}

TEST(BacklogTest, WaitEndsIfEachAttemptOfAFoldStoresOnlyAPartOfTheTree) {
  OverlayOptions options = kSmallLimits;
  options.io_timeout = std::chrono::seconds(1);
  std::atomic<bool> is_full = false;
  std::atomic<size_t> request_count = 0;
  OpenFileFixture fixture(1, options);
  fixture.backend.store.before_request = [&]() -> Status {
    return is_full && ++request_count % 2 == 0 ? make_error(ErrorCode::kNoSpace, "the store is full") : Status();
  };
  fixture.write(0, fixture.generate_bytes(kMaxModelSize));
  ASSERT_TRUE(fixture.retry_call([&] { return fixture.flush(); }));
  is_full = true;

  // Holes need no upload, so only the fold sends requests. Stopping the wait would give kCancelled.
  std::stop_source stop_source;
  const std::jthread watchdog([&](const std::stop_token& stop_token) {
    sleep_unless_stopped(std::chrono::minutes(1), stop_token);
    stop_source.request_stop();
  });
  Status status;
  for (uint64_t offset = 0; status && offset < kMaxModelSize; offset += 100) {
    ASSERT_TRUE(fixture.file->allocate_range({offset, 10}, /*clear=*/true, /*extend=*/false));
    status = fixture.file->wait_for_backlog(stop_source.get_token());
  }
  EXPECT_TRUE(has_error_code(status, ErrorCode::kNoSpace) || has_error_code(status, ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace sparsefs::overlay
