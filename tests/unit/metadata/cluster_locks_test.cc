#include "metadata/locks/cluster_locks.h"

#include "metadata/locks/lock_keys.h"
#include "support/etcd_fixture.h"
#include "support/manual_clock.h"
#include "support/memory_key_value_store.h"
#include "support/wait.h"

namespace sparsefs::metadata {
namespace {

using std::chrono::seconds;

constexpr InodeId kFile = 7;

class ClusterLocksTest : public MetadataTest {
 protected:
  ClusterLocksTest() { unwrap(etcd.execute({.on_success = {etcd::make_prefix_delete("sparsefs-lock/")}}, context)); }

  std::unique_ptr<LockKey> try_acquire(ClusterLocks& host, LockMode mode, LockWait* wait = nullptr) {
    return unwrap(host.try_acquire(kFile, {mode}, wait, context));
  }

  std::unique_ptr<LockKey> try_lock_bytes(ClusterLocks& host, uint64_t first, uint64_t last, LockWait* wait = nullptr) {
    return unwrap(host.try_acquire(kFile, {LockMode::kExclusive, first, last}, wait, context));
  }

  void release(ClusterLocks& host, std::unique_ptr<LockKey>& lock_key) {
    std::vector<std::unique_ptr<LockKey>> lock_keys;
    lock_keys.push_back(std::move(lock_key));
    host.release(std::move(lock_keys), context);
  }

  // Only `live_hosts` do their background work during `duration`.
  void run_hosts(std::initializer_list<ClusterLocks*> live_hosts, Duration duration) {
    for (Duration time{}; time < duration; time += LockReaper::kPassInterval) {
      clock.advance(LockReaper::kPassInterval);
      for (ClusterLocks* host : live_hosts) ASSERT_TRUE(host->run_background_pass(context));
    }
  }

