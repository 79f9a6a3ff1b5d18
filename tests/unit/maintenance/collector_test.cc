#include "maintenance/collection/collector.h"

#include "maintenance/memory_cluster.h"
#include "metadata/keys.h"
#include "support/manual_clock.h"

namespace sparsefs::maintenance {
namespace {

using namespace std::chrono_literals;

constexpr size_t kFileCount = 1000;

class PacedCollection : public testing::Test, protected MemoryCluster {
 protected:
  PacedCollection() {
    for (size_t index = 0; index < kFileCount; ++index) {
      overwrite_file(ids.emplace_back(create_file(std::to_string(index))), 10);
    }
    wait_for_unpinning();
    for (int pass = 0; pass < 2; ++pass) unwrap(collector.process_changes());
    EXPECT_TRUE(unwrap(collector.collect_if_due()));
  }

  bool run_passes() {
    unwrap(collector.process_changes());
    return unwrap(collector.collect_if_due());
  }

  size_t count_markers() {
    etcd::Transaction read;
    const auto markers = read.add_get(etcd::make_prefix_get(std::string(metadata::keys::kChanges)));
    return unwrap(etcd.execute(read, context)).get_count(markers);
  }

  std::vector<metadata::InodeId> ids;
  ManualClock clock;
  Collector collector{{etcd, *session, store, backups, nullptr, clock}, {}, contexts};
};

TEST_F(PacedCollection, PassStopsTrimmingOnceTheRetentionIsRaised) {
  for (int index = 0; index < 11; ++index) overwrite_file(ids[0], 10);
  std::atomic<bool> is_raised = false;
  etcd.set_fault_hook([&](const etcd::Transaction& transaction) {
    const auto* get = transaction.on_success.empty() ? nullptr : std::get_if<etcd::Get>(transaction.on_success.data());
    if (get != nullptr && get->key.starts_with(metadata::keys::kChanges) && !is_raised.exchange(true)) {
      unwrap(metadata::set_retention(etcd, 100, context));
    }
    return MemoryKeyValueStore::Fault::kNone;
  });
  unwrap(collector.process_changes());
  etcd.set_fault_hook(nullptr);
  EXPECT_EQ(unwrap(names->list_history(ids[0], context)).size(), 12);
}

TEST_F(PacedCollection, IdlePassReadsNoFileUntilAPauseThatGrowsWithTheFilesystem) {
  ASSERT_EQ(count_markers(), 0);
  std::atomic<int> file_read_count = 0;
  etcd.set_fault_hook([&](const etcd::Transaction& transaction) {
    for (const etcd::Operation& operation : transaction.on_success) {
      const auto* get = std::get_if<etcd::Get>(&operation);
      if (get != nullptr &&
          (get->key.starts_with(metadata::keys::kInodes) || get->key.starts_with(metadata::keys::kHistories))) {
        ++file_read_count;
      }
    }
    return MemoryKeyValueStore::Fault::kNone;
  });
  const uint64_t get_count = store.get_count;
  clock.advance(39s);
  EXPECT_FALSE(run_passes());
  EXPECT_EQ(file_read_count, 0);
  EXPECT_EQ(store.get_count, get_count);
  clock.advance(2s);
  EXPECT_TRUE(run_passes());
  EXPECT_GT(file_read_count, 0);
  etcd.set_fault_hook({});
}

TEST_F(PacedCollection, ChangedFileIsTrimmedWithoutACollection) {
  for (int commit = 0; commit < 12; ++commit) overwrite_file(ids[0], 10);
  EXPECT_FALSE(run_passes());
  EXPECT_EQ(unwrap(names->list_history(ids[0], context)).size(), 8);
  EXPECT_EQ(count_markers(), 1);
  EXPECT_FALSE(run_passes());
  EXPECT_EQ(count_markers(), 0);
}

TEST_F(PacedCollection, ChangesToASixteenthOfTheFilesMakeItDue) {
  for (size_t index = 0; index < kFileCount / 20; ++index) overwrite_file(ids[index], 10);
  EXPECT_FALSE(run_passes());
  for (size_t index = 0; index < kFileCount / 50; ++index) {
    unwrap(names->unlink({metadata::kRootInodeId, std::to_string(index)}, context));
  }
  EXPECT_TRUE(run_passes());
  EXPECT_FALSE(run_passes());
}

TEST_F(PacedCollection, WritingOrRemovingOneLargeFileMakesItDue) {
  overwrite_file(create_file("large"), 20 * kMiB);
  EXPECT_TRUE(run_passes());
  EXPECT_FALSE(run_passes());
  unwrap(names->unlink({metadata::kRootInodeId, "large"}, context));
  wait_for_unpinning();
  EXPECT_TRUE(run_passes());
  EXPECT_LT(store.count_stored_bytes(), kMiB);
}

TEST_F(PacedCollection, FailedCollectionStaysDue) {
  clock.advance(1h);
  store.get_failure_count = 1;
  EXPECT_FALSE(collector.collect_if_due());
  EXPECT_TRUE(run_passes());
}

TEST(CollectionPacer, NearlyFullStoreIsCollectedAfterFewBytes) {
  ManualClock clock;
  CollectionPacer pacer(10s, clock);
  pacer.begin_collection();
  pacer.finish_collection({.root_count = 100000, .marked_bytes = 990 * kGiB}, {{1000 * kGiB, 8 * kGiB}});
  pacer.record_usage({1000 * kGiB, 7 * kGiB});
  EXPECT_FALSE(pacer.is_collection_due());
  pacer.record_usage({997 * kGiB, 4 * kGiB});  // Another program has written to the disks.
  EXPECT_FALSE(pacer.is_collection_due());
  pacer.record_usage({1000 * kGiB, 5 * kGiB});
  EXPECT_TRUE(pacer.is_collection_due());
}

}  // namespace
}  // namespace sparsefs::maintenance
