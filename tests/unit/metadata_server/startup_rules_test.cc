#include "metadata_server/startup_rules.h"

#include <gtest/gtest.h>

namespace sparsefs::metadata_server {
namespace {

using enum StartupState::Phase;
using enum StartupStep;
using Steps = std::vector<StartupStep>;

// Returns the step of each waiting member.
Steps choose_steps(const std::vector<StartupState>& states) {
  Steps steps;
  for (size_t index = 0; index < states.size(); ++index) {
    if (states[index].phase == kWaiting) steps.push_back(choose_startup_step(states, index));
  }
  return steps;
}

TEST(StartupRulesTest, ExactlyAQuorumStartsNewestLogFirst) {
  const StartupState empty{.phase = kWaiting, .has_seen_full_stop = true};
  const StartupState older{.phase = kWaiting, .log = {2, 900}, .has_seen_full_stop = true};
  const StartupState newer{.phase = kWaiting, .log = {3, 50}, .has_seen_full_stop = true};
  const StartupState running{kRunning};
  EXPECT_EQ(choose_steps({older, newer, newer}), (Steps{kWait, kStartFromDisk, kWait}));
  EXPECT_EQ(choose_steps({older, running, newer}), (Steps{kWait, kStartFromDisk}));
  EXPECT_EQ(choose_steps({newer, running, running}), Steps{kWait});
  EXPECT_EQ(choose_steps({newer, newer, {kUnreachable}}), (Steps{kWait, kWait}));
  EXPECT_EQ(choose_steps({empty, empty, running}), (Steps{kWait, kWait}));
  EXPECT_EQ(choose_steps({empty, empty, older}), (Steps{kWait, kWait, kStartFromDisk}));
  EXPECT_EQ(choose_steps({older}), Steps{kStartFromDisk});
}

TEST(StartupRulesTest, MemberWithoutDataStartsOnlyAsAListedVoterAndIfAMinorityOfDisksIsLost) {
  const StartupState lost{.phase = kWaiting, .has_seen_full_stop = true, .voter = {1, 2}};
  const StartupState learner{.phase = kWaiting, .has_seen_full_stop = true, .is_joining = true};
  const StartupState running{kRunning};
  EXPECT_EQ(choose_steps({learner, lost, running}), (Steps{kWait, kStartFromDisk}));
  EXPECT_EQ(choose_steps({lost, lost, running}), (Steps{kWait, kWait}));
}

TEST(StartupRulesTest, OnlyTheFirstMemberStartsWithoutBeingListedAsAVoter) {
  const StartupState unlisted{.phase = kWaiting, .log = {3, 50}, .has_seen_full_stop = true, .member_id = 1};
  const StartupState lost{.phase = kWaiting, .has_seen_full_stop = true, .voter = {1, 2}};
  const StartupState older{.phase = kWaiting, .log = {2, 900}, .has_seen_full_stop = true};
  EXPECT_EQ(choose_steps({unlisted, lost, older}), (Steps{kStartFromDisk, kWait, kWait}));
  EXPECT_EQ(choose_steps({unlisted, lost, {kRunning}}), (Steps{kWait, kStartFromDisk}));
}

TEST(StartupRulesTest, BootstrapNeedsEveryMemberToHaveSeenNoData) {
  const StartupState empty{kWaiting};
  const StartupState agreed{.phase = kWaiting, .bootstrap_token = 7};
  EXPECT_EQ(choose_steps({empty, agreed, {kWaiting, {1, 3}}}), Steps(3, kAgreeToBootstrap));
  EXPECT_EQ(choose_steps({agreed, agreed, {kRunning}}), Steps(2, kBootstrap));
  EXPECT_EQ(choose_steps({agreed, empty, {kRunning}}), Steps(2, kWait));
  EXPECT_EQ(choose_steps({agreed, agreed, {kUnreachable}}), Steps(2, kWait));
}

TEST(StartupRulesTest, BootstrapUsesTheTokenOfTheFirstMember) {
  std::vector<StartupState> states{{kWaiting}, {kWaiting}, {kWaiting}};
  states[1].bootstrap_token = states[2].bootstrap_token = 7;
  EXPECT_EQ(choose_bootstrap_token(states, 1), 0);
  states[0].bootstrap_token = choose_bootstrap_token(states, 0);
  EXPECT_EQ(choose_steps(states), Steps(3, kAgreeToBootstrap));
  for (size_t index = 0; index < 3; ++index) states[index].bootstrap_token = choose_bootstrap_token(states, index);
  EXPECT_EQ(choose_steps(states), Steps(3, kBootstrap));
}

TEST(StartupRulesTest, VotersAreOutdatedIfTwoQuorumsCanBeDisjoint) {
  EXPECT_FALSE(has_outdated_voters({1, 2, 3}, {1, 2, 3}));
  EXPECT_FALSE(has_outdated_voters({1, 2, 3}, {1, 2, 3, 4}));
  EXPECT_FALSE(has_outdated_voters({1, 2, 3}, {1, 2}));
  EXPECT_FALSE(has_outdated_voters({1}, {1}));
  EXPECT_TRUE(has_outdated_voters({1}, {1, 2}));
  EXPECT_TRUE(has_outdated_voters({1, 2, 3}, {1, 2, 4}));
  EXPECT_TRUE(has_outdated_voters({1, 2, 3}, {1, 2, 3, 4, 5}));
  EXPECT_TRUE(has_outdated_voters({1, 2, 3, 4, 5}, {1, 2, 3}));
}

TEST(StartupRulesTest, OnlyAMemberWithoutDataAcceptsAnotherCluster) {
  const auto list_phases = [](std::vector<StartupState> states) {
    exclude_foreign_members(states, 0);
    return std::pair(states[1].phase, states[2].phase);
  };
  const StartupState own{.phase = kWaiting, .log = {2, 9}, .cluster_id = 1};
  const StartupState foreign{.phase = kWaiting, .log = {3, 9}, .cluster_id = 2};
  const StartupState failed_bootstrap{.phase = kWaiting, .log = {1, 3}, .cluster_id = 3};
  const StartupState running{.phase = kRunning, .cluster_id = 2};
  EXPECT_EQ(list_phases({own, foreign, running}), std::pair(kUnreachable, kUnreachable));
  EXPECT_EQ(list_phases({foreign, failed_bootstrap, running}), std::pair(kWaiting, kRunning));
  EXPECT_EQ(list_phases({failed_bootstrap, foreign, running}), std::pair(kWaiting, kRunning));
}

}  // namespace
}  // namespace sparsefs::metadata_server
