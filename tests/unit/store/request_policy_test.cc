#include "store/policy/request_policy.h"

#include <gtest/gtest.h>

#include "support/manual_clock.h"

namespace sparsefs::store {
namespace {

using namespace std::chrono_literals;

constexpr RequestClass kPutClass{.is_put = true, .size_exponent = 4};

class RequestPolicyTest : public testing::Test {
 protected:
  RequestId add_put(NodeIndex node) { return policy.add_request({node, Operation::kPut, kPutClass}); }

  void finish_put(RequestId id, NodeIndex node, SteadyClock::time_point start) {
    health.record_success(node, kPutClass, start);
    policy.record_success(id, clock.now());
  }

  // Polls when the policy asks to, and returns the time until `is_done` accepts an action.
  SteadyClock::duration poll_until(RequestId id, const std::function<bool(const RequestPolicy::Action&)>& is_done) {
    const SteadyClock::time_point start = clock.now();
    while (clock.now() - start < 1h) {
      const RequestPolicy::Action action = policy.poll_request(id);
      if (is_done(action)) break;
      clock.advance(action.next_poll_time - clock.now());
    }
    return clock.now() - start;
  }

  ManualClock clock;
  NodeHealth health{clock};
  RequestPolicy policy{health, clock, 12, 0, 1};
};

TEST_F(RequestPolicyTest, StragglerWithoutAHedgeTokenIsHedgedAfterTwoSeconds) {
  const RequestId straggler = add_put(0);
  clock.advance(1ms);
  finish_put(add_put(0), 0, clock.now());  // The node has not stalled.
  const auto delay = poll_until(straggler, [&](const auto&) { return policy.needs_hedge(straggler); });
  EXPECT_GT(delay, 2s);
  EXPECT_LT(delay, 2500ms);
}

TEST_F(RequestPolicyTest, PutAtAStalledNodeIsHedgedSoonUnlessTheNodeReportsAQueue) {
  const RequestId stalled = add_put(0);
  const RequestId queued = add_put(2);
  health.record_busy(2);
  finish_put(add_put(1), 1, clock.now());
  EXPECT_LT(poll_until(stalled, [&](const auto&) { return policy.needs_hedge(stalled); }), 400ms);
  EXPECT_TRUE(health.get_condition(0).is_suspect);
  while (health.try_consume_failover_token()) continue;
  EXPECT_GT(poll_until(queued, [&](const auto&) { return policy.needs_hedge(queued); }), 1500ms);
}

TEST_F(RequestPolicyTest, PutIsHedgedSoonerOnceTheOtherUploadsHaveEnded) {
  const auto measure_delay = [&](NodeIndex node, uint64_t remaining_bytes) {
    const SteadyClock::time_point start = clock.now();
    health.record_start(node, 16 * kMiB + remaining_bytes);
    const RequestId id = add_put(node);
    clock.advance(400ms);
    finish_put(add_put(node), node, start);
    health.record_end(node, 16 * kMiB);
    const auto delay = poll_until(id, [&](const auto&) { return policy.needs_hedge(id); });
    health.record_end(node, remaining_bytes);
    return delay;
  };
  EXPECT_LT(measure_delay(0, kMiB), 350ms);
  EXPECT_GT(measure_delay(1, 64 * kMiB), 1s);
}

TEST_F(RequestPolicyTest, ShortFragmentIsComparedWithItsLargerSiblings) {
  const RequestId id = policy.add_request({0, Operation::kPut, {.is_put = true, .size_exponent = 3}});
  finish_put(add_put(1), 1, clock.now());
  EXPECT_LT(poll_until(id, [&](const auto&) { return policy.needs_hedge(id); }), 400ms);
}

TEST_F(RequestPolicyTest, StalledNodesCauseNoMoreHedgesThanTheBudget) {
  for (NodeIndex node = 0; node < 500; ++node) add_put(node % 11 + 1);
  finish_put(add_put(0), 0, clock.now());
  clock.advance(1s);
  size_t hedge_count = 0;
  for (RequestId id = 0; id < 500; ++id) {
    policy.poll_request(id);
    hedge_count += policy.needs_hedge(id);
  }
  EXPECT_EQ(hedge_count, 64);
}

TEST_F(RequestPolicyTest, LoneGetIsHedgedOnlyIfThePathToItsNodeIsFast) {
  const RequestClass get_class{.size_exponent = 4};
  const RequestId hung_disk = policy.add_request({0, Operation::kGet, get_class});
  const RequestId slow_path = policy.add_request({1, Operation::kGet, get_class});
  for (const NodeIndex node : {0, 1}) ASSERT_TRUE(health.try_start_ping(node));
  clock.advance(1ms);
  health.finish_ping(0, true);
  clock.advance(400ms);
  health.finish_ping(1, true);
  EXPECT_LT(poll_until(hung_disk, [&](const auto&) { return policy.needs_hedge(hung_disk); }), 400ms);
  policy.poll_request(slow_path);
  EXPECT_FALSE(policy.needs_hedge(slow_path));
}

TEST_F(RequestPolicyTest, AttemptIsRestartedOnceAfterItsNodeAnswersOnlyANewConnection) {
  const RequestId id = add_put(0);
  for (const bool is_first : {true, false}) {
    ASSERT_TRUE(health.try_start_ping(0));
    EXPECT_FALSE(health.try_start_reconnection(0));
    clock.advance(2s);
    ASSERT_TRUE(health.try_start_reconnection(0));
    ASSERT_TRUE(health.record_reconnection(0));
    ASSERT_EQ(policy.poll_request(id).cancels_attempt, is_first);
    if (is_first) policy.record_failure(id, ErrorCode::kCancelled, ReplySource::kTransport);
    EXPECT_EQ(policy.poll_request(id).sends_attempt, is_first);
    EXPECT_FALSE(health.get_condition(0).is_suspect);
  }
}

TEST_F(RequestPolicyTest, StragglerWithAHedgeTokenIsHedgedAtItsThreshold) {
  const RequestId straggler = add_put(0);
  for (int count = 0; count < 101; ++count) finish_put(add_put(1), 1, clock.now());
  EXPECT_EQ(poll_until(straggler, [&](const auto&) { return policy.needs_hedge(straggler); }), 100ms);
}

TEST_F(RequestPolicyTest, UniformlySlowRequestsTimeOutWithoutAHedge) {
  const RequestId id = add_put(0);
  add_put(1);
  EXPECT_GE(poll_until(id, &RequestPolicy::Action::cancels_attempt), 15s);
  EXPECT_FALSE(policy.needs_hedge(id));
  policy.record_failure(id, ErrorCode::kUnavailable, ReplySource::kTransport);
  EXPECT_FALSE(policy.is_pending(id));
  EXPECT_TRUE(policy.has_timed_out(id));
}

TEST_F(RequestPolicyTest, AttemptAtANodeWithAQueueRunsUntilTheMaximumTimeout) {
  const RequestId id = add_put(0);
  const auto delay = poll_until(id, [&](const RequestPolicy::Action& action) {
    health.record_busy(0);
    return action.cancels_attempt;
  });
  EXPECT_GE(delay, RequestPolicy::kMaxAttemptTimeout);
  EXPECT_LT(delay, RequestPolicy::kMaxAttemptTimeout + 1s);
}

TEST_F(RequestPolicyTest, AttemptCountDependsOnTheSourceOfTheError) {
  NodeIndex node = 0;
  for (const auto& [source, expected_count] :
       {std::pair(ReplySource::kTransport, 2), {ReplySource::kNode, 6}, {ReplySource::kOverloadedNode, 50}}) {
    const RequestId id = add_put(node++);
    int attempt_count = 1;
    for (; attempt_count < 50; ++attempt_count) {
      policy.record_failure(id, ErrorCode::kUnavailable, source);
      if (!policy.is_pending(id)) break;
      EXPECT_LE(poll_until(id, &RequestPolicy::Action::sends_attempt), 3200ms);
    }
    EXPECT_EQ(attempt_count, expected_count);
  }
}

TEST_F(RequestPolicyTest, RoundTripTimeIsThatOfTheFarthestNodeThatServedTheCall) {
  for (const auto& [node, latency] : {std::pair(1, 1ms), {1, 500ms}, {1, 500ms}, {2, 1ms}, {0, 1ms}, {0, 500ms}}) {
    clock.advance(1s);
    ASSERT_TRUE(health.try_start_ping(node));
    clock.advance(latency);
    health.finish_ping(node, true);
  }
  finish_put(add_put(0), 0, clock.now() - 600ms);
  EXPECT_EQ(policy.compute_round_trip_time(), 1ms);
  finish_put(add_put(1), 1, clock.now() - 600ms);
  EXPECT_EQ(policy.compute_round_trip_time(), 500ms);
}

}  // namespace
}  // namespace sparsefs::store
