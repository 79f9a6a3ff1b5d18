#include "maintenance/work_queue.h"

#include <gtest/gtest.h>

#include <deque>

#include "support/etcd_fixture.h"
#include "support/manual_clock.h"
#include "support/memory_key_value_store.h"

namespace sparsefs::maintenance {
namespace {

constexpr uint64_t kItemCount = 1000;

struct Member {
  Member(etcd::KeyValueStore& etcd, Clock& clock) : group(etcd, "task", clock), queue(etcd, "task", group) {}

  WorkGroup group;
  WorkQueue queue;
};

class WorkQueueTest : public testing::Test {
 protected:
  WorkQueueTest() {
    for (int index = 0; index < 4; ++index) members.emplace_back(etcd, clock);
    refresh_members();
    refresh_members();
  }

  void refresh_members(size_t first_index = 0) {
    for (size_t index = first_index; index < members.size(); ++index) {
      ASSERT_TRUE(members[index].queue.refresh_items(context));
    }
  }

  void pause_first_member(Duration duration) {
    for (; duration > Duration::zero(); duration -= WorkGroup::kHeartbeatInterval) {
      clock.advance(WorkGroup::kHeartbeatInterval);
      refresh_members(1);
    }
  }

  // Returns the index of each item's owner, of which there must be one from `first_index` on.
  std::vector<size_t> list_owners(size_t first_index = 0) {
    std::vector<size_t> owners;
    for (uint64_t id = 0; id < kItemCount; ++id) {
      for (size_t index = first_index; index < members.size(); ++index) {
        if (members[index].group.owns_item(id)) owners.push_back(index);
      }
      EXPECT_EQ(owners.size(), id + 1);
    }
    return owners;
  }

  std::optional<WorkItem> claim_item(size_t index) { return unwrap(members[index].queue.claim_item(context)); }
  WorkBacklog read_backlog() { return unwrap(read_work_backlog(etcd, "task", context)); }

  const CallContext context = make_context();
  MemoryKeyValueStore etcd;
  ManualClock clock;
  std::deque<Member> members;
};

TEST_F(WorkQueueTest, OnlyTheItemsOfAnExpiredMemberChangeTheirOwnerAndReturnWithIt) {
  const std::vector<size_t> owners = list_owners();
  for (size_t index = 0; index < members.size(); ++index) EXPECT_GT(std::ranges::count(owners, index), kItemCount / 8);
  pause_first_member(WorkGroup::kMemberTimeout + WorkGroup::kHeartbeatInterval);
  const std::vector<size_t> new_owners = list_owners(1);
  for (uint64_t id = 0; id < kItemCount; ++id) EXPECT_TRUE(owners[id] == 0 || owners[id] == new_owners[id]);
  refresh_members();
  EXPECT_EQ(list_owners(), owners);
}

TEST_F(WorkQueueTest, PauseOfAllMembersExpiresNone) {
  const std::vector<size_t> owners = list_owners();
  clock.advance(std::chrono::hours(1));
  refresh_members();
  EXPECT_EQ(list_owners(), owners);
}

TEST_F(WorkQueueTest, EachItemIsClaimedOnceAndCountedUntilItIsFinished) {
  for (uint64_t id = 0; id < 8; ++id) ASSERT_TRUE(members[0].queue.add_item(id, 100, id + 1, context));
  ASSERT_TRUE(members[1].queue.add_item(0, 5, 0, context));
  refresh_members();
  std::map<uint64_t, std::pair<size_t, WorkItem>> claims;
  for (size_t index = 0; index < 8; ++index) {
    const WorkItem item = claim_item(index % 4).value();
    EXPECT_EQ(item.argument, item.id + 1);
    EXPECT_TRUE(claims.emplace(item.id, std::pair(index % 4, item)).second);
  }
  for (size_t index = 0; index < members.size(); ++index) EXPECT_FALSE(claim_item(index));
  EXPECT_EQ(read_backlog().byte_count, 800);
  for (auto& [id, claim] : claims) {
    claim.second.byte_count = id == 3 ? 40 : 0;
    ASSERT_TRUE(members[claim.first].queue.release_item(claim.second, context));
  }
  EXPECT_EQ(read_backlog().byte_count, 40);
  refresh_members();
  EXPECT_EQ(claim_item(2).value().id, 3);
}

TEST_F(WorkQueueTest, ItemOfAPausedMemberIsTakenOverAndItsLateReleaseChangesNothing) {
  ASSERT_TRUE(members[0].queue.add_item(7, 100, 0, context));
  WorkItem item = claim_item(0).value();
  pause_first_member(WorkGroup::kMemberTimeout - WorkGroup::kHeartbeatInterval);
  EXPECT_FALSE(claim_item(1));
  pause_first_member(2 * WorkGroup::kHeartbeatInterval);
  EXPECT_TRUE(claim_item(1));
  item.byte_count = 0;
  ASSERT_TRUE(members[0].queue.release_item(item, context));
  EXPECT_EQ(read_backlog().item_count, 1);
  refresh_members();
  EXPECT_FALSE(claim_item(0));
}

TEST_F(WorkQueueTest, ItemOfAMemberThatLeavesIsTakenOverAtOnce) {
  ASSERT_TRUE(members[0].queue.add_item(7, 100, 0, context));
  ASSERT_TRUE(claim_item(0));
  ASSERT_TRUE(members[0].group.leave_group(context));
  refresh_members(1);
  EXPECT_TRUE(claim_item(1));
}

}  // namespace
}  // namespace sparsefs::maintenance
