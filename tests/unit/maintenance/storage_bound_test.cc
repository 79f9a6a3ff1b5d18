#include <ranges>

#include "maintenance/compaction/head_compactor.h"
#include "maintenance/compaction/history_compactor.h"
#include "maintenance/memory_cluster.h"
#include "metadata/history/revision_replacement.h"

namespace sparsefs::maintenance {
namespace {

constexpr int kCommitCount = 14;
constexpr uint64_t kSlackPerRevision = 4 * kKiB;
// Each write takes a few dozen bytes in the extent trees of the older revisions.
constexpr uint64_t kMinCountedWriteLength = 64;

enum class Pattern { kScattered, kDense, kDeltas, kStrided, kSameBytes, kTruncate, kPunch, kAppend, kRewrite, kMixed };

// One file, the expected bytes of each of its commits, and the default compaction.
class ModelledFile {
 public:
  ModelledFile(uint64_t seed, uint64_t size, uint64_t capacity_bytes = kMiB * kGiB) : cluster(capacity_bytes) {
    cluster.random.seed(seed);
    commit_writes(pin_head(), {make_write(0, size)}, size);
  }

  metadata::PinnedInode pin_head() { return unwrap(cluster.session->pin_head(id, {}, cluster.context)); }

  void commit_pattern(const metadata::PinnedInode& base, Pattern pattern, bool is_draft = false) {
    if (pattern == Pattern::kMixed) pattern = static_cast<Pattern>(draw_below(std::to_underlying(Pattern::kMixed)));
    const std::string& contents = commits_.at(base.inode.head.sequence).contents;
    uint64_t size = contents.size();
    if (pattern == Pattern::kTruncate) size = size / 2 + draw_below(size / 2 + 1);
    std::vector<FileWrite> writes = generate_writes(pattern, contents);
    if (!writes.empty()) size = std::max(size, writes.back().range.end());
    commit_writes(base, writes, size, is_draft, pattern == Pattern::kDense ? kMinCountedWriteLength : 0);
  }

  CompactionOutcome compact_head() {
    HeadCompactor compactor(cluster.services);
    const metadata::Head head = unwrap(cluster.names->get_inode(id, cluster.context)).head;
    const HeadExamination examination = unwrap(compactor.examine_head(id, head, last_branch_sequence_));
    if (!examination.needs_batch()) return CompactionOutcome::kCompact;
    return unwrap(compactor.run_batch(id, examination.branch_tip)).is_deferred ? CompactionOutcome::kDeferred
                                                                               : CompactionOutcome::kRewritten;
  }

  // Leaves the older entries as they are, as release 0.4.0 and an interrupted batch do.
  void merge_head_window() {
    CompactionServices& services = cluster.services;
    const metadata::Head head = unwrap(cluster.names->get_inode(id, cluster.context)).head;
    const auto pin = unwrap(cluster.session->create_upload_pin(cluster.context));
    const format::UploadId upload_id = pin->get_upload_id();
    const auto window = unwrap(format::rewrite_window(services.trees, head.revision, {0, format::kMaxChunkSize},
                                                      services.make_reader(cluster.contexts),
                                                      services.make_data_writer(upload_id), cluster.context));
    const auto edits =
        unwrap(format::list_relocation_edits(services.trees, head.revision, {&window, 1}, cluster.context));
    const auto merged = unwrap(services.trees.compose(head.revision, edits, head.revision.size, upload_id,
                                                      services.make_writer(upload_id), cluster.context));
    ASSERT_TRUE(metadata::replace_head_revision(cluster.etcd, id, head, merged, {&pin, 1}, cluster.context));
  }

  // Returns the differences of each entry from the next newer one, by its sequence.
  std::map<etcd::Sequence, std::vector<ByteRange>> list_differences() {
    std::map<etcd::Sequence, std::vector<ByteRange>> differences;
    const auto history = unwrap(cluster.names->list_history(id, cluster.context));
    for (const auto& [newer, older] : history | std::views::pairwise) {
      differences[older.head.sequence] =
          unwrap(cluster.services.trees.find_differences(older.head.revision, newer.head.revision, cluster.context));
    }
    return differences;
  }

  CompactionOutcome run_compaction() {
    for (int pass = 0; pass < 50; ++pass) {
      const CompactionOutcome head_outcome = compact_head();
      const auto outcome = std::max(head_outcome, unwrap(compact_history(cluster.services, id, ratios_)));
      if (outcome == CompactionOutcome::kCompact || outcome == CompactionOutcome::kDeferred) return outcome;
    }
    throw std::runtime_error("compaction did not converge in 50 passes");
  }

