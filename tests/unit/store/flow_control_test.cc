#include <gtest/gtest.h>

#include <list>

#include "store/policy/node_health.h"
#include "store/transfer_window.h"
#include "support/manual_clock.h"

namespace sparsefs::store {
namespace {

using namespace std::chrono_literals;

// Returns how many transfers of `size` bytes the window admits at once, and completes each with `latency`.
size_t fill_window(TransferWindow& window, Duration latency, uint64_t size) {
  size_t count = 0;
  while (window.acquire(size, {SteadyClock::now()})) ++count;
  for (size_t index = 0; index < count; ++index) window.release(size, latency, 400ms);
  return count;
}

TEST(TransferWindow, ShrinksUnderQueueingButNeverCloses) {
  TransferWindow window("test", 4);
  const size_t initial_count = fill_window(window, 10ms, kMiB);
  EXPECT_EQ(fill_window(window, 1s, kMiB), initial_count);
  EXPECT_EQ(fill_window(window, 1s, kMiB), initial_count / 2);
  for (int round = 0; round < 10; ++round) fill_window(window, 1s, 4 * kMiB);
  EXPECT_EQ(fill_window(window, 1s, 4 * kMiB), 4);
}

TEST(TransferWindow, GetsThatWaitForAStragglerMakeRoomForAsManyBytesAsHaveArrived) {
  constexpr uint64_t kSize = 12 * kMiB;  // The minimum count exceeds the initial limit.
  TransferWindow window("test", 4);
  std::list<TransferWindow::Progress> gets;
  const auto start_gets = [&] {
    while (window.acquire(kSize, {SteadyClock::now()})) gets.emplace_back(window, kSize);
    return gets.size();
  };
  ASSERT_EQ(start_gets(), 4);
  auto next = gets.begin();
  for (const size_t expected_count : {4, 5, 6, 7, 8, 8, 8}) {
    next++->add_received_bytes(11 * kMiB);
    ASSERT_EQ(start_gets(), expected_count);
  }
  gets.clear();
  for (int index = 0; index < 8; ++index) window.release(kSize, 1s, 400ms);
  EXPECT_EQ(start_gets(), 4);
}

TEST(WindowPolicy, GrowsOnlyWhileTransfersWait) {
  WindowPolicy policy(4);
  const uint64_t initial_limit = policy.limit_bytes();
  for (const bool has_waiters : {false, true}) {
    ASSERT_TRUE(policy.try_start_transfer(kMiB));
    policy.finish_transfer({kMiB, 10ms, 400ms, has_waiters});
    EXPECT_EQ(policy.limit_bytes(), initial_limit + (has_waiters ? kMiB : 0));
  }
}

TEST(WindowPolicy, AdmitsEightTo128Puts) {
  WindowPolicy policy(WindowPolicy::kMinPutCount);
  for (const auto& [latency, expected_count] : {std::pair(10ms, 128), {1000ms, 8}}) {
    int count = 0;
    for (int round = 0; round < 10; ++round) {
      for (count = 0; policy.try_start_transfer(6 * kMiB);) ++count;
      for (int index = 0; index < count; ++index) policy.finish_transfer({6 * kMiB, latency, 400ms, true});
    }
    EXPECT_EQ(count, expected_count);
  }
}

class NodeHealthTest : public testing::Test {
 protected:
  // Lets `duration` pass while node 1 answers its pings.
  void advance_with_answers(Duration duration) {
    clock.advance(duration - 1ms);
    if (!health.try_start_ping(1)) return;
    clock.advance(1ms);
    health.finish_ping(1, true);
  }

