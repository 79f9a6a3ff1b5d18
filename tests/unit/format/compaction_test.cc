#include "format/compaction.h"

#include <gtest/gtest.h>

#include <set>

#include "format/file_model.h"

namespace sparsefs::format {
namespace {

constexpr uint64_t kMaxSize = 4096;
constexpr UploadId kCompactionUploadId = 2;

class Compaction : public testing::TestWithParam<int> {
 protected:
  CompactionPlan plan_revision(const Revision& revision) {
    return plan_compaction(model_.trees, revision, policy_, model_.context).value();
  }

  std::vector<RewrittenWindow> rewrite_planned_windows(const Revision& revision) {
    std::vector<RewrittenWindow> windows;
    for (const ByteRange window : plan_revision(revision).windows) {
      windows.push_back(rewrite_window(model_.trees, revision, window, reader_, data_writer_, model_.context).value());
    }
    return windows;
  }

  std::vector<MovedExtent> move_planned_extents(const Revision& revision) {
    std::vector<MovedExtent> moved;
    for (const std::vector<Extent>& extents : plan_revision(revision).moves) {
      std::ranges::copy(move_extents(extents, reader_, data_writer_).value(), std::back_inserter(moved));
    }
    std::ranges::sort(moved, {}, [](const MovedExtent& extent) { return extent.source.range.offset; });
    return moved;
  }

  Revision apply_moves(const Revision& revision, const std::vector<MovedExtent>& moved,
                       uint64_t format_version = kMinOriginFormatVersion) {
    return compose_edits(revision,
                         list_move_edits(model_.trees, revision, moved, format_version, model_.context).value(),
                         revision.size);
  }

  std::vector<ByteRange> find_differences(const Revision& left, const Revision& right) {
    return model_.trees.find_differences(left, right, model_.context).value();
  }

  // Returns a file of whole windows, each in a chunk of its own.
  ModelFile commit_windows() {
    std::vector<RangeEdit> edits;
    for (uint64_t offset = 0; offset < kMaxSize; offset += policy_.window_size) {
      edits.push_back({{offset, policy_.window_size}, model_.put_random_chunk(policy_.window_size)});
    }
    return model_.commit_edits({}, edits, kMaxSize);
  }

  Revision compose_edits(const Revision& base, const std::vector<RangeEdit>& edits, uint64_t size) {
    return model_.trees.compose(base, edits, size, kCompactionUploadId, writer_, model_.context).value();
  }

  std::vector<RangeEdit> list_relocations(const Revision& revision, const std::vector<RewrittenWindow>& windows) {
    return list_relocation_edits(model_.trees, revision, windows, model_.context).value();
  }

  Revision compact_fully(Revision revision) {
    for (int batch = 0; batch < 100; ++batch) {
      if (plan_revision(revision).is_empty()) return revision;
      const auto windows = rewrite_planned_windows(revision);
      revision = apply_moves(revision, move_planned_extents(revision));
      revision = compose_edits(revision, list_relocations(revision, windows), revision.size);
    }
    ADD_FAILURE() << "compaction did not converge in 100 batches";
    return revision;
  }

  // Overwrites `length` bytes at every multiple of `stride` from one new chunk.
  ModelFile commit_strided_edits(const ModelFile& file, uint64_t first_offset, uint64_t stride, uint64_t length) {
    const ChunkRef chunk = model_.put_random_chunk(kMaxSize / stride * length);
    std::vector<RangeEdit> edits(kMaxSize / stride);
    for (uint64_t index = 0; index < edits.size(); ++index) {
      edits[index] = {{first_offset + index * stride, length}, chunk, static_cast<uint32_t>(index * length)};
    }
    return model_.commit_edits(file, edits, kMaxSize);
  }

