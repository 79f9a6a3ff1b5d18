#include <gtest/gtest.h>

#include <numeric>

#include "store/policy/down_list_policy.h"
#include "store/policy/request_policy.h"
#include "support/manual_clock.h"

namespace sparsefs::store {
namespace {

using namespace std::chrono_literals;

constexpr HeartbeatReply kTypicalReply{200, 100 * kMiB};

class DownListTest : public testing::Test {
 protected:
  DownListTest() { std::iota(nodes.begin(), nodes.end(), 0); }

  DownList run_heartbeats(Duration duration) {
    DownList list;
    for (; duration > 0s; duration -= DownListPolicy::kHeartbeatInterval) {
      for (const NodeIndex node : nodes) {
        EXPECT_TRUE(policy.try_start_heartbeat(node));
        policy.finish_heartbeat(node, replies[node]);
      }
      clock.advance(DownListPolicy::kHeartbeatInterval);
      list = policy.finish_interval(nodes);
    }
    return list;
  }

  ManualClock clock;
  DownListPolicy policy{clock};
  std::array<NodeIndex, 12> nodes{};
  std::vector<std::optional<HeartbeatReply>> replies{12, kTypicalReply};
};

TEST_F(DownListTest, SilentNodeAndFailedDiskAreListedWithinTwoSecondsAndUntilTheyReturn) {
  run_heartbeats(1s);
  replies[3].reset();
  EXPECT_EQ(run_heartbeats(1s), DownList());
  replies[5] = {.has_disk_error = true};
  EXPECT_EQ(run_heartbeats(1s), (DownList{{3, 5}}));
  replies[3] = replies[5] = kTypicalReply;
  EXPECT_EQ(run_heartbeats(500ms), DownList());
}

TEST_F(DownListTest, MonitorThatReachesAMinorityListsNothing) {
  std::fill_n(replies.begin(), 7, std::nullopt);
  EXPECT_EQ(run_heartbeats(10s), DownList());
}

TEST_F(DownListTest, QueueAloneDoesNotMakeANodeSlow) {
  replies[0] = {10'000, 100 * kMiB};
  replies[1] = {900, 33 * kMiB};
  EXPECT_EQ(run_heartbeats(10s), DownList());
}

TEST_F(DownListTest, SlowNodeIsListedLongerEachTime) {
  for (const Duration penalty : {4s, 16s, 64s, 64s}) {
    replies[2] = {900, 10 * kMiB};
    EXPECT_EQ(run_heartbeats(1s), (DownList{{}, {2}}));
    replies[2] = HeartbeatReply();
    EXPECT_EQ(run_heartbeats(penalty - 500ms), (DownList{{}, {2}}));
    EXPECT_EQ(run_heartbeats(500ms), DownList());
  }
}

TEST_F(DownListTest, RequestToAListedNodeIsHedgedWithoutAToken) {
  NodeHealth health(clock);
  while (health.try_consume_failover_token()) continue;
  RequestPolicy requests(health, clock, nodes.size(), 0, 1);
  const RequestId id = requests.add_request({3, Operation::kPut, {.is_put = true}});
  health.record_down_list(DownList{{3}});
  requests.poll_request(id);
  EXPECT_TRUE(requests.needs_hedge(id));
}

TEST_F(DownListTest, ClientKeepsItsListUntilRepliesHaveLackedOneForItsLifetime) {
  NodeHealth health(clock);
  health.record_down_list(DownList{{3}});
  health.record_down_list(std::nullopt);
  clock.advance(3min);
  EXPECT_TRUE(health.get_condition(3).is_suspect);
  health.record_down_list(std::nullopt);
  EXPECT_FALSE(health.get_condition(3).is_suspect);
}

TEST(DownListText, RoundTripsAndRejectsMalformedInput) {
  for (const DownList& list : {DownList(), DownList{{3, 17}, {5}}, DownList{{}, {0}}}) {
    EXPECT_EQ(DownList::parse(list.serialize()), list);
  }
  for (const char* text : {"", "3", "3,;", ";;", "-1;", ";4294967296", "1 ;"})
    EXPECT_FALSE(DownList::parse(text)) << text;
  EXPECT_FALSE(DownList::parse(DownList{std::vector<NodeIndex>(DownList::kMaxNodeCount + 1)}.serialize()));
}

}  // namespace
}  // namespace sparsefs::store
