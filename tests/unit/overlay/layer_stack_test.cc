#include "overlay/layer_stack.h"

#include <gtest/gtest.h>

namespace sparsefs::overlay {
namespace {

constexpr OverlayOptions kOptions{.chunk_size = 100, .min_layer_bytes = 250, .min_garbage_bytes = 150};
constexpr RangeLimits kLimits{.seal_count = 4, .fold_count = 4};
constexpr uint64_t kBaseSize = 1000;

// Staged bytes are never read and trees never composed, so both are placeholders.
class LayerStackTest : public testing::Test {
 protected:
  void write(ByteRange range) { stack.write({range, {nullptr, static_cast<uint32_t>(1000 * ++write_count_)}}, now); }

  void finish_uploads() {
    for (const Upload& upload : stack.take_new_uploads()) {
      stack.finish_upload(upload, {{++upload_count_}, upload.plan.length});
    }
  }

  void fold_oldest_epoch() {
    while (const auto fold = stack.begin_final_fold()) stack.replace_trees({{{.size = fold->size}, fold->pins}});
  }

  void begin_commit(metadata::CommitKind kind = metadata::CommitKind::kClose) {
    fold_oldest_epoch();
    stack.set_pending_commit(std::make_shared<PendingCommit>(
        metadata::CommitRequest{.revision = stack.get_trees()->front().revision, .kind = kind}));
  }

  // Uploads everything before a cut, whose flush then fails.
  ChangeNumber drop_uploaded_cut() {
    const ChangeNumber cut = stack.take_cut();
    finish_uploads();
    stack.release_cut(cut);
    return cut;
  }

  LayerStack stack{kOptions, {.size = kBaseSize}};
  LayerStack::TimePoint now;

