#include "maintenance/audit/fsck.h"

#include "maintenance/memory_cluster.h"

namespace sparsefs::maintenance {
namespace {

// A file whose revisions are replaced and collected during the check.
class BusyFsckTest : public testing::Test, public MemoryCluster {
 protected:
  BusyFsckTest() { replace_revision(); }

  // Keeps the chunk of `contents`.
  void replace_revision() {
    commit_writes(unwrap(session->pin_head(file_id, {}, context)), {{{90, 10}, generate_bytes(10)}}, contents.size());
    collect_unpinned_garbage({.retention = metadata::RetentionPolicy{1}});
  }

  // Replaces the revision after each verified chunk, and after each of the first `stale_list_count` lists of roots.
  Result<FsckReport> run_check(int stale_list_count) {
    const auto list_roots = [&] {
      auto roots = list_retained_roots(etcd, contexts);
      if (stale_list_count-- > 0) replace_revision();
      return roots;
    };
    const auto record_progress = [&](uint64_t verified_bytes, uint64_t total_bytes) {
      remaining_bytes = total_bytes - verified_bytes;
      replace_revision();
    };
    return check_roots(list_roots, store, contexts, record_progress, 1);
  }

  const metadata::InodeId file_id = create_file("model");
  const std::string contents = overwrite_file(file_id, 100);
  uint64_t remaining_bytes = UINT64_MAX;
};

TEST_F(BusyFsckTest, HealthyFilePassesThoughNoRevisionOutlastsTheCheck) {
  for (const int stale_list_count : {0, 3}) {
    EXPECT_TRUE(unwrap(run_check(stale_list_count)).damaged_revisions.empty());
    EXPECT_EQ(remaining_bytes, 0);
  }
}

TEST_F(BusyFsckTest, LossIsReportedInTheRevisionThatInheritedIt) {
  const Hash id = format::VerifiedBlocks::create_chunk(Buffer::copy_from(as_byte_span(contents))).chunk_id();
  ASSERT_EQ(store.delete_chunks([&](const format::ChunkKey& key) { return key.id == id; }).deleted_object_count, 1);
  for (const int stale_list_count : {0, 3}) {
    const FsckReport report = unwrap(run_check(stale_list_count));
    ASSERT_EQ(report.damaged_revisions.size(), 1);
    EXPECT_FALSE(report.damaged_revisions[0].is_readable);
    EXPECT_EQ(report.damaged_revisions[0].root.head.sequence,
              unwrap(list_retained_roots(etcd, contexts)).at(0).head.sequence);
  }
}

TEST_F(BusyFsckTest, CheckFailsIfItCanNeverReadATree) { EXPECT_ERROR(run_check(100), kConflict); }

}  // namespace
}  // namespace sparsefs::maintenance
