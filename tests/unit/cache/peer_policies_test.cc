#include <gtest/gtest.h>

#include "cache/peer/download_window.h"
#include "cache/peer/upload_policy.h"
#include "support/manual_clock.h"
#include "support/wait.h"

namespace sparsefs::cache {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kLinkRate = 100 * kMiB;

TEST(UploadPolicyTest, ServesNothingWhileTheHostHasPuts) {
  ManualClock clock;
  bool has_puts = true;
  UploadPolicy policy(clock, [&] { return has_puts; }, 0);
  EXPECT_EQ(policy.get_share(), 0);
  has_puts = false;
  EXPECT_EQ(policy.get_share(), kFullShare);
}

TEST(UploadPolicyTest, LowersItsShareForAWhileOnlyIfItsTotalRateIsLow) {
  ManualClock clock;
  UploadPolicy policy(clock, [] { return false; }, 0);
  for (int index = 0; index < 50; ++index, clock.advance(10ms)) ASSERT_TRUE(policy.reserve_upload(kMiB, clock.now()));
  policy.record_missed_rate(kLinkRate);
  EXPECT_EQ(policy.get_share(), kFullShare);
  policy.record_missed_rate(2 * kLinkRate);
  EXPECT_GT(policy.get_share(), 10);
  EXPECT_LT(policy.get_share(), 50);
  clock.advance(1min);
  EXPECT_EQ(policy.get_share(), kFullShare);
}

TEST(UploadPolicyTest, DelaysTheNextUploadByTheRate) {
  ManualClock clock;
  UploadPolicy policy(clock, [] { return false; }, kMiB);
  EXPECT_EQ(policy.reserve_upload(kMiB, clock.now()), clock.now());
  EXPECT_FALSE(policy.reserve_upload(1, clock.now() + 10ms));
  EXPECT_EQ(policy.reserve_upload(1, clock.now() + 2s), clock.now() + 1s);
}

class DownloadEstimatorTest : public testing::Test {
 protected:
  void receive_from_store(uint64_t rate) {
    const auto transfer = estimator_.start_transfer(4 * kMiB, now_);
    estimator_.record_store_start();
    now_ += std::chrono::nanoseconds(transfer.size * std::nano::den / rate);
    estimator_.finish_store_transfer(transfer, transfer.size, now_);
  }

  // Returns the verdicts of two seconds, combined.
  DownloadEstimator::Verdict receive_from_peer(uint64_t rate, uint64_t source_rate = kLinkRate) {
    DownloadEstimator::Verdict result;
    for (const Deadline end = now_ + 2s; now_ < end;) {
      const auto transfer = estimator_.start_transfer(kMiB / 2, now_);
      now_ += std::chrono::nanoseconds(transfer.size * std::nano::den / rate);
      const auto verdict = estimator_.finish_peer_transfer(transfer, transfer.size, "peer:1", kMiB, source_rate, now_);
      result.missed_rate = std::max(result.missed_rate, verdict.missed_rate);
      result.needs_store_sample |= verdict.needs_store_sample;
      result.is_download_slow |= verdict.is_download_slow;
    }
    return result;
  }

  DownloadEstimator estimator_;
  Deadline now_{1h};
};

TEST_F(DownloadEstimatorTest, ReportsOnlyAPeerThatIsFarSlowerThanTheStore) {
  receive_from_store(kLinkRate);
  EXPECT_EQ(receive_from_peer(kLinkRate * 0.85).missed_rate, 0);
  const uint64_t missed_rate = receive_from_peer(kLinkRate / 2).missed_rate;
  EXPECT_NEAR(missed_rate, kLinkRate, kLinkRate / 10.0);
}

TEST_F(DownloadEstimatorTest, StopsReportingOnceItsOwnLinkHasBecomeSlower) {
  receive_from_store(kLinkRate);
  for (int count = 0; count < 3; ++count) receive_from_peer(kLinkRate / 4);
  EXPECT_EQ(receive_from_peer(kLinkRate / 4).missed_rate, 0);
}

TEST_F(DownloadEstimatorTest, NewHostSamplesTheStoreOnceToJudgeItsPeer) {
  const auto verdict = receive_from_peer(kLinkRate / 10);
  EXPECT_TRUE(verdict.needs_store_sample);
  EXPECT_EQ(verdict.missed_rate, 0);
  EXPECT_FALSE(receive_from_peer(kLinkRate / 10).needs_store_sample);
  receive_from_store(kLinkRate);
  EXPECT_GT(receive_from_peer(kLinkRate / 10).missed_rate, 0);
}

TEST_F(DownloadEstimatorTest, FindsThatItsOwnLinkIsSlow) {
  receive_from_store(kLinkRate / 10);
  EXPECT_FALSE(receive_from_peer(kLinkRate / 10, kLinkRate / 10).is_download_slow);
  EXPECT_TRUE(receive_from_peer(kLinkRate / 10, kLinkRate).is_download_slow);
}

TEST_F(DownloadEstimatorTest, WindowFollowsTheRate) {
  EXPECT_LT(estimator_.get_window_size(), 2 * kMiB);
  receive_from_store(20 * kLinkRate);
  EXPECT_GT(estimator_.get_window_size(), 20 * kMiB);
}

TEST(DownloadWindowTest, TimeoutFollowsTheLatencyWithinItsBounds) {
  const PeerTimeouts timeouts;
  DownloadWindow window(timeouts);
  EXPECT_EQ(window.get_response_timeout(), timeouts.initial_response);
  window.record_latency(1ms);
  EXPECT_EQ(window.get_response_timeout(), timeouts.min_response);
  window.record_latency(1min);
  EXPECT_EQ(window.get_response_timeout(), timeouts.max_response);
}

TEST(DownloadWindowTest, GetsAreWholeAndBoundedUntilTheHostRelays) {
  DownloadWindow window({});
  const DownloadWindow::Fetch fetch(window, {}, Priority::kDemandRead);
  const auto start_transfer = [&](Duration timeout) {
    return window.start_transfer(fetch, DownloadWindow::Source::kStore, 4 * kMiB, {make_deadline(timeout)});
  };
  int whole_get_count = 0;
  while (const auto transfer = start_transfer(10ms)) {
    ASSERT_EQ(transfer->size, 4 * kMiB);
    ASSERT_LT(++whole_get_count, 100);
  }
  EXPECT_GT(whole_get_count, 1);
  wait_until([&] {
    window.record_block_request({}, 1);
    return start_transfer(10ms).value_or(DownloadWindow::Transfer{.size = kMiB}).size < kMiB;
  });
}

TEST(DownloadWindowTest, GetsThatNeverEndDoNotBlockADemandRead) {
  DownloadWindow window({});
  const DownloadWindow::Fetch fetch(window, {}, Priority::kDemandRead);
  for (int index = 0; index < 16; ++index) {
    ASSERT_TRUE(window.start_transfer(fetch, DownloadWindow::Source::kStore, 4 * kMiB, {make_deadline(60s)}));
  }
}

TEST(DownloadWindowTest, PassesOnTheFetchCountOfTheNarrowestWaitingHost) {
  DownloadWindow window({});
  const format::ChunkRef chunk{.length = 1};
  DownloadWindow::Fetch awaited(window, chunk, Priority::kReadAhead);
  DownloadWindow::Fetch other(window, {}, Priority::kReadAhead);
  window.record_block_request(chunk, 1);
  EXPECT_EQ(awaited.get_min_fetch_count(), 1);
  EXPECT_EQ(other.get_min_fetch_count(), 2);
}

}  // namespace
}  // namespace sparsefs::cache