  void check_storage_bound() {
    cluster.collect_unpinned_garbage();
    const auto history = unwrap(cluster.names->list_history(id, cluster.context));
    uint64_t largest_size = 0;
    uint64_t written_bytes = 0;
    for (const metadata::HistoryEntry& entry : history) {
      largest_size = std::max(largest_size, entry.head.revision.size);
      // The oldest revision's bytes are within the size, so its writes are left out, which makes the bound stricter.
      if (&entry != &history.back() || !entry.was_head) written_bytes += commits_.at(entry.head.sequence).written_bytes;
    }
    ASSERT_LT(cluster.store.count_stored_bytes(),
              1.6 * largest_size + 2 * written_bytes + kSlackPerRevision * history.size());
  }

  void check_contents() {
    for (const metadata::HistoryEntry& entry : unwrap(cluster.names->list_history(id, cluster.context))) {
      ASSERT_TRUE(cluster.read_revision(entry.head.revision) == commits_.at(entry.head.sequence).contents);
    }
  }

  void trim_history() { unwrap(metadata::trim_file_history(cluster.etcd, id, {}, cluster.context)); }
  uint64_t draw_below(uint64_t limit) { return cluster.random() % std::max<uint64_t>(limit, 1); }

  MemoryCluster cluster;
  const metadata::InodeId id = cluster.create_file("file");

 private:
  struct Commit {
    std::string contents;
    uint64_t written_bytes = 0;
  };

  FileWrite make_write(uint64_t offset, uint64_t length) { return {{offset, length}, cluster.generate_bytes(length)}; }

  // One write of at most `max_length` in each `stride` bytes.
  std::vector<FileWrite> scatter_writes(uint64_t size, uint64_t stride, uint64_t max_length) {
    std::vector<FileWrite> writes;
    for (uint64_t offset = 0; offset + stride <= size; offset += stride) {
      const uint64_t length = 1 + draw_below(std::min(max_length, stride));
      writes.push_back(make_write(offset + draw_below(stride - length), length));
    }
    return writes;
  }

  std::vector<FileWrite> generate_writes(Pattern pattern, const std::string& contents) {
    const uint64_t size = contents.size();
    if (pattern == Pattern::kScattered) return scatter_writes(size, 20 * kKiB, 8);
    if (pattern == Pattern::kDense) return scatter_writes(size, uint64_t{256} << draw_below(5), 64);
    if (pattern == Pattern::kDeltas) return scatter_writes(size, size / 3 + 1, size / 8 + 1);
    if (pattern == Pattern::kAppend) return {make_write(size, 1 + draw_below(size / 64))};
    if (pattern == Pattern::kRewrite) return {make_write(0, size + 1)};
    if (pattern == Pattern::kTruncate) return {};
    std::vector<FileWrite> writes = scatter_writes(size, size / (1 + draw_below(40)) + 1, size);
    for (FileWrite& write : writes) {
      if (pattern == Pattern::kPunch) write.bytes.clear();
      if (pattern == Pattern::kSameBytes) write.bytes = contents.substr(write.range.offset, write.range.length);
    }
    return writes;
  }

  void commit_writes(const metadata::PinnedInode& base, const std::vector<FileWrite>& writes, uint64_t size,
                     bool is_draft = false, uint64_t min_counted_length = 0) {
    Commit commit{commits_[base.inode.head.sequence].contents};
    commit.contents.resize(size);
    for (const auto& [range, bytes] : writes) {
      commit.contents.replace(range.offset, range.length, bytes.empty() ? std::string(range.length, 0) : bytes);
      commit.written_bytes += std::max<uint64_t>(bytes.size(), min_counted_length);
    }
    commits_[cluster.commit_writes(base, writes, size, is_draft)] = std::move(commit);
  }

