#include "maintenance/audit/redundancy_check.h"

#include "maintenance/backup/snapshot_manager.h"
#include "maintenance/memory_cluster.h"

namespace sparsefs::maintenance {
namespace {

using Chunks = std::vector<format::ChunkRef>;

// A store that its redundancy scan reports as large and fully redundant.
class RedundancyCheckTest : public testing::Test, public MemoryCluster {
 protected:
  RedundancyCheckTest() { wait_for_unpinning(); }

  Result<Chunks> find_absent_chunks(Chunks chunks) {
    ++lookup_count;
    if (before_lookup) before_lookup();
    std::erase_if(chunks, [&](const format::ChunkRef& chunk) { return store.find_chunk(chunk).has_value(); });
    std::ranges::sort(chunks);
    return chunks;
  }

  std::string find_problem() {
    return unwrap(explain_redundancy_scan(scan, etcd_token, etcd, store, {finder, find_unreadable_chunks}, contexts));
  }

  bool needs_audit() {
    lookup_count = 0;
    EXPECT_EQ(find_problem(), "");
    return lookup_count > 0;
  }

  void delete_data_chunk(std::string_view data) {
    const Hash id = format::VerifiedBlocks::create_chunk(Buffer::copy_from(as_byte_span(data))).chunk_id();
    ASSERT_EQ(store.delete_chunks([&](const format::ChunkKey& key) { return key.id == id; }).deleted_object_count, 1);
  }