  ManualClock clock;
  NodeHealth health{clock};
};

TEST_F(NodeHealthTest, SlowNodeIsUnresponsiveLongBeforeItIsSilent) {
  ASSERT_TRUE(health.try_start_ping(0));
  advance_with_answers(3s);
  EXPECT_TRUE(health.get_condition(0).is_usable());
  advance_with_answers(2s);
  EXPECT_FALSE(health.get_condition(0).is_usable());
  EXPECT_FALSE(health.get_condition(0).is_silent);
  advance_with_answers(6s);
  EXPECT_TRUE(health.get_condition(0).is_silent);
  health.finish_ping(0, true);
  EXPECT_TRUE(health.get_condition(0).is_usable());
}

TEST_F(NodeHealthTest, SilenceContinuesAcrossPingsThatTimeOutButNotAcrossRefusals) {
  for (const Duration failure_delay : {Duration(15s), Duration(1ms)}) {
    ASSERT_TRUE(health.try_start_ping(0));
    clock.advance(failure_delay);
    health.finish_ping(0, false);
    clock.advance(1min);
    ASSERT_TRUE(health.try_start_ping(0));
    EXPECT_FALSE(health.get_condition(0).is_silent);
    advance_with_answers(1s);
    EXPECT_EQ(health.get_condition(0).is_silent, failure_delay == 15s);
    health.finish_ping(0, true);
    clock.advance(1min);
  }
}

TEST_F(NodeHealthTest, OnlyLastingPutFailuresMakeANodeUnusable) {
  const RequestClass put_class{.is_put = true};
  health.record_failure(0, put_class, clock.now());
  EXPECT_TRUE(health.get_condition(0).is_usable());
  clock.advance(1s);
  health.record_failure(0, put_class, clock.now());
  health.record_success(0, {}, clock.now());
  EXPECT_FALSE(health.get_condition(0).is_usable());
  health.record_success(0, put_class, clock.now());
  health.record_failure(0, put_class, clock.now());
  EXPECT_TRUE(health.get_condition(0).is_usable());
}

TEST_F(NodeHealthTest, NodeIsHungAfterTwoTimeoutsWithoutASuccessfulPut) {
  for (const Duration timeout : {Duration(15s), Duration(30s)}) {
    const SteadyClock::time_point start = clock.now();
    clock.advance(timeout);
    health.record_failure(0, {.is_put = true}, start);
    EXPECT_EQ(health.get_condition(0).is_hung, timeout == 30s);
  }
  health.record_success(0, {.is_put = true}, clock.now());
  EXPECT_FALSE(health.get_condition(0).is_hung);
}

TEST_F(NodeHealthTest, OnlyAMinorityOfNodesIsEverSlow) {
  for (NodeIndex node = 0; node < 4; ++node) {
    for (int count = 0; count < 10; ++count) health.record_straggler(node, 4);
  }
  EXPECT_TRUE(health.get_condition(0).is_suspect);
  for (NodeIndex node = 1; node < 4; ++node) EXPECT_FALSE(health.get_condition(node).is_suspect);
}

TEST_F(NodeHealthTest, ThresholdFollowsTheLatencyOfAllNodes) {
  for (NodeIndex node = 0; node < 6; ++node) health.record_success(node, {}, clock.now() - 10s);
  EXPECT_GT(health.get_straggler_threshold({}, 0s), 20s);
  EXPECT_GT(health.get_attempt_timeout({}), 30s);
}

TEST_F(NodeHealthTest, OneSlowSiblingDoesNotSetTheThreshold) {
  const SteadyClock::time_point start = clock.now() - 200ms;
  for (NodeIndex node = 0; node < 5; ++node) health.record_success(node, {}, start);
  clock.advance(2s);
  health.record_success(5, {}, start);
  EXPECT_LT(health.get_straggler_threshold({}, 0s), 2s);
}

TEST_F(NodeHealthTest, OneStragglerSufficesAtANodeThatReportsAQueue) {
  health.record_busy(1);
  for (NodeIndex node = 0; node < 2; ++node) health.record_straggler(node, 12);
  EXPECT_FALSE(health.get_condition(0).is_suspect);
  EXPECT_TRUE(health.get_condition(1).is_suspect);
}

TEST_F(NodeHealthTest, SuccessesRefillTheRetryBudget) {
  while (health.try_consume_retry_token()) continue;
  for (int count = 0; count < 15; ++count) health.record_success(0, {}, clock.now());
  EXPECT_TRUE(health.try_consume_retry_token());
  EXPECT_FALSE(health.try_consume_retry_token());
}

TEST_F(NodeHealthTest, SustainedFailoversAreOneInTwentySuccesses) {
  while (health.try_consume_failover_token()) continue;
  for (int count = 0; count < 30; ++count) health.record_success(0, {}, clock.now());
  EXPECT_TRUE(health.try_consume_failover_token());
  EXPECT_FALSE(health.try_consume_failover_token());
}

TEST_F(NodeHealthTest, HedgesAndRetriesShareOnePercentOfTheSuccesses) {
  EXPECT_FALSE(health.try_consume_hedge_token());
  for (int count = 0; count < 250; ++count) health.record_success(0, {}, clock.now());
  EXPECT_TRUE(health.try_consume_retry_token());
  EXPECT_TRUE(health.try_consume_hedge_token());
  EXPECT_FALSE(health.try_consume_hedge_token());
}

}  // namespace
}  // namespace sparsefs::store
