#include <gtest/gtest.h>

#include <random>

#include "store/anchor/member_selection.h"

namespace sparsefs::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDeadNodeTimeout = 30s;

class MemberSelectionTest : public testing::Test {
 protected:
  // Adds a node for each character of `racks`; '-' is no rack. The nodes are named a, b, c and so on.
  void add_nodes(std::string_view racks, const std::string& host = "") {
    for (const char rack : racks) {
      const std::string name(1, static_cast<char>('a' + candidates.size()));
      candidates.push_back({{++last_id, name, std::format("{}:{}", host.empty() ? name : host, last_id),
                             rack == '-' ? "" : std::string(1, rack)}});
    }
  }
  void stop_nodes(std::string_view names, Duration down_duration) {
    for (const char name : names) {
      candidates[name - 'a'].node.id = 0;
      candidates[name - 'a'].down_duration = down_duration;
    }
  }
  std::string update_members(size_t parity_count = 2) {
    members = select_members(members, candidates, parity_count, kDeadNodeTimeout);
    std::string names;
    for (const AnchorMember& member : members) names += member.name;
    return names;
  }

  AcceptorId last_id = 0;
  std::vector<MemberCandidate> candidates;
  AnchorMembers members;
};

TEST_F(MemberSelectionTest, GrowsFromOneNodeToTwiceTheParityPlusOne) {
  for (const char* expected : {"a", "ab", "abc", "abcd", "abcde", "abcde"}) {
    add_nodes("-");
    EXPECT_EQ(update_members(), expected);
  }
  EXPECT_EQ(update_members(1), "abcde");
  EXPECT_EQ(update_members(3), "abcdef");
}

TEST_F(MemberSelectionTest, SpreadsOverRacksAndThenMachines) {
  add_nodes("111222333");
  EXPECT_EQ(update_members(), "abdeg");
  EXPECT_TRUE(can_survive_rack_loss(members));
  candidates.clear();
  members.clear();
  for (const char* host : {"x", "y", "z"}) add_nodes("--", host);
  EXPECT_EQ(update_members(1), "ace");
}

TEST_F(MemberSelectionTest, ReplacesADownNodeSoonAndAnErasedOneAtOnce) {
  add_nodes("------");
  update_members();
  stop_nodes("a", kMemberReplacementDelay - 1ms);
  EXPECT_EQ(update_members(), "abcde");
  stop_nodes("a", kMemberReplacementDelay);
  EXPECT_EQ(update_members(), "bcdef");
  candidates[1].node.id = 100;
  EXPECT_EQ(update_members(), "bcdef");
  EXPECT_EQ(members[0].id, 100);
}

TEST_F(MemberSelectionTest, LeavesADownRackOnlyAfterTheDeadNodeTimeout) {
  add_nodes("111222333");
  const std::vector<MemberCandidate> all_working = candidates;
  update_members();
  stop_nodes("abc", kDeadNodeTimeout - 1ms);
  EXPECT_EQ(update_members(), "abdeg");
  stop_nodes("abc", kDeadNodeTimeout);
  EXPECT_EQ(update_members(), "defgh");
  EXPECT_FALSE(can_survive_rack_loss(members));
  candidates = all_working;
  update_members();
  EXPECT_TRUE(can_survive_rack_loss(members));
}

TEST_F(MemberSelectionTest, GivesEachOfTwoRacksHalfAndLeavesADownOneSoon) {
  add_nodes("11112222");
  const std::vector<MemberCandidate> all_working = candidates;
  EXPECT_EQ(update_members(), "abcefg");
  EXPECT_TRUE(can_survive_rack_loss(members));
  stop_nodes("abcd", kMemberReplacementDelay - 1ms);
  EXPECT_EQ(update_members(), "abcefg");
  stop_nodes("abcd", kMemberReplacementDelay);
  EXPECT_EQ(update_members(), "aefgh");
  candidates = all_working;
  EXPECT_EQ(update_members(), "abcefg");
}

TEST_F(MemberSelectionTest, ReturnsToTwoHalvesAfterADrainIsUndone) {
  add_nodes("11122222");
  const std::vector<MemberCandidate> all_active = candidates;
  EXPECT_EQ(update_members(), "abcdef");
  candidates.erase(candidates.begin());
  EXPECT_EQ(update_members(), "bcdef");
  candidates = all_active;
  EXPECT_EQ(update_members(), "abcdef");
  EXPECT_TRUE(can_survive_rack_loss(members));
}

TEST_F(MemberSelectionTest, ShrinksOnlyIfThatToleratesMoreFailures) {
  add_nodes("-----");
  update_members();
  stop_nodes("a", kDeadNodeTimeout);
  EXPECT_EQ(update_members(), "abcde");
  stop_nodes("b", kDeadNodeTimeout);
  EXPECT_EQ(update_members(), "cde");
  stop_nodes("c", kDeadNodeTimeout);
  EXPECT_EQ(update_members(), "cde");
}

TEST_F(MemberSelectionTest, KeepsADrainingMemberThatTheMajorityNeeds) {
  add_nodes("---");
  update_members();
  stop_nodes("a", kDeadNodeTimeout);
  candidates.pop_back();
  EXPECT_EQ(update_members(), "abc");
}

TEST_F(MemberSelectionTest, SettlesAfterTwoChanges) {
  std::mt19937 random(1);  // NOLINT(cert-msc51-cpp): a failure must repeat.
  for (int trial = 0; trial < 3000; ++trial) {
    candidates.clear();
    members.clear();
    const size_t parity_count = random() % 4;
    for (int step = 0; step < 14; ++step) {
      add_nodes(std::string(1, "-1234"[random() % 5]), std::to_string(random() % 6));
      if (random() % 3 == 0) {
        stop_nodes(std::string(1, static_cast<char>('a' + random() % candidates.size())), 16s * (random() % 3));
      }
      // The first change can give up the spread over racks that has kept a down member.
      update_members(parity_count);
      const std::string names = update_members(parity_count);
      ASSERT_EQ(update_members(parity_count), names) << "trial " << trial << ", step " << step;
    }
  }
}

}  // namespace
}  // namespace sparsefs::store