 private:
  uint64_t write_count_ = 0;
  format::UploadId upload_count_ = 0;
};

TEST_F(LayerStackTest, EachByteComesFromTheNewestLayer) {
  write({0, 30});
  drop_uploaded_cut();
  write({10, 30});
  stack.clear_range({20, 5}, now);
  const ResolvedRange resolution = stack.resolve_range({0, 50});
  ASSERT_EQ(resolution.staged.size(), 2);
  EXPECT_EQ(resolution.staged[0].range, (ByteRange{10, 10}));
  EXPECT_EQ(resolution.staged[1].range, (ByteRange{25, 15}));
  ASSERT_EQ(resolution.extents.size(), 1);
  EXPECT_EQ(resolution.extents[0].range, (ByteRange{0, 10}));
  EXPECT_EQ(resolution.tree_ranges, (std::vector<ByteRange>{{40, 10}}));
}

TEST_F(LayerStackTest, DeferredEpochStaysDirtyWithoutALaterChange) {
  write({0, 10});
  const ChangeNumber failed_cut = drop_uploaded_cut();
  EXPECT_FALSE(stack.try_defer_oldest_epoch());
  fold_oldest_epoch();
  ASSERT_TRUE(stack.try_defer_oldest_epoch());
  EXPECT_TRUE(stack.is_dirty());
  EXPECT_TRUE(stack.overwrites_committed_bytes());

  const ChangeNumber cut = stack.take_cut();
  EXPECT_EQ(cut, failed_cut);
  EXPECT_FALSE(stack.is_committed(cut));
  ASSERT_TRUE(stack.can_advance_to(cut));
  begin_commit();
  stack.finish_commit();
  EXPECT_TRUE(stack.is_committed(cut));
  EXPECT_FALSE(stack.is_dirty());
}

TEST_F(LayerStackTest, HeldCutOrPendingCommitKeepsItsEpochApart) {
  write({0, 10});
  const ChangeNumber first_cut = stack.take_cut();
  write({0, 10});
  const ChangeNumber second_cut = stack.take_cut();
  EXPECT_FALSE(stack.can_advance_to(first_cut));
  finish_uploads();
  EXPECT_TRUE(stack.can_advance_to(first_cut));
  EXPECT_FALSE(stack.can_advance_to(second_cut));
  fold_oldest_epoch();
  EXPECT_FALSE(stack.try_defer_oldest_epoch());
  begin_commit();
  stack.release_cut(first_cut);
  EXPECT_TRUE(stack.can_advance_to(second_cut));
  EXPECT_FALSE(stack.try_defer_oldest_epoch());
}

TEST_F(LayerStackTest, OnlyAWriteOfTheSameEpochShortensAnUpload) {
  write({0, 50});
  stack.seal_if_idle(now, true);
  write({0, 10});
  stack.take_cut();
  write({10, 10});
  const std::vector<Upload> uploads = stack.take_new_uploads();
  EXPECT_EQ(stack.drop_overwritten_bytes(uploads.front()).find_contiguous_range(), (ByteRange{10, 40}));
}

TEST_F(LayerStackTest, OnlyTheOldestEpochMayReuseTheBase) {
  for (int epoch = 0; epoch < 2; ++epoch) {
    write({0, 10});
    stack.take_cut();
  }
  const std::vector<Upload> uploads = stack.take_new_uploads();
  EXPECT_TRUE(stack.find_reusable_base(uploads.at(0)));
  EXPECT_FALSE(stack.find_reusable_base(uploads.at(1)));
}

TEST_F(LayerStackTest, SealsBySizeRangeCountAndIdleTime) {
  write({0, 260});
  stack.seal_if_full(kLimits, true);
  EXPECT_FALSE(stack.has_sealed_layers());
  stack.seal_if_full(kLimits, false);
  EXPECT_EQ(stack.take_new_uploads().size(), 2);  // The last 60 bytes wait for their chunk to fill.
  stack.seal_if_idle(now + Duration(499), false);
  EXPECT_TRUE(stack.take_new_uploads().empty());
  stack.seal_if_idle(now + Duration(500), false);
  EXPECT_EQ(stack.take_new_uploads().size(), 1);
  for (uint64_t index = 0; index < kLimits.seal_count; ++index) write({2 * index, 1});
  stack.seal_if_full(kLimits, true);
  EXPECT_EQ(stack.take_new_uploads().size(), 1);
}

TEST_F(LayerStackTest, OverwrittenUploadsStartAFoldAndANewUploadPin) {
  for (int pass = 0; pass < 3; ++pass) {
    EXPECT_FALSE(stack.needs_fold(kLimits));
    write({0, 100});
    stack.seal_if_idle(now, true);
    finish_uploads();
  }
  ASSERT_TRUE(stack.needs_fold(kLimits));
  const auto fold = stack.begin_fold();
  EXPECT_TRUE(fold->has_garbage);
  write({0, 100});
  stack.seal_if_idle(now, true);
  EXPECT_FALSE(std::ranges::contains(fold->pins.uploads, stack.take_new_uploads().at(0).pin));
}

TEST_F(LayerStackTest, AppendsDoNotOverwriteCommittedBytes) {
  write({kBaseSize, 10});
  write({kBaseSize + 5, 10});
  stack.truncate(2 * kBaseSize, now);
  stack.truncate(kBaseSize, now);
  EXPECT_FALSE(stack.overwrites_committed_bytes());
  stack.truncate(kBaseSize - 1, now);
  stack.truncate(kBaseSize, now);
  EXPECT_TRUE(stack.overwrites_committed_bytes());
}

TEST_F(LayerStackTest, BytesOfAPendingCommitCountAsCommitted) {
  write({kBaseSize, 10});
  drop_uploaded_cut();
  begin_commit();
  write({kBaseSize + 10, 10});
  EXPECT_FALSE(stack.overwrites_committed_bytes());
  write({kBaseSize + 9, 1});
  EXPECT_TRUE(stack.overwrites_committed_bytes());
  EXPECT_TRUE(stack.list_edits().front().overwrites_base);
  EXPECT_FALSE(stack.list_edits().front().is_base_cut_by_sync);
}

TEST_F(LayerStackTest, OnlyLaterChangesOverwriteThePendingCommitOfAnFsync) {
  write({0, 10});
  drop_uploaded_cut();
  begin_commit(metadata::CommitKind::kSync);
  write({kBaseSize, 10});
  EXPECT_TRUE(stack.list_edits().front().is_base_cut_by_sync);
  EXPECT_FALSE(stack.list_edits().front().overwrites_base);
  write({kBaseSize - 1, 1});
  EXPECT_TRUE(stack.list_edits().front().overwrites_base);
}

}  // namespace
}  // namespace sparsefs::overlay
