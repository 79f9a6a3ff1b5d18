#include "metadata_server/member_list.h"

#include <gtest/gtest.h>

#include "support/manual_clock.h"

namespace sparsefs::metadata_server {
namespace {

// Each member's name and host is one letter.
std::vector<etcd::EtcdMember> make_voters(std::string_view names) {
  std::vector<etcd::EtcdMember> voters;
  for (const char name : names) voters.push_back({.peer_address = std::format("{}:1", name), .name = {name}});
  return voters;
}

class MemberListTest : public testing::Test {
 protected:
  std::string join_names() const {
    std::string names;
    for (const MemberAddress& member : list.get_members()) names += member.name;
    return names;
  }

  const MetadataServerOptions options{
      .name = "b", .peer_address = "b:1", .members = {{"c", "c:1"}, {"b", "b:1"}, {"a", "a:1"}}};
  ManualClock clock;
  MemberList list{options, clock};
};

TEST_F(MemberListTest, ConfirmedVotersReplaceTheConfiguredMembers) {
  EXPECT_EQ(join_names(), "abc");
  std::vector<etcd::EtcdMember> listed = make_voters("edab");
  listed.front().is_learner = true;
  list.confirm_voters(listed);
  EXPECT_TRUE(list.observe_voters({}));
  EXPECT_EQ(join_names(), "abd");
}

TEST_F(MemberListTest, ListWithoutAQuorumCountsOnlyOnceItIsStable) {
  EXPECT_TRUE(list.observe_voters(make_voters("cab")));
  for (const std::string_view names : {"a", "ad", "ade"}) {
    EXPECT_FALSE(list.observe_voters(make_voters(names)));
    clock.advance(options.election_timeout);
    EXPECT_FALSE(list.observe_voters(make_voters(names)));
    EXPECT_EQ(join_names(), "abc");
  }
  clock.advance(options.election_timeout);
  EXPECT_TRUE(list.observe_voters(make_voters("ade")));
  EXPECT_EQ(join_names(), "abde");
  EXPECT_TRUE(list.observe_voters({}));
  EXPECT_EQ(join_names(), "abcde");
}

}  // namespace
}  // namespace sparsefs::metadata_server