  FileModel model_{static_cast<uint64_t>(GetParam()), 8, 16 * kMiB};
  const TreeNodeWriter writer_ = model_.chunks.make_writer(kCompactionUploadId);
  const DataChunkWriter data_writer_ = model_.chunks.make_data_writer(kCompactionUploadId);
  const BlockReader reader_ = [this](const ChunkRef& chunk, ByteRange) -> Result<VerifiedBlocks> {
    return VerifiedBlocks::create_chunk(TRY(model_.chunks.get_chunk(chunk)));
  };
  CompactionPolicy policy_{.window_size = 256,
                           .max_chunks_per_window = 3,
                           .max_mergeable_extents_per_window = 8,
                           .min_garbage_bytes = 0,
                           .max_batch_bytes = 5 * 256};
};

TEST_P(Compaction, ConvergesBelowTheGarbageLimitAndKeepsBytesAndHoles) {
  ModelFile file;
  for (int commit = 0; commit < 40; ++commit) {
    file = model_.commit_random_edits(file, kMaxSize);
    if (commit % 4 != 0) continue;
    file.revision = compact_fully(file.revision);
    ASSERT_EQ(model_.read_bytes(file.revision), file.bytes);
    ASSERT_EQ(file.revision.data_bytes, file.bytes.size() - std::ranges::count(file.bytes, 0));
    std::set<ChunkRef> chunks;
    for (const Extent& extent : model_.list_extents(file.revision)) chunks.insert(extent.chunk);
    uint64_t stored_bytes = 0;
    for (const ChunkRef& chunk : chunks) stored_bytes += chunk.length;
    ASSERT_LE(stored_bytes, file.revision.data_bytes * (1.0001 + policy_.max_garbage_ratio));
  }
}

TEST_P(Compaction, RewriteAppliesToAnyOtherRevisionOnce) {
  std::vector<ModelFile> history(1);
  for (int commit = 0; commit < 30; ++commit) history.push_back(model_.commit_random_edits(history.back(), kMaxSize));
  size_t edit_count = 0;
  for (size_t source = 5; source < history.size(); source += 5) {
    const auto windows = rewrite_planned_windows(history[source].revision);
    for (const auto& [revision, bytes] : history) {
      const auto edits = list_relocations(revision, windows);
      edit_count += edits.size();
      const Revision relocated = compose_edits(revision, edits, revision.size);
      ASSERT_EQ(model_.read_bytes(relocated), bytes);
      ASSERT_TRUE(list_relocations(relocated, windows).empty());
    }
  }
  EXPECT_GT(edit_count, 0);
}

TEST_P(Compaction, RewriteOfOneBranchDoesNotFragmentAnother) {
  const ModelFile base = commit_strided_edits({}, 0, kMaxSize, kMaxSize);
  const ModelFile source = commit_strided_edits(base, 0, 16, 1);
  const auto windows = rewrite_planned_windows(source.revision);
  EXPECT_TRUE(list_relocations(commit_strided_edits(base, 5, 128, 1).revision, windows).empty());
  EXPECT_FALSE(list_relocations(commit_strided_edits(source, 5, 128, 1).revision, windows).empty());
}

TEST_P(Compaction, ChangesOfAWriterApplyToItsCompactedBase) {
  ModelFile base;
  for (int commit = 0; commit < 20; ++commit) {
    const ModelFile changed = model_.commit_random_edits(model_.commit_random_edits(base, kMaxSize), kMaxSize);
    const auto edits = list_change_edits(model_.trees, base.revision, changed.revision, model_.context).value();
    base = {compose_edits(compact_fully(base.revision), edits, changed.revision.size), changed.bytes};
    ASSERT_EQ(model_.read_bytes(base.revision), changed.bytes);
  }
}

TEST_P(Compaction, ChangesIncludeASecondUploadOfTheSameChunk) {
  const ChunkRef first_upload = model_.put_random_chunk(100);
  const ChunkRef second_upload{{first_upload.key.upload_id + 1, first_upload.key.id}, 100};
  const Revision base = compose_edits({}, {{{0, 100}, first_upload}}, 100);
  const Revision changed = compose_edits(base, {{{0, 100}, second_upload}}, 100);
  const auto edits = list_change_edits(model_.trees, base, changed, model_.context).value();
  ASSERT_EQ(edits.size(), 1);
  EXPECT_EQ(edits.front().chunk, second_upload);
}

TEST_P(Compaction, PlansOnlyWindowsPastALimit) {
  const ModelFile unedited = commit_strided_edits({}, 0, kMaxSize, kMaxSize);
  ModelFile file = commit_strided_edits(commit_strided_edits(unedited, 0, 2048, 1), 10, 2048, 1);
  EXPECT_TRUE(plan_revision(file.revision).windows.empty());
  file = commit_strided_edits(file, 20, kMaxSize, 1);
  EXPECT_EQ(plan_revision(file.revision).windows, (std::vector<ByteRange>{{0, 256}}));

  const CompactionPlan dense_plan = plan_revision(commit_strided_edits(unedited, 0, 32, 1).revision);
  EXPECT_EQ(dense_plan.windows.size(), 5);
  EXPECT_TRUE(dense_plan.is_partial());
  // Extents between holes cannot merge, however many there are.
  EXPECT_TRUE(plan_revision(commit_strided_edits({}, 0, 2, 1).revision).windows.empty());
}

TEST_P(Compaction, MoveAppliesToAnyOtherRevisionOnceAndChangesNoDifference) {
  policy_ = {.window_size = 256, .max_garbage_ratio = 0.1, .target_garbage_ratio = 0.05, .min_garbage_bytes = 0};
  std::vector<ModelFile> history(1);
  for (int commit = 0; commit < 30; ++commit) history.push_back(model_.commit_random_edits(history.back(), kMaxSize));
  std::vector<ModelFile> moved_history = history;
  // Later rounds move extents that have an origin.
  for (size_t source = 5; source < history.size(); source += 5) {
    const auto moved = move_planned_extents(moved_history[source].revision);
    for (size_t index = source % 2; index < history.size(); index += 2) {
      Revision& revision = moved_history[index].revision;
      revision = apply_moves(revision, moved);
      ASSERT_EQ(apply_moves(revision, moved), revision);
      ASSERT_EQ(model_.read_bytes(revision), history[index].bytes);
    }
  }
  size_t changed_count = 0;
  for (size_t left = 0; left < history.size(); ++left) {
    changed_count += moved_history[left].revision != history[left].revision ? 1 : 0;
    for (size_t right = left; right < history.size(); right += 3) {
      const auto expected = find_differences(history[left].revision, history[right].revision);
      ASSERT_EQ(find_differences(moved_history[left].revision, moved_history[right].revision), expected);
      ASSERT_EQ(find_differences(history[left].revision, moved_history[right].revision), expected);
    }
  }
  EXPECT_GT(changed_count, 0);
}

TEST_P(Compaction, GarbageIsFreedByCopyingOnlyTheLiveBytesOfTheEmptiestChunks) {
  const ModelFile file = commit_strided_edits(commit_strided_edits(commit_windows(), 0, 512, 240), 256, 512, 128);
  const CompactionPlan plan = plan_revision(file.revision);
  EXPECT_TRUE(plan.windows.empty());
  // Of 2,944 bytes of garbage, 45% of the file may stay. Each of five chunks frees 240 for 16.
  EXPECT_EQ(plan.batch_bytes, 5 * 16);

  const auto moved = move_planned_extents(file.revision);
  EXPECT_TRUE(plan_revision(apply_moves(file.revision, moved)).is_empty());
  const Revision older_format = apply_moves(file.revision, moved, kMinOriginFormatVersion - 1);
  EXPECT_TRUE(std::ranges::none_of(model_.list_extents(older_format), &Extent::has_origin));
  EXPECT_EQ(model_.read_bytes(older_format), file.bytes);
}

TEST_P(Compaction, GarbageInARegionOfYoungDataIsLeftToTheHosts) {
  policy_ = {.window_size = 128, .max_garbage_ratio = 0.4, .target_garbage_ratio = 0.25, .min_garbage_bytes = 0};
  // Half of each window is overwritten, in the first of the two regions or in the second by a later upload.
  const uint64_t young_region = GetParam() % 2;
  std::vector<RangeEdit> edits;
  for (uint64_t offset = 0; offset < kMaxSize; offset += policy_.window_size) {
    const UploadId upload_id = offset / (kMaxSize / 2) == young_region ? 20 : 10;
    const Buffer data = model_.chunks.get_chunk(model_.put_random_chunk(64)).value();
    edits.push_back({{offset, 64}, model_.chunks.put_chunk(upload_id, VerifiedBlocks::create_chunk(data))});
  }
  const CompactionPlan plan = plan_revision(compose_edits(commit_windows().revision, edits, kMaxSize));
  EXPECT_EQ(plan.batch_bytes, kMaxSize / 4);
  for (const auto& extents : plan.moves) EXPECT_NE(extents.front().range.offset / (kMaxSize / 2), young_region);
}

TEST_P(Compaction, ManyMinorChunksOfAWindowAreMovedWithoutTheRest) {
  policy_ = {.window_size = 256, .max_minor_chunks_per_window = 3};
  ModelFile file = commit_windows();
  for (uint64_t offset = 0; offset < 40; offset += 10) {
    ASSERT_TRUE(plan_revision(file.revision).is_empty());
    file = commit_strided_edits(file, offset, kMaxSize, 2);
  }
  const CompactionPlan plan = plan_revision(file.revision);
  EXPECT_EQ(plan.moves.size(), 1);
  EXPECT_EQ(plan.batch_bytes, 4 * 2);
  EXPECT_EQ(model_.read_bytes(compact_fully(file.revision)), file.bytes);
}

TEST_P(Compaction, DistantExtentsOfAChunkAreReadWithoutTheBlocksBetweenThem) {
  const ChunkRef chunk = model_.put_random_chunk(kMiB);
  std::vector<ByteRange> requests;
  const BlockReader reader = [&](const ChunkRef& requested, ByteRange range) {
    requests.push_back(range);
    return reader_(requested, range);
  };
  const std::vector<Extent> extents{{{0, 16}, chunk, kMiB - 16}, {{16, 16}, chunk, 0}, {{32, 16}, chunk, 100}};
  const Buffer data = read_extents(extents, reader).value();
  EXPECT_EQ(requests, (std::vector<ByteRange>{{0, 116}, {kMiB - 16, 16}}));
  EXPECT_TRUE(std::ranges::equal(data.span().first(16), model_.chunks.get_chunk(chunk).value().span().last(16)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Compaction, testing::Range(0, 8));

}  // namespace
}  // namespace sparsefs::format