  const metadata::InodeId file_id = create_file("model");
  const std::string contents = overwrite_file(file_id, 100);
  store::RedundancyScanReport scan{.fragment_count = kSmallStoreFragmentCount + 1, .continuity_tokens = {10, 20, 30}};
  uint64_t etcd_token = 1;
  std::atomic<int> lookup_count = 0;
  std::function<void()> before_lookup;
  const LostChunkFinder finder = [this](Chunks chunks) { return find_absent_chunks(std::move(chunks)); };
  LostChunkFinder find_unreadable_chunks = [](Chunks chunks) { return chunks; };
};

TEST_F(RedundancyCheckTest, VanishedDataChunkIsALossAtAnyStoreSize) {
  delete_data_chunk(contents);
  for (const uint64_t fragment_count : {uint64_t{3}, kSmallStoreFragmentCount + 1, kSmallStoreFragmentCount + 2}) {
    scan.fragment_count = fragment_count;
    EXPECT_TRUE(find_problem().starts_with("Data is lost"));
  }
}

TEST_F(RedundancyCheckTest, ChunkThatOnlyASnapshotRetainsIsALossUntilItsDeletion) {
  scan.fragment_count = 3;
  SnapshotManager snapshots(etcd, *session, store);
  const metadata::ImageRoot root = unwrap(snapshots.create_snapshot(metadata::kRootInodeId, "best", 0, contexts));
  unwrap(names->unlink({metadata::kRootInodeId, "model"}, context));
  EXPECT_EQ(find_problem(), "");
  delete_data_chunk(contents);
  EXPECT_TRUE(find_problem().starts_with("Data is lost: chunk"));
  store.delete_chunks([&](const format::ChunkKey& key) { return key == root.image.value().root.value().key; });
  EXPECT_TRUE(find_problem().starts_with("Data is lost"));
  ASSERT_TRUE(metadata::delete_image_root(etcd, root, context));
  EXPECT_EQ(find_problem(), "");
}

TEST_F(RedundancyCheckTest, AuditIsRepeatedOnlyIfAChunkCanHaveVanished) {
  EXPECT_TRUE(needs_audit());
  EXPECT_FALSE(needs_audit());
  for (uint64_t& token : scan.continuity_tokens) {
    ++token;
    EXPECT_FALSE(needs_audit()) << "a rolling restart";
  }
  ++scan.continuity_tokens[0];
  for (uint64_t* changed : {&scan.continuity_tokens[1], &scan.placement_version, &etcd_token}) {
    ++*changed;
    EXPECT_TRUE(needs_audit());
    EXPECT_FALSE(needs_audit());
  }
}

TEST_F(RedundancyCheckTest, RemnantsNeedAnAuditOnlyIfTwoNodesCanHaveLostFragments) {
  EXPECT_TRUE(needs_audit());
  scan.incomplete_chunks = {store.add_random_chunk(10)};
  EXPECT_FALSE(needs_audit());
  ++scan.continuity_tokens[0];
  EXPECT_FALSE(needs_audit());
  scan.incomplete_chunks = {unwrap(session->pin_head(file_id, {}, context)).inode.head.revision.root.value()};
  ++scan.continuity_tokens[0];
  ++scan.continuity_tokens[1];
  EXPECT_TRUE(find_problem().starts_with("Data is lost"));
}

TEST_F(RedundancyCheckTest, ChunkThatWasCompletedAfterTheScanIsNoLoss) {
  scan.incomplete_chunks = {unwrap(session->pin_head(file_id, {}, context)).inode.head.revision.root.value()};
  EXPECT_TRUE(find_problem().starts_with("Data is lost"));
  find_unreadable_chunks = [](const Chunks&) { return Chunks(); };
  EXPECT_EQ(find_problem(), "");
}

TEST_F(RedundancyCheckTest, OneRestartNeedsAnAuditIfAChunkMayBeOnOneNode) {
  EXPECT_TRUE(needs_audit());
  scan.has_chunks_without_parity = true;
  ++scan.continuity_tokens[0];
  EXPECT_TRUE(needs_audit());
  EXPECT_FALSE(needs_audit());
}

TEST_F(RedundancyCheckTest, NoAuditIsSkippedDuringAnUpgrade) {
  etcd.set_format_version(2);
  EXPECT_TRUE(needs_audit());
  etcd.set_format_version(3);
  EXPECT_TRUE(needs_audit());
  scan.continuity_tokens[0] = 0;
  EXPECT_TRUE(needs_audit());
  EXPECT_TRUE(needs_audit());
}

TEST_F(RedundancyCheckTest, AuditIsRepeatedWhileAnEarlierUploadMayBeCommitted) {
  auto earlier_pin = unwrap(session->create_upload_pin(context));
  EXPECT_TRUE(needs_audit());
  EXPECT_TRUE(needs_audit());
  const auto later_pin = unwrap(session->create_upload_pin(context));
  earlier_pin.reset();
  wait_until([&] { return !needs_audit(); });
}

TEST_F(RedundancyCheckTest, DamagedBaseBecomesALossOnceItIsCommittedAgain) {
  const metadata::PinnedInode base = unwrap(session->pin_head(file_id, {}, context));
  overwrite_file(file_id, 100);
  unwrap(metadata::trim_history(etcd, {1}, context));
  wait_until([&] { return unwrap(metadata::read_root_snapshot(etcd, context)).pinned_upload_ids.empty(); });
  delete_data_chunk(contents);
  EXPECT_EQ(find_problem(), "");
  commit_writes(base, {{{0, 1}, "x"}}, contents.size());
  EXPECT_TRUE(find_problem().starts_with("Data is lost"));
}

TEST_F(RedundancyCheckTest, ChunkThatIsCollectedDuringTheAuditIsNoLoss) {
  before_lookup = [&] {
    if (lookup_count > 4) return;
    overwrite_file(file_id, 100);
    collect_unpinned_garbage({.retention = metadata::RetentionPolicy{1}});
  };
  EXPECT_EQ(find_problem(), "");
  EXPECT_EQ(lookup_count, 5);
}

TEST_F(RedundancyCheckTest, LossIsFoundInAFileThatChangesDuringEveryPass) {
  delete_data_chunk(contents);
  before_lookup = [&] {
    commit_writes(unwrap(session->pin_head(file_id, {}, context)), {{{90, 10}, generate_bytes(10)}}, contents.size());
    collect_unpinned_garbage({.retention = metadata::RetentionPolicy{1}});
  };
  EXPECT_TRUE(find_problem().starts_with("Data is lost"));
}

TEST_F(RedundancyCheckTest, LossIsFoundWithEveryBatchSize) {
  for (int index = 0; index < 20; ++index) overwrite_file(create_file(std::to_string(index)), 50);
  delete_data_chunk(contents);
  for (const size_t batch_size : {1, 5, 1000}) {
    EXPECT_NE(unwrap(audit_retained_chunks(etcd, store, finder, contexts, batch_size)).loss, "");
  }
}

}  // namespace
}  // namespace sparsefs::maintenance
