// Collection goes on after a killed backup and under etcd's compaction, and a pass that does not end is reported.

#include "base/problem_registry.h"
#include "etcd/compaction_hold.h"
#include "etcd/space_policy.h"
#include "maintenance/collection/collector.h"
#include "maintenance/collection/fencing.h"
#include "maintenance/memory_cluster.h"
#include "maintenance/task_health.h"
#include "support/manual_clock.h"

namespace sparsefs::maintenance {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kFileSize = 256 * kKiB;

class CollectionStall : public testing::Test, protected MemoryCluster {
 protected:
  CollectionStall() {
    overwrite_file(create_file("removed"), kFileSize);
    unwrap(names->unlink({metadata::kRootInodeId, "removed"}, context));
    wait_for_unpinning();
  }
  ~CollectionStall() override { etcd.set_fault_hook({}); }

  // Before each read at a revision, drops every revision that no hold keeps.
  void compact_continuously() {
    etcd.set_fault_hook([this](const etcd::Transaction& transaction) {
      const auto has_revision = [](const etcd::Operation& operation) {
        const auto* get = std::get_if<etcd::Get>(&operation);
        return get != nullptr && get->revision != 0;
      };
      if (std::ranges::any_of(transaction.on_success, has_revision)) {
        const auto result = unwrap(
            etcd.execute({.on_success = {etcd::make_prefix_get(etcd::kCompactionHolds), etcd::Put{"other"}}}, context));
        etcd::Sequence revision = result.revision;
        for (const etcd::KeyValue& hold : result.results[0]) revision = std::min(revision, hold.create_revision);
        etcd.compact_revisions(revision);
      }
      return MemoryKeyValueStore::Fault::kNone;
    });
  }

  ManualClock clock;
};

TEST_F(CollectionStall, OnlyTheBackupOfASilentProcessIsCancelledAndTheCollectionStaysDue) {
  const auto silent_session = unwrap(metadata::start_session(etcd, {.name = "a", .heartbeat_interval = 1h}, context));
  const auto live_session = unwrap(metadata::start_session(etcd, {.name = "b", .heartbeat_interval = 5ms}, context));
  const auto silent_pin = unwrap(silent_session->create_upload_pin(context));
  const auto live_pin = unwrap(live_session->create_upload_pin(context));
  metadata::ImageRoot silent_root = unwrap(metadata::begin_image_root(etcd, {"backup/1"}, *silent_pin, context));
  metadata::ImageRoot live_root = unwrap(metadata::begin_image_root(etcd, {"backup/2"}, *live_pin, context));
  Collector collector({etcd, *session, store, backups, nullptr, clock}, {.interval = 24h},
                      {100ms, Priority::kMaintenance});
  EXPECT_ERROR(collector.collect_if_due(), kUnavailable);
  EXPECT_GE(store.count_stored_bytes(), kFileSize);

  HostFencer fencer(etcd, 1h);
  wait_until([&] {
    clock.advance(5s);
    unwrap(fencer.run_pass(clock, context));
    return unwrap(metadata::list_image_roots(etcd, "", context)).roots.size() < 2;
  });
  silent_root.image = live_root.image = format::Revision();
  EXPECT_ERROR(metadata::finish_image_root(etcd, silent_root, *silent_pin, std::nullopt, context), kFenced);
  unwrap(metadata::finish_image_root(etcd, live_root, *live_pin, std::nullopt, context));
  EXPECT_TRUE(unwrap(collector.collect_if_due()));
  EXPECT_EQ(store.count_stored_bytes(), 0);
}

TEST_F(CollectionStall, CollectionAndBackupSucceedWhileEtcdKeepsNoOldRevision) {
  compact_continuously();
  unwrap(backups.take_manual_backup(*session, ""));
  unwrap(collect_garbage(etcd, store, {.retention = metadata::RetentionPolicy()}, contexts));
  EXPECT_LT(store.count_stored_bytes(), kFileSize);
  EXPECT_TRUE(unwrap(etcd.execute({{etcd::require_no_keys(etcd::kCompactionHolds)}}, context)).succeeded);
}

TEST_F(CollectionStall, CollectionWaitsForAPinWhoseRevisionWasCompacted) {
  const auto reader = unwrap(metadata::start_session(etcd, {.name = "a", .heartbeat_interval = 300ms}, context));
  const metadata::PinnedInode file = unwrap(reader->pin_head(create_file("open"), {}, context));
  compact_continuously();
  unwrap(collect_garbage(etcd, store, {}, {2s, Priority::kMaintenance}));
  EXPECT_EQ(store.count_stored_bytes(), 0);
}

TEST(HoldMonitor, HoldExpiresUnlessItIsRewritten) {
  etcd::HoldMonitor monitor;
  const SteadyClock::time_point start{100h};
  EXPECT_EQ(monitor.assess_holds(start, {{"killed", 5, 5}, {"live", 7, 7}}).max_revision, 5);
  const auto later = monitor.assess_holds(start + etcd::kCompactionHoldTimeout, {{"killed", 5, 5}, {"live", 7, 9}});
  EXPECT_EQ(later.max_revision, 7);
  EXPECT_EQ(later.expired_keys, std::vector<std::string>{"killed"});
}

TEST(TaskHealthTest, PassIsAProblemOnceItTakesThreeTimesAsLongAsAnyBefore) {
  ManualClock clock;
  TaskHealth health("collection", clock);
  for (const int factor : {1, 3}) {
    health.record_start();
    clock.advance(factor * TaskHealth::kMinPassTimeout - 1s);
    health.check_running_pass();
    EXPECT_TRUE(list_problems().empty());
    clock.advance(1s);
    health.check_running_pass();
    EXPECT_TRUE(list_problems().at(0).contains("has not ended"));
    health.record_success();
  }
  clock.advance(24h);
  health.check_running_pass();
  EXPECT_TRUE(list_problems().empty());
}

}  // namespace
}  // namespace sparsefs::maintenance
