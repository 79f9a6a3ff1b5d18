#include "metadata/backup/backup.h"
#include "metadata/locks/cluster_locks.h"
#include "metadata/locks/lock_keys.h"
#include "support/etcd_fixture.h"
#include "support/manual_clock.h"

namespace sparsefs::metadata {
namespace {

constexpr InodeId kFile = 7;
constexpr InodeId kOtherFile = 8;
constexpr Duration kGracePeriod = LockReaper::kHolderTimeout + 2 * LockReaper::kPassInterval;

// The parameter is whether etcd has lost the lock keys that are not durable. A rollback leaves them.
class LockReclaimTest : public MetadataTest, public testing::WithParamInterface<bool> {
 protected:
  LockReclaimTest() { delete_lock_keys(); }
  ~LockReclaimTest() override { delete_lock_keys(); }

  void delete_lock_keys() {
    EXPECT_TRUE(etcd.execute({.on_success = {etcd::make_prefix_delete("sparsefs-lock/")}}, context));
  }

  void restore_metadata() {
    const std::filesystem::path path = server.directory / "lock-backup";
    unwrap(write_backup(etcd, path, context));
    if (GetParam()) {
      for (const std::string_view prefix : {keys::kLockHolders, keys::kFileLocks, keys::kLockTokens})
        unwrap(etcd.execute({.on_success = {etcd::make_prefix_delete(std::string(prefix))}}, context));
    }
    unwrap(restore_backup(*server.http, {{server.options.client_address}}, path, /*overwrite=*/true, context));
  }

  // Fails if the call waits for the end of the grace period.
  static Result<std::unique_ptr<LockKey>> try_acquire(ClusterLocks& host, InodeId id, LockMode mode,
                                                      Duration timeout = std::chrono::seconds(20)) {
    return host.try_acquire(id, {mode}, nullptr, make_context(timeout));
  }

  // Only `live_hosts` and a reaper do their background work during `duration`.
  void run_hosts(std::initializer_list<ClusterLocks*> live_hosts, Duration duration) {
    for (Duration time{}; time < duration; time += LockReaper::kPassInterval) {
      clock.advance(LockReaper::kPassInterval);
      for (ClusterLocks* host : live_hosts) ASSERT_TRUE(host->run_background_pass(context));
      ASSERT_TRUE(reaper.run_pass(context));
    }
  }

  ManualClock clock;
  LockReaper reaper{etcd, clock};
  ClusterLocks holder{etcd, clock, "holder"};
  ClusterLocks other_host{etcd, clock, "other"};
};

TEST_P(LockReclaimTest, HeldLocksKeepTheirModesAcrossTwoRestores) {
  std::vector<std::unique_ptr<LockKey>> lock_keys;
  lock_keys.push_back(unwrap(try_acquire(holder, kFile, LockMode::kExclusive)));
  auto shared_key = unwrap(try_acquire(holder, kOtherFile, LockMode::kShared));
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    restore_metadata();
    LockWait wait;
    EXPECT_FALSE(unwrap(other_host.try_acquire(kFile, {LockMode::kShared}, &wait, context)));
    run_hosts({&holder}, ClusterLocks::kHeartbeatInterval);
    EXPECT_FALSE(unwrap(try_acquire(other_host, kFile, LockMode::kShared)));
    run_hosts({&holder, &other_host}, kGracePeriod);
    EXPECT_FALSE(unwrap(try_acquire(other_host, kFile, LockMode::kShared)));
    EXPECT_FALSE(unwrap(try_acquire(other_host, kOtherFile, LockMode::kExclusive)));
    EXPECT_TRUE(unwrap(try_acquire(other_host, kOtherFile, LockMode::kShared)));
  }
  // No commit applies under a lock from before the restore.
  EXPECT_TRUE(lock_keys.front()->is_revoked());
  EXPECT_FALSE(unwrap(etcd.get(lock_keys.front()->get_key(), context)));

  holder.release(std::move(lock_keys), context);
  EXPECT_TRUE(unwrap(try_acquire(other_host, kFile, LockMode::kExclusive)));
  shared_key.reset();
  run_hosts({&holder}, LockReaper::kPassInterval);
  EXPECT_TRUE(unwrap(try_acquire(other_host, kOtherFile, LockMode::kExclusive)));
}

TEST_P(LockReclaimTest, ReclaimedLockKeepsItsRange) {
  const LockRange range{LockMode::kExclusive, 10, 19};
  const auto lock_key = unwrap(holder.try_acquire(kFile, range, nullptr, context));
  restore_metadata();
  run_hosts({&holder}, kGracePeriod);
  EXPECT_EQ(unwrap(other_host.find_conflict(kFile, {LockMode::kShared}, context)), range);
  EXPECT_TRUE(unwrap(other_host.try_acquire(kFile, {LockMode::kExclusive, 20, 29}, nullptr, context)));
}

TEST_P(LockReclaimTest, UnclaimedLocksAreGrantedAfterTheGracePeriod) {
  const auto lock_key = unwrap(try_acquire(holder, kFile, LockMode::kExclusive));
  restore_metadata();
  EXPECT_ERROR(try_acquire(other_host, kOtherFile, LockMode::kExclusive, Duration{200}), kUnavailable);
  run_hosts({&other_host}, kGracePeriod);
  EXPECT_TRUE(unwrap(try_acquire(other_host, kOtherFile, LockMode::kExclusive)));
  EXPECT_TRUE(unwrap(try_acquire(other_host, kFile, LockMode::kExclusive)));
}

TEST_P(LockReclaimTest, RevokedLockIsNotReclaimed) {
  const auto lock_key = unwrap(try_acquire(holder, kFile, LockMode::kExclusive));
  run_hosts({}, kGracePeriod);
  run_hosts({&holder}, LockReaper::kPassInterval);
  restore_metadata();
  run_hosts({&holder}, kGracePeriod);
  EXPECT_TRUE(read_keys(keys::kFileLocks).empty());
}

TEST_P(LockReclaimTest, HolderThatLearnsOfItsRevocationAfterARestoreDoesNotReclaim) {
  const auto lock_key = unwrap(try_acquire(holder, kFile, LockMode::kExclusive));
  run_hosts({}, kGracePeriod);
  const auto next_key = unwrap(try_acquire(other_host, kFile, LockMode::kExclusive));
  ASSERT_TRUE(next_key);
  restore_metadata();
  run_hosts({&holder, &other_host}, kGracePeriod);
  EXPECT_EQ(read_keys(keys::kFileLocks).size(), 1);
  EXPECT_FALSE(unwrap(holder.check_token(kFile, lock_key->get_state().token_key, context)));
  EXPECT_TRUE(unwrap(other_host.check_token(kFile, next_key->get_state().token_key, context)));
}

INSTANTIATE_TEST_SUITE_P(RollbackAndLoss, LockReclaimTest, testing::Bool());

}  // namespace
}  // namespace sparsefs::metadata