  ManualClock clock;
  ClusterLocks host_a{proxied_etcd, clock, "a"};
  ClusterLocks host_b{etcd, clock, "b"};
  ClusterLocks host_c{etcd, clock, "c"};
};

TEST_F(ClusterLocksTest, ExclusiveLockExcludesOtherHostsOnly) {
  auto shared_a = try_acquire(host_a, LockMode::kShared);
  auto shared_b = try_acquire(host_b, LockMode::kShared);
  ASSERT_TRUE(shared_a && shared_b);
  EXPECT_FALSE(try_acquire(host_a, LockMode::kExclusive));
  EXPECT_FALSE(try_acquire(host_b, LockMode::kExclusive));
  EXPECT_TRUE(unwrap(host_c.try_acquire(kFile + 1, {LockMode::kExclusive}, nullptr, context)));
  release(host_b, shared_b);

  auto exclusive_a = try_acquire(host_a, LockMode::kExclusive);
  ASSERT_TRUE(exclusive_a);
  EXPECT_FALSE(try_acquire(host_b, LockMode::kShared));
  EXPECT_EQ(unwrap(host_b.find_conflict(kFile, {LockMode::kShared}, context)), LockRange{LockMode::kExclusive});
  EXPECT_EQ(unwrap(host_a.find_conflict(kFile, {LockMode::kExclusive}, context)), std::nullopt);
  release(host_a, exclusive_a);
  EXPECT_EQ(unwrap(host_b.find_conflict(kFile, {LockMode::kShared}, context)), std::nullopt);
  EXPECT_EQ(unwrap(host_b.find_conflict(kFile, {LockMode::kExclusive}, context)), LockRange{LockMode::kShared});
}

TEST_F(ClusterLocksTest, BlockingRequestsAreGrantedInOrder) {
  auto held = try_acquire(host_a, LockMode::kExclusive);
  std::array<LockWait, 3> waits;
  const std::array hosts{&host_c, &host_b, &host_a};
  for (size_t index = 0; index < hosts.size(); ++index) {
    EXPECT_FALSE(try_acquire(*hosts[index], LockMode::kExclusive, &waits[index]));
  }
  release(host_a, held);
  for (size_t next = 0; next < hosts.size(); ++next) {
    for (size_t later = next + 1; later < hosts.size(); ++later) {
      EXPECT_FALSE(try_acquire(*hosts[later], LockMode::kExclusive, &waits[later]));
    }
    held = try_acquire(*hosts[next], LockMode::kExclusive, &waits[next]);
    ASSERT_TRUE(held);
    release(*hosts[next], waits[next].queue_entry);
    release(*hosts[next], held);
  }
}

TEST_F(ClusterLocksTest, SecondOfTwoUpgradesIsADeadlock) {
  const auto shared_a = try_acquire(host_a, LockMode::kShared);
  auto shared_b = try_acquire(host_b, LockMode::kShared);
  LockWait wait_a{.is_upgrade = true};
  LockWait wait_b{.is_upgrade = true};
  LockWait wait_c;
  EXPECT_FALSE(try_acquire(host_c, LockMode::kExclusive, &wait_c));
  EXPECT_FALSE(try_acquire(host_a, LockMode::kExclusive, &wait_a));
  EXPECT_ERROR(host_b.try_acquire(kFile, {LockMode::kExclusive}, &wait_b, context), kDeadlock);
  release(host_b, shared_b);
  EXPECT_TRUE(try_acquire(host_a, LockMode::kExclusive, &wait_a));
}

TEST_F(ClusterLocksTest, BlockedWaiterDoesNotDelayAFreeRange) {
  const auto held = try_lock_bytes(host_a, 0, 0);
  LockWait wait_b;
  LockWait wait_c;
  EXPECT_FALSE(try_lock_bytes(host_b, 0, 9, &wait_b));
  EXPECT_TRUE(try_lock_bytes(host_c, 5, 5, &wait_c));
}

TEST_F(ClusterLocksTest, UpgradesDeadlockOnlyInACycle) {
  const std::array held{try_lock_bytes(host_a, 0, 0), try_lock_bytes(host_b, 1, 1), try_lock_bytes(host_c, 2, 2)};
  LockWait wait_a{.is_upgrade = true};
  LockWait first_wait_b{.is_upgrade = true};
  LockWait second_wait_b{.is_upgrade = true};
  EXPECT_FALSE(try_lock_bytes(host_a, 1, 1, &wait_a));
  EXPECT_FALSE(try_lock_bytes(host_b, 2, 2, &first_wait_b));
  EXPECT_ERROR(host_b.try_acquire(kFile, {LockMode::kExclusive, 0, 0}, &second_wait_b, context), kDeadlock);
}

TEST_F(ClusterLocksTest, ReaperRemovesEveryRange) {
  const std::array held{try_lock_bytes(host_a, 0, 0), try_lock_bytes(host_a, 2, 2), try_lock_bytes(host_b, 1, 1)};
  EXPECT_FALSE(try_lock_bytes(host_b, 2, 2));
  run_hosts({&host_b}, LockReaper::kHolderTimeout + seconds(1));
  EXPECT_EQ(read_keys(keys::kFileLocks).size(), 1);
  EXPECT_TRUE(unwrap(etcd.get(held.back()->get_key(), context)));
}

TEST(ClusterLocksRaceTest, KeyThatIsCreatedAfterTheReadIsChecked) {
  MemoryKeyValueStore etcd;
  ClusterLocks host(etcd, get_system_clock(), "a");
  ClusterLocks other_host(etcd, get_system_clock(), "b");
  const CallContext context{make_deadline(std::chrono::minutes(1))};
  const auto disjoint_key = unwrap(other_host.try_acquire(kFile, {LockMode::kExclusive, 0, 0}, nullptr, context));
  std::unique_ptr<LockKey> racing_key;
  size_t request_count = 0;
  etcd.set_fault_hook([&](const etcd::Transaction&) {
    if (++request_count == 2) {
      racing_key = unwrap(other_host.try_acquire(kFile, {LockMode::kShared, 5, 5}, nullptr, context));
    }
    return MemoryKeyValueStore::Fault::kNone;
  });
  LockWait wait;
  EXPECT_FALSE(unwrap(host.try_acquire(kFile, {LockMode::kExclusive, 1, 9}, &wait, context)));
  EXPECT_TRUE(racing_key);
  etcd.set_fault_hook({});
}

TEST_F(ClusterLocksTest, OnlyAHostWithoutHeartbeatsLosesItsLocks) {
  const auto held = try_acquire(host_a, LockMode::kExclusive);
  EXPECT_FALSE(try_acquire(host_b, LockMode::kExclusive));
  run_hosts({&host_a, &host_b}, seconds(35));
  EXPECT_FALSE(try_acquire(host_b, LockMode::kExclusive));

  run_hosts({&host_b}, LockReaper::kHolderTimeout + seconds(1));
  EXPECT_FALSE(unwrap(etcd.get(held->get_key(), context)));
  auto next = try_acquire(host_b, LockMode::kExclusive);
  EXPECT_TRUE(next);
  run_hosts({&host_a}, seconds(1));
  EXPECT_TRUE(held->is_revoked());
  EXPECT_FALSE(try_acquire(host_a, LockMode::kShared));
  release(host_b, next);
  EXPECT_TRUE(try_acquire(host_a, LockMode::kShared));
}

TEST_F(ClusterLocksTest, TokenOutlivesItsHolderUntilTheNextExclusiveLock) {
  const auto held = try_acquire(host_a, LockMode::kExclusive);
  const auto check_token = [&] { return unwrap(host_a.check_token(kFile, held->get_state().token_key, context)); };
  EXPECT_FALSE(try_acquire(host_b, LockMode::kExclusive));
  run_hosts({&host_b}, LockReaper::kHolderTimeout + seconds(1));
  for (const LockMode mode : {LockMode::kShared, LockMode::kExclusive}) {
    const std::vector<etcd::Compare> conditions = check_token().value_or(std::vector<etcd::Compare>());
    ASSERT_FALSE(conditions.empty());
    EXPECT_TRUE(unwrap(etcd.execute({conditions}, context)).succeeded);
    auto next = try_acquire(host_b, mode);
    EXPECT_FALSE(unwrap(etcd.execute({conditions}, context)).succeeded);
    EXPECT_FALSE(check_token());
    release(host_b, next);
  }
  EXPECT_FALSE(check_token());
  EXPECT_TRUE(read_keys(keys::kLockTokens).empty());
}

TEST_F(ClusterLocksTest, ReaperRemovesTheTokensOfAFormerHolderAfterTheRetention) {
  const auto live_key = try_acquire(host_a, LockMode::kExclusive);
  {
    ClusterLocks stopped_host(etcd, clock, "stopped");
    EXPECT_TRUE(unwrap(stopped_host.try_acquire(kFile + 1, {LockMode::kExclusive}, nullptr, context)));
  }
  for (int pass = 0; pass < 2; ++pass) ASSERT_TRUE(LockReaper(etcd, clock).run_pass(context));
  EXPECT_EQ(read_keys(keys::kLockTokens).size(), 2);
  const auto revocations = read_keys(keys::kLockRevocations);
  ASSERT_EQ(revocations.size(), 1);
  unwrap(etcd.execute({.on_success = {etcd::Put{revocations.begin()->first, "1"}}}, context));
  ASSERT_TRUE(LockReaper(etcd, clock).run_pass(context));
  EXPECT_TRUE(read_keys(keys::kLockRevocations).empty());
  EXPECT_EQ(read_keys(keys::kLockTokens).size(), 1);
  EXPECT_TRUE(unwrap(etcd.get(live_key->get_state().token_key, context)));
}

TEST_F(ClusterLocksTest, OutageOfEtcdReleasesNoLock) {
  const auto held = try_acquire(host_a, LockMode::kExclusive);
  LockReaper reaper(etcd, clock);
  for (int pass = 0; pass < 2; ++pass) {
    ASSERT_TRUE(reaper.run_pass(context));
    clock.advance(std::chrono::hours(1));
  }
  EXPECT_FALSE(try_acquire(host_b, LockMode::kExclusive));
}

TEST_F(ClusterLocksTest, LostRepliesAndDelayedCopiesLeaveNoKey) {
  proxy.drops_first_reply = true;
  auto held = try_acquire(host_a, LockMode::kExclusive);
  ASSERT_TRUE(held);
  release(host_a, held);
  proxy.drops_first_reply = false;
  proxy.delays_writes = true;
  // The deadline may pass before the request has reached the proxy.
  wait_until([&, initial_count = proxy.update_count.load()] {
    EXPECT_ERROR(host_a.try_acquire(kFile, {LockMode::kExclusive}, nullptr, make_context(Duration(300))), kUnavailable);
    return proxy.update_count > initial_count;
  });
  proxy.delays_writes = false;

  proxy.replay_writes(false);
  EXPECT_FALSE(read_keys(keys::kFileLocks).empty());
  run_hosts({&host_a}, seconds(1));
  proxy.replay_writes(false);
  EXPECT_TRUE(read_keys(keys::kFileLocks).empty());
}

TEST_F(ClusterLocksTest, CopyThatAProxySendsAfterTheReleaseLeavesNoKey) {
  auto held = try_acquire(host_a, LockMode::kExclusive);
  release(host_a, held);
  proxy.replay_writes(false);
  EXPECT_FALSE(read_keys(keys::kFileLocks).empty());
  run_hosts({&host_a}, seconds(1));
  proxy.replay_writes(false);
  EXPECT_TRUE(read_keys(keys::kLockTokens).empty());
  EXPECT_TRUE(read_keys(keys::kFileLocks).empty());
}

TEST_F(ClusterLocksTest, HostWithoutLocksUnregisters) {
  auto held = try_acquire(host_b, LockMode::kShared);
  run_hosts({&host_b}, seconds(40));
  EXPECT_EQ(read_keys(keys::kLockHolders).size(), 1);
  held.reset();
  run_hosts({&host_b}, seconds(1));
  EXPECT_TRUE(read_keys("sparsefs-lock/").empty());
}

}  // namespace
}  // namespace sparsefs::metadata
