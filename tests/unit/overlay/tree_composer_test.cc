#include "overlay/tree_composer.h"

#include <print>

#include "overlay/open_file_fixture.h"

namespace sparsefs::overlay {
namespace {

// Has trees with the real fan-out, so that a small fold of scattered ranges touches every leaf.
class TreeComposerTest : public testing::Test {
 protected:
  TreeComposerTest() { backend.session.after_request = nullptr; }

  static Fold make_scattered_fold(uint64_t fold_index) {
    Fold fold{.size = 2 * kFoldCount * kRangeCount};
    for (uint64_t index = 0; index < kRangeCount; ++index) {
      const StoredBytes stored{{{fold_index + 1}, kRangeCount}, static_cast<uint32_t>(index)};
      fold.ranges.assign({2 * (index * kFoldCount + fold_index), 1}, {stored});
    }
    return fold;
  }

  std::vector<format::Extent> list_extents(const TreeStack& stack) {
    EXPECT_EQ(stack.size(), 1);
    return trees.find_extents(stack.front().revision, {0, format::kMaxFileSize}, context).value();
  }

  static constexpr uint64_t kFoldCount = 128;
  static constexpr uint32_t kRangeCount = 200;

  MemoryBackend backend;
  format::ExtentTrees trees{[this](const format::ChunkRef& chunk, const CallContext&) -> Result<Buffer> {
                              return backend.store.find_chunk(chunk).value().data();
                            },
                            64 * kMiB};
  const OverlayOptions options;
  const OverlayServices services{backend.store, trees, backend, backend.session};
  const CallContext context = make_test_context();
  const TreeComposer composer{options, services, std::make_shared<LazyUploadPin>(), context};
};

TEST_F(TreeComposerTest, StackedFoldsGiveTheSameTreeWithFarFewerWrites) {
  TreeStack merged(1);
  for (uint64_t index = 0; index < kFoldCount; ++index) {
    merged = composer.merge_fold(merged, make_scattered_fold(index)).value();
  }
  const uint64_t merged_bytes = backend.store.put_bytes.exchange(0);
  TreeStack stacked(1);
  for (uint64_t index = 0; index < kFoldCount; ++index) {
    stacked = composer.stack_fold(stacked, make_scattered_fold(index)).value();
    ASSERT_LE(stacked.size(), std::bit_width(kFoldCount));
  }
  stacked = composer.merge_fold(stacked, {.size = merged.front().revision.size}).value();
  std::println("tree bytes written: {} merged, {} stacked", merged_bytes, backend.store.put_bytes.load());
  EXPECT_TRUE(list_extents(stacked) == list_extents(merged));
  EXPECT_LT(backend.store.put_bytes, merged_bytes / 5);
}

TEST_F(TreeComposerTest, ZerosReplaceTheExtentsOfEveryTree) {
  TreeStack stack(1);
  for (uint64_t index = 0; stack.size() < 3; ++index) {
    stack = composer.stack_fold(stack, make_scattered_fold(index)).value();
  }
  Fold fold{.size = stack.front().revision.size};
  fold.ranges.assign({1, fold.size - 1}, {Zeros{}});
  EXPECT_EQ(list_extents(composer.stack_fold(stack, fold).value()).size(), 1);
}

}  // namespace
}  // namespace sparsefs::overlay