  std::map<etcd::Sequence, Commit> commits_;
  etcd::Sequence last_branch_sequence_ = 0;
  format::DuplicateRatios ratios_;
};

class StorageBound : public testing::TestWithParam<int> {};

// The seeds are 0 to 29, and more with --gtest_repeat and --gtest_shuffle, which vary gtest's seed.
TEST_P(StorageBound, HoldsAfterEveryCommitAndKeepsEveryRevision) {
  const uint64_t seed =
      GetParam() + (GTEST_FLAG_GET(shuffle) ? 100 * testing::UnitTest::GetInstance()->random_seed() : 0);
  SCOPED_TRACE(std::format("seed {}", seed));
  const auto pattern = static_cast<Pattern>(std::min<int>(GetParam() / 2, std::to_underlying(Pattern::kMixed)));
  ModelledFile file(seed, GetParam() % 2 == 0 ? 5 * kMiB : 100 * kKiB + seed % 100 * 9001);
  for (int commit = 0; commit < kCommitCount; ++commit) {
    std::optional<metadata::PinnedInode> base = file.pin_head();
    if (pattern == Pattern::kMixed && file.draw_below(6) == 0) file.commit_pattern(*base, Pattern::kScattered, true);
    file.commit_pattern(*base, pattern);
    base.reset();
    // Some commits come faster than maintenance.
    if (file.draw_below(4) == 0 && commit + 1 < kCommitCount) continue;
    file.trim_history();
    file.cluster.wait_for_unpinning();
    ASSERT_EQ(file.run_compaction(), CompactionOutcome::kCompact);
    ASSERT_NO_FATAL_FAILURE(file.check_storage_bound()) << "after commit " << commit;
  }
  file.check_contents();
}

INSTANTIATE_TEST_SUITE_P(Seeds, StorageBound, testing::Range(0, 30));

class ChangedRanges : public testing::TestWithParam<Pattern> {};

TEST_P(ChangedRanges, AreTheSameAfterEachBatch) {
  ModelledFile file(6, 5 * kMiB);
  ASSERT_GE(file.cluster.etcd.get_format_version(), format::kMinOriginFormatVersion);
  int batch_count = 0;
  for (int commit = 0; commit < kCommitCount; ++commit) {
    file.commit_pattern(file.pin_head(), GetParam());
    file.trim_history();
    file.cluster.wait_for_unpinning();
    const auto expected = file.list_differences();
    if (file.compact_head() == CompactionOutcome::kRewritten) ++batch_count;
    ASSERT_TRUE(file.list_differences() == expected) << "after commit " << commit;
  }
  EXPECT_GT(batch_count, 0);
  file.cluster.collect_unpinned_garbage();
  file.check_contents();
}

INSTANTIATE_TEST_SUITE_P(Patterns, ChangedRanges,
                         testing::Values(Pattern::kScattered, Pattern::kDense, Pattern::kDeltas, Pattern::kStrided));

TEST(HistoryCompaction, RemovesTheCopiesThatCompactionOfHeadsAloneLeft) {
  ModelledFile file(1, 4 * kMiB);
  for (int commit = 0; commit < 8; ++commit) {
    file.commit_pattern(file.pin_head(), Pattern::kScattered);
    file.merge_head_window();
  }
  file.cluster.collect_unpinned_garbage();
  ASSERT_GT(file.cluster.store.count_stored_bytes(), 8 * (4 * kMiB));
  file.run_compaction();
  file.check_storage_bound();
  file.check_contents();
}

TEST(HistoryCompaction, CopiesNoDataOfLargeDeltasAndSamplesEachPairOnce) {
  ModelledFile file(2, 16 * kMiB);
  for (int commit = 0; commit < 3; ++commit) file.commit_pattern(file.pin_head(), Pattern::kRewrite);
  const uint64_t put_bytes = file.cluster.store.put_bytes;
  file.run_compaction();
  const uint64_t get_count = file.cluster.store.get_count;
  file.run_compaction();
  EXPECT_EQ(file.cluster.store.put_bytes, put_bytes);
  EXPECT_EQ(file.cluster.store.get_count, get_count);
}

TEST(HistoryCompaction, GoesOnIfAnEntryIsTrimmedAndCollectedWhileItIsRead) {
  ModelledFile file(5, kMiB);
  for (int commit = 0; commit < 8; ++commit) file.commit_pattern(file.pin_head(), Pattern::kRewrite);
  file.cluster.wait_for_unpinning();
  std::atomic<bool> has_collected = false;
  file.cluster.store.before_request = [&] {
    if (!has_collected.exchange(true)) file.cluster.collect_unpinned_garbage();
    return Status();
  };
  format::DuplicateRatios ratios;
  EXPECT_EQ(unwrap(compact_history(file.cluster.services, file.id, ratios)), CompactionOutcome::kRewritten);
  EXPECT_EQ(unwrap(compact_history(file.cluster.services, file.id, ratios)), CompactionOutcome::kCompact);
}

TEST(HistoryCompaction, ReplacesNoEntryWhoseReferenceWasTrimmedOrReplacedMeanwhile) {
  ModelledFile file(3, kMiB);
  file.commit_pattern(file.pin_head(), Pattern::kScattered);
  MemoryCluster& cluster = file.cluster;
  auto entries = unwrap(metadata::read_history(cluster.etcd, file.id, 0, cluster.context));
  const auto pin = unwrap(cluster.session->create_upload_pin(cluster.context));
  ASSERT_TRUE(metadata::replace_head_revision(cluster.etcd, file.id, entries[0].entry.head,
                                              entries[1].entry.head.revision, {&pin, 1}, cluster.context));
  EXPECT_ERROR(metadata::replace_history_revision(cluster.etcd, entries[1], entries[0].entry.head.revision, entries[0],
                                                  {&pin, 1}, cluster.context),
               kConflict);
}

TEST(HeadCompaction, LeavesTheLastEighthOfTheStoreToTheHosts) {
  ModelledFile file(4, 8 * kMiB, 10 * kMiB);
  file.commit_pattern(file.pin_head(), Pattern::kScattered);
  const uint64_t put_bytes = file.cluster.store.put_bytes;
  EXPECT_EQ(file.run_compaction(), CompactionOutcome::kDeferred);
  EXPECT_EQ(file.cluster.store.put_bytes, put_bytes);
}

}  // namespace
}  // namespace sparsefs::maintenance
