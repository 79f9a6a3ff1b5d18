#include "metadata/locks/lock_queue.h"

#include <deque>
#include <future>
#include <ranges>

#include "metadata/locks/cluster_locks.h"
#include "metadata/locks/lock_keys.h"
#include "support/counting_key_value_store.h"
#include "support/etcd_fixture.h"
#include "support/manual_clock.h"

namespace sparsefs::metadata {
namespace {

constexpr InodeId kFile = 7;
constexpr size_t kHostCount = 100;
constexpr LockRange kExclusive{LockMode::kExclusive};

struct Host {
  Host(etcd::KeyValueStore& etcd, Clock& clock) : locks(etcd, clock, "host") {}

  bool try_lock(LockRange range = kExclusive) {
    key = unwrap(locks.try_acquire(kFile, range, &wait, make_context()));
    if (key) release(wait.queue_entry);
    return key != nullptr;
  }

  void release(std::unique_ptr<LockKey>& lock_key) {
    std::vector<std::unique_ptr<LockKey>> lock_keys;
    lock_keys.push_back(std::move(lock_key));
    locks.release(std::move(lock_keys), make_context());
  }

  ClusterLocks locks;
  LockWait wait;
  std::unique_ptr<LockKey> key;
};

class LockQueueTest : public MetadataTest {
 protected:
  LockQueueTest() { unwrap(etcd.execute({.on_success = {etcd::make_prefix_delete("sparsefs-lock/")}}, context)); }

  void add_waiters(size_t count) {
    for (size_t index = 0; index < count; ++index) ASSERT_FALSE(waiters.emplace_back(counter, clock).try_lock());
  }

  // The waiters from `first_index` on and the holder do their background work.
  void run_hosts(size_t first_index, Duration duration) {
    for (Duration time{}; time < duration; time += LockReaper::kPassInterval) {
      clock.advance(LockReaper::kPassInterval);
      ASSERT_TRUE(holder.locks.run_background_pass(context));
      for (Host& host : waiters | std::views::drop(first_index)) ASSERT_TRUE(host.locks.run_background_pass(context));
    }
  }

  ManualClock clock;
  CountingKeyValueStore counter{etcd};
  Host holder{etcd, clock};
  std::deque<Host> waiters;
};

TEST_F(LockQueueTest, EachGrantCostsAConstantNumberOfKeysAndKeepsTheOrder) {
  ASSERT_TRUE(holder.try_lock());
  add_waiters(kHostCount);
  std::atomic<size_t> grant_count = 0;
  std::vector<std::future<size_t>> grant_indexes;
  grant_indexes.reserve(kHostCount);
  for (Host& host : waiters) {
    grant_indexes.push_back(std::async(std::launch::async, [&] {
      while (!host.try_lock()) host.locks.wait_for_turn(host.wait, {});
      const size_t grant_index = grant_count++;
      host.release(host.key);
      return grant_index;
    }));
  }
  wait_until([&] { return counter.running_watch_count >= kHostCount - QueuePosition::kMaxPredecessorCount; });
  holder.release(holder.key);
  for (size_t index = 0; index < kHostCount; ++index) EXPECT_EQ(grant_indexes[index].get(), index);
  // A new head polls up to 25 times. One read of the whole queue by each host for each grant would be 333,000 keys.
  EXPECT_LE(counter.request_count, 40 * kHostCount);
  EXPECT_LE(counter.key_count, 80 * kHostCount);
  EXPECT_LE(counter.change_count, 2 * kHostCount);
}

TEST_F(LockQueueTest, WaitersSendOnlyHeartbeats) {
  ASSERT_TRUE(holder.try_lock());
  add_waiters(kHostCount);
  run_hosts(0, 2 * ClusterLocks::kWaiterHeartbeatInterval);
  counter.request_count = counter.key_count = 0;
  run_hosts(0, ClusterLocks::kWaiterHeartbeatInterval);
  EXPECT_EQ(counter.request_count, kHostCount);
  EXPECT_EQ(counter.key_count, 0);
}

TEST_F(LockQueueTest, SharedAndNonblockingRequestsReadNoQueue) {
  ASSERT_TRUE(holder.try_lock());
  add_waiters(20);
  Host reader(counter, clock);
  counter.key_count = 0;
  EXPECT_FALSE(reader.try_lock({LockMode::kShared}));
  EXPECT_FALSE(unwrap(reader.locks.try_acquire(kFile, kExclusive, nullptr, context)));
  EXPECT_EQ(counter.key_count, 2);
}

TEST_F(LockQueueTest, DeadWaitersAreRemovedWithoutMaintenance) {
  ASSERT_TRUE(holder.try_lock());
  add_waiters(21);
  holder.release(holder.key);
  Host& survivor = waiters.back();
  const std::stop_source stopped;
  stopped.request_stop();
  for (int round = 0; round < 2; ++round) {
    ASSERT_FALSE(survivor.try_lock());
    survivor.locks.wait_for_turn(survivor.wait, stopped.get_token());
  }
  run_hosts(20, 2 * (LockReaper::kHolderTimeout + 2 * LockReaper::kPassInterval));
  EXPECT_TRUE(survivor.try_lock());
}

// Such a waiter goes by the creation of the keys, which can differ from the order of the tickets.
TEST_F(LockQueueTest, HeadWaitsOnlyForWaitersOfAnOlderReleaseThatPrecedeItsTicket) {
  const auto put_waiter = [&](const std::string& holder_id) {
    std::string key = format_lock_key(kFile, LockKind::kWaiter, holder_id, 1, kExclusive);
    unwrap(etcd.execute({.on_success = {etcd::Put{key, holder_id}}}, context));
    return key;
  };
  const std::string earlier_key = put_waiter("a-earlier");
  add_waiters(1);
  const std::string later_key = put_waiter("f-later");
  EXPECT_FALSE(waiters.front().try_lock());
  unwrap(etcd.execute({.on_success = {etcd::Delete{earlier_key}}}, context));
  EXPECT_EQ(unwrap(LockTable::read(etcd, kFile, context)).get_queue_position({"f-later", kExclusive, later_key}), 1);
  EXPECT_TRUE(waiters.front().try_lock());
}

}  // namespace
}  // namespace sparsefs::metadata
