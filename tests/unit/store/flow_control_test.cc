#include <gtest/gtest.h>

#include <thread>

#include "store/cluster/node_health.h"
#include "store/transfer_window.h"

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
  TransferWindow window("test");
  const size_t initial_count = fill_window(window, 10ms, kMiB);
  EXPECT_EQ(fill_window(window, 1s, kMiB), initial_count);
  EXPECT_EQ(fill_window(window, 1s, kMiB), initial_count / 2);
  for (int round = 0; round < 10; ++round) fill_window(window, 1s, 4 * kMiB);
  EXPECT_EQ(fill_window(window, 1s, 4 * kMiB), 4);
}

TEST(NodeHealth, OnlyAMinorityOfNodesIsEverSlow) {
  NodeHealth health;
  for (NodeIndex node = 0; node < 4; ++node) {
    for (int count = 0; count < 10; ++count) health.record_straggler(node, 4);
  }
  EXPECT_TRUE(health.is_suspect(0));
  for (NodeIndex node = 1; node < 4; ++node) EXPECT_FALSE(health.is_suspect(node));
}

TEST(NodeHealth, ThresholdFollowsTheLatencyOfAllNodes) {
  NodeHealth health;
  for (NodeIndex node = 0; node < 6; ++node) health.record_success(node, {}, SteadyClock::now() - 10s);
  EXPECT_GT(health.get_straggler_threshold({}, 0s), 20s);
  EXPECT_GT(health.get_attempt_timeout({}), 30s);
}

TEST(NodeHealth, OneSlowSiblingDoesNotSetTheThreshold) {
  NodeHealth health;
  const SteadyClock::time_point start = SteadyClock::now() - 200ms;
  for (NodeIndex node = 0; node < 5; ++node) health.record_success(node, {}, start);
  std::this_thread::sleep_for(2s);
  health.record_success(5, {}, start);
  EXPECT_LT(health.get_straggler_threshold({}, 0s), 2s);
}

TEST(NodeHealth, OneStragglerSufficesAtANodeThatReportsAQueue) {
  NodeHealth health;
  health.record_busy(1);
  for (NodeIndex node = 0; node < 2; ++node) health.record_straggler(node, 12);
  EXPECT_FALSE(health.is_suspect(0));
  EXPECT_TRUE(health.is_suspect(1));
}

TEST(NodeHealth, SuccessesRefillTheRetryBudget) {
  NodeHealth health;
  while (health.try_consume_retry_token()) continue;
  for (int count = 0; count < 15; ++count) health.record_success(0, {}, SteadyClock::now());
  EXPECT_TRUE(health.try_consume_retry_token());
  EXPECT_FALSE(health.try_consume_retry_token());
}

TEST(NodeHealth, SustainedFailoversAreOneInTwentySuccesses) {
  NodeHealth health;
  while (health.try_consume_failover_token()) continue;
  for (int count = 0; count < 30; ++count) health.record_success(0, {}, SteadyClock::now());
  EXPECT_TRUE(health.try_consume_failover_token());
  EXPECT_FALSE(health.try_consume_failover_token());
}

TEST(NodeHealth, HedgesAndRetriesShareOnePercentOfTheSuccesses) {
  NodeHealth health;
  EXPECT_FALSE(health.try_consume_hedge_token());
  for (int count = 0; count < 250; ++count) health.record_success(0, {}, SteadyClock::now());
  EXPECT_TRUE(health.try_consume_retry_token());
  EXPECT_TRUE(health.try_consume_hedge_token());
  EXPECT_FALSE(health.try_consume_hedge_token());
}

}  // namespace
}  // namespace sparsefs::store
