#include "etcd/member_selector.h"

#include <gtest/gtest.h>

#include "support/manual_clock.h"

namespace sparsefs::etcd {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kTerm = 5;

// Three healthy members, of which member 0 is the leader.
class MemberSelectorTest : public testing::Test {
 protected:
  MemberSelectorTest() {
    selector.report_reply(selector.start_attempt(), kTerm);
    for (size_t index = 0; index < 3; ++index) selector.report_status(index, ProbeResult{kTerm, index == 0}, 1ms);
  }

  // Waits for `duration` with one attempt. Each probe is answered at once, and reported with `probe_latency`.
  int count_probes(Duration duration, Duration probe_latency) {
    const auto attempt = selector.start_attempt();
    int probe_count = 0;
    for (; clock.now() < attempt.start_time + duration; clock.advance(10ms)) {
      if (const auto index = selector.start_election_probe(attempt)) {
        ++probe_count;
        selector.report_status(*index, ProbeResult{kTerm, *index == 0}, probe_latency);
      }
    }
    EXPECT_FALSE(selector.has_term_changed(attempt));
    selector.report_reply(attempt, kTerm);
    return probe_count;
  }

  ManualClock clock;
  MemberSelector selector{3, 0, clock};
};

TEST_F(MemberSelectorTest, ElectionEndsEarlierAttemptsWithoutBlamingTheirMember) {
  selector.report_failure(selector.start_attempt());
  const auto attempt = selector.start_attempt();
  ASSERT_EQ(attempt.index, 1);
  selector.report_status(1, ProbeResult{kTerm + 1, true}, 1ms);
  EXPECT_TRUE(selector.has_term_changed(attempt));
  selector.report_failure(attempt);
  const auto next_attempt = selector.start_attempt();
  EXPECT_EQ(next_attempt.index, 1);
  EXPECT_FALSE(selector.has_term_changed(next_attempt));
}

TEST_F(MemberSelectorTest, ReadsAreProposedOnlyAfterAnElection) {
  EXPECT_FALSE(selector.start_attempt().proposes_reads);
  selector.report_reply(selector.start_attempt(), kTerm + 1);
  clock.advance(8s);
  EXPECT_TRUE(selector.start_attempt().proposes_reads);
  clock.advance(8s);
  EXPECT_FALSE(selector.start_attempt().proposes_reads);
}

TEST_F(MemberSelectorTest, ReadsAreNotProposedToAnEtcdThatServesThemAfterAnElection) {
  selector.report_status(1, ProbeResult{.term = kTerm + 1, .may_stall_reads = false}, 1ms);
  EXPECT_FALSE(selector.start_attempt().proposes_reads);
  EXPECT_EQ(selector.get_recent_term(), kTerm + 1);
}

TEST_F(MemberSelectorTest, SlowReplyDoesNotMoveToThePreviousLeader) {
  selector.report_status(2, ProbeResult{kTerm + 1, true}, 1ms);
  selector.report_status(0, ProbeResult{kTerm, true}, 1ms);
  const auto attempt = selector.start_attempt();
  clock.advance(1s);
  selector.report_reply(attempt, kTerm + 1);
  EXPECT_EQ(selector.start_attempt().index, 2);
}

TEST_F(MemberSelectorTest, SilentMemberHasOneProbeAtATime) {
  clock.advance(5s);
  const auto attempt = selector.start_attempt();
  ASSERT_EQ(selector.start_election_probe(attempt), 1);
  for (int count = 0; count < 3; ++count) {
    clock.advance(300ms);
    ASSERT_EQ(selector.start_election_probe(attempt), 2);
    selector.report_status(2, std::nullopt, 1ms);
  }
}

TEST_F(MemberSelectorTest, StalledClusterIsProbedEvery100MillisecondsAndThenLessOften) {
  EXPECT_EQ(count_probes(600ms, 0ms), 6);
  clock.advance(5s);
  EXPECT_LE(count_probes(8s, 0ms), 24);
}

TEST_F(MemberSelectorTest, BusyClusterGetsFewProbes) {
  EXPECT_EQ(count_probes(1200ms, 300ms), 1);
  EXPECT_EQ(count_probes(1200ms, 300ms), 0);
  EXPECT_EQ(count_probes(5s, 1s), 2);
}

TEST_F(MemberSelectorTest, ClusterIsOverloadedOnlyAtAHighRateOfEntries) {
  const auto attempt = selector.start_attempt();
  for (const uint64_t applied_index : {0, 400, 800}) {
    clock.advance(1s);
    selector.report_status(1, ProbeResult{kTerm, false, applied_index}, 1ms);
    EXPECT_FALSE(selector.is_overloaded(attempt));
  }
  clock.advance(100ms);
  selector.report_status(1, ProbeResult{kTerm, false, 1200}, 1ms);
  EXPECT_TRUE(selector.is_overloaded(attempt));
  selector.report_status(1, ProbeResult{kTerm + 1, true, 1201}, 1ms);
  EXPECT_FALSE(selector.is_overloaded(attempt));
}

TEST_F(MemberSelectorTest, ClusterIsOverloadedWhileNoOtherMemberAnswers) {
  const auto attempt = selector.start_attempt();
  for (const size_t index : {1, 2}) {
    EXPECT_FALSE(selector.is_overloaded(attempt));
    clock.advance(300ms);
    ASSERT_EQ(selector.start_election_probe(attempt), index);
  }
  EXPECT_TRUE(selector.is_overloaded(attempt));
  selector.report_status(2, ProbeResult{kTerm, false}, 1ms);
  EXPECT_FALSE(selector.is_overloaded(attempt));
}

TEST_F(MemberSelectorTest, SearchForTheLeaderWaitsForTheEndOfABurst) {
  for (int count = 0; count < 3; ++count) {
    const auto attempt = selector.start_attempt();
    EXPECT_FALSE(attempt.probes_other_members);
    clock.advance(2s);
    selector.report_reply(attempt, kTerm);
  }
  clock.advance(1s);
  EXPECT_TRUE(selector.start_attempt().probes_other_members);
  EXPECT_FALSE(selector.start_attempt().probes_other_members);
}

TEST_F(MemberSelectorTest, TermFallsWithANewClusterButNotWithALateReply) {
  const auto late_attempt = selector.start_attempt();
  selector.report_status(1, ProbeResult{kTerm + 1, true}, 1ms);
  selector.report_reply(late_attempt, kTerm);
  const auto attempt = selector.start_attempt();
  EXPECT_EQ(attempt.term, kTerm + 1);
  selector.report_reply(attempt, 2);
  EXPECT_EQ(selector.start_attempt().term, 2);
}

}  // namespace
}  // namespace sparsefs::etcd
