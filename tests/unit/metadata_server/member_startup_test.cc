#include "metadata_server/member_startup.h"

#include <fcntl.h>

#include "base/file.h"
#include "support/etcd_fixture.h"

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

TEST(MemberStartupTest, ExactlyAQuorumStartsNewestLogFirst) {
  const StartupState empty{kWaiting};
  const StartupState older{kWaiting, {2, 900}};
  const StartupState newer{kWaiting, {3, 50}};
  const StartupState running{kRunning};
  EXPECT_EQ(choose_steps({older, newer, newer}), (Steps{kWait, kStartFromDisk, kWait}));
  EXPECT_EQ(choose_steps({older, running, newer}), (Steps{kWait, kStartFromDisk}));
  EXPECT_EQ(choose_steps({newer, running, running}), Steps{kWait});
  EXPECT_EQ(choose_steps({newer, newer, {kUnreachable}}), (Steps{kWait, kWait}));
  EXPECT_EQ(choose_steps({empty, empty, running}), (Steps{kWait, kWait}));
  EXPECT_EQ(choose_steps({empty, empty, older}), (Steps{kWait, kWait, kStartFromDisk}));
  EXPECT_EQ(choose_steps({older}), Steps{kStartFromDisk});
}

TEST(MemberStartupTest, BootstrapNeedsEveryMemberToHaveSeenNoData) {
  const StartupState empty{kWaiting};
  const StartupState agreed{kWaiting, {}, 7};
  EXPECT_EQ(choose_steps({empty, agreed, {kWaiting, {1, 3}}}), Steps(3, kAgreeToBootstrap));
  EXPECT_EQ(choose_steps({agreed, agreed, {kRunning}}), Steps(2, kBootstrap));
  EXPECT_EQ(choose_steps({agreed, empty, {kRunning}}), Steps(2, kWait));
  EXPECT_EQ(choose_steps({agreed, agreed, {kUnreachable}}), Steps(2, kWait));
}

TEST(MemberStartupTest, BootstrapUsesTheTokenOfTheFirstMember) {
  std::vector<StartupState> states{{kWaiting}, {kWaiting, {}, 7}, {kWaiting, {}, 7}};
  EXPECT_EQ(choose_bootstrap_token(states, 1), 0);
  states[0].bootstrap_token = choose_bootstrap_token(states, 0);
  EXPECT_EQ(choose_steps(states), Steps(3, kAgreeToBootstrap));
  for (size_t index = 0; index < 3; ++index) states[index].bootstrap_token = choose_bootstrap_token(states, index);
  EXPECT_EQ(choose_steps(states), Steps(3, kBootstrap));
}

TEST(MemberStartupTest, OnlyAMemberWithoutDataAcceptsAnotherCluster) {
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

TEST(RaftLogTest, ReadsTheLastIntactEntryOfARealLog) {
  TestEtcd server;
  const std::filesystem::path directory = server.options.data_directory / "etcd";
  EXPECT_EQ(unwrap(read_log_summary(directory)).position, LogPosition());
  server.start();
  etcd::EtcdClient client(*server.http, {{server.options.client_address}});
  for (int index = 0; index < 10; ++index) {
    unwrap(client.execute({.on_success = {etcd::Put{"key", std::format("value-{}", index)}}}, make_context()));
  }
  server.stop();
  const LogPosition position = unwrap(read_log_summary(directory)).position;
  EXPECT_GE(position.term, 2);
  EXPECT_GE(position.index, 12);

  const std::filesystem::path segment = directory / "member/wal/0000000000000000-0000000000000000.wal";
  const size_t offset = unwrap(read_file(segment)).rfind("value-9");
  unwrap(unwrap(File::open(segment, O_WRONLY)).write_at(offset, as_byte_span("x")));
  EXPECT_EQ(unwrap(read_log_summary(directory)).position, (LogPosition{position.term, position.index - 1}));
}

}  // namespace
}  // namespace sparsefs::metadata_server
