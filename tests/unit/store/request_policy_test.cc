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
  finish_put(add_put(1), 1, clock.now());
  const auto delay = poll_until(straggler, [&](const auto&) { return policy.needs_hedge(straggler); });
  EXPECT_GT(delay, 2s);
  EXPECT_LT(delay, 2500ms);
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
