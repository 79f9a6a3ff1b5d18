#include "maintenance/compaction/examination_pacer.h"

#include "base/metrics.h"
#include "maintenance/compaction/compactor.h"
#include "maintenance/memory_cluster.h"

namespace sparsefs::maintenance {
namespace {

constexpr uint64_t kExtentCount = 20000;

format::Revision make_head(uint64_t extent_count, uint64_t data_bytes = kGiB) {
  format::Revision head;
  head.extent_count = extent_count;
  head.data_bytes = data_bytes;
  return head;
}

bool is_examined(const format::Revision& compact_head, const format::Revision& head, uint64_t stored_bytes = 100) {
  ExaminationPacer pacer;
  pacer.record_examination(compact_head);
  pacer.record_stored_bytes(100);
  pacer.record_head(head);
  pacer.record_stored_bytes(stored_bytes);
  return pacer.count_pass();
}

TEST(ExaminationPacer, OnlyASmallChangeToALargeTreeWaits) {
  const format::Revision head = make_head(kExtentCount);
  EXPECT_FALSE(is_examined(head, make_head(kExtentCount * 11 / 10), 110));
  EXPECT_TRUE(is_examined(head, make_head(kExtentCount * 11 / 10 + 1)));
  EXPECT_TRUE(is_examined(head, head, 111));
  EXPECT_TRUE(is_examined(head, make_head(kExtentCount, kGiB / 10 * 9)));
  EXPECT_TRUE(is_examined(make_head(1000), make_head(1000)));
}

TEST(ExaminationPacer, CompactorRewritesOneFragmentedWindowOfALargeTreeAfterTheMaximumDelay) {
  MemoryCluster cluster;
  const metadata::InodeId id = cluster.create_file("file");
  Compactor compactor(cluster.etcd, *cluster.session, cluster.store, cluster.contexts, format::kMaxChunkSize);
  ASSERT_TRUE(compactor.refresh_queue());
  const auto get_head = [&] { return unwrap(cluster.names->get_inode(id, cluster.context)).head.revision; };
  const auto commit_writes = [&](const std::vector<FileWrite>& writes) {
    cluster.commit_writes(unwrap(cluster.session->pin_head(id, {}, cluster.context)), writes, kMiB);
    compactor.record_change({id, get_head(), true});
  };
  const auto run_pass = [&] {
    compactor.schedule_waiting_files();
    return get_gauge("compaction_queued_files", "Files that await examination or compaction").Value() == 0;
  };
  std::vector<FileWrite> writes(kExtentCount);
  for (uint64_t index = 0; index < kExtentCount; ++index) writes[index] = {{2 * index, 1}, "a"};
  commit_writes(writes);
  wait_until(run_pass);

  for (uint64_t index = 0; index < 9; ++index) commit_writes({{{2 * index, 1}, "b"}});
  const format::Revision fragmented_head = get_head();
  for (int pass = 0; pass < ExaminationPacer::kMaxSkippedPassCount; ++pass) run_pass();
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
  EXPECT_TRUE(get_head() == fragmented_head);
  run_pass();
  wait_until([&] { return get_head() != fragmented_head; });
}

}  // namespace
}  // namespace sparsefs::maintenance
