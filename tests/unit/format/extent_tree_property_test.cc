#include <gtest/gtest.h>

#include "format/file_model.h"

namespace sparsefs::format {
namespace {

constexpr uint64_t kMaxSize = 4096;

class ExtentTreeProperty : public testing::TestWithParam<int> {
 protected:
  // Checks the fill of every node under `chunk`, and returns its height.
  int check_balance(const ChunkRef& chunk, bool is_root, bool is_right_edge) {
    const TreeNode node = decode_node(model_.chunks.get_chunk(chunk).value().span()).value();
    const size_t count = node.extents.size() + node.children.size();
    EXPECT_LE(count, max_entries_);
    EXPECT_TRUE(is_right_edge || count >= std::max<size_t>(2, max_entries_ / 4)) << count;
    EXPECT_FALSE(is_root && node.children.size() == 1);
    for (const Subtree& child : node.children) {
      EXPECT_EQ(check_balance(child.node, false, is_right_edge && &child == &node.children.back()), child.height);
    }
    return summarize_node(node).height;
  }

  // Maps each byte to its chunk ID and chunk offset.
  std::vector<std::pair<Hash, uint64_t>> list_byte_sources(const Revision& revision) {
    std::vector<std::pair<Hash, uint64_t>> sources(kMaxSize);
    for (const auto& [range, chunk, chunk_offset, origin] : model_.list_extents(revision)) {
      for (uint64_t index = 0; index < range.length; ++index) {
        sources[range.offset + index] = {chunk.key.id, chunk_offset + index};
      }
    }
    return sources;
  }

  const size_t max_entries_ = std::array{4, 5, 16}[GetParam() % 3];
  FileModel model_{static_cast<uint64_t>(GetParam()), max_entries_, GetParam() % 4 == 0 ? 0 : 16 * kMiB};
};

TEST_P(ExtentTreeProperty, CommitsMatchByteArrayAndStayBalanced) {
  std::vector<ModelFile> history(1);
  int max_height = 0;
  for (int commit = 0; commit < 100; ++commit) {
    const ModelFile& file = history.emplace_back(model_.commit_random_edits(history.back(), kMaxSize));
    ASSERT_EQ(model_.read_bytes(file.revision), file.bytes) << "commit " << commit;
    const std::vector<Extent> extents = model_.list_extents(file.revision);
    EXPECT_EQ(file.revision.extent_count, extents.size());
    EXPECT_EQ(file.revision.data_bytes, file.bytes.size() - std::ranges::count(file.bytes, 0));
    EXPECT_EQ(std::ranges::adjacent_find(extents, is_continuation), extents.end());
    EXPECT_EQ(file.revision.root.has_value(), !extents.empty());
    if (file.revision.root) max_height = std::max(max_height, check_balance(*file.revision.root, true, true));
  }
  EXPECT_GE(max_height, 2);
  for (const ModelFile& file : history) ASSERT_EQ(model_.read_bytes(file.revision), file.bytes);
}

TEST_P(ExtentTreeProperty, RangeQueriesMatchFilteredExtentList) {
  ModelFile file;
  for (int commit = 0; commit < 30; ++commit) {
    file = model_.commit_random_edits(file, kMaxSize);
    const std::vector<Extent> all_extents = model_.list_extents(file.revision);
    for (int query = 0; query < 10; ++query) {
      const ByteRange range{model_.draw_below(kMaxSize), model_.draw_below(kMaxSize >> model_.draw_below(10))};
      const size_t limit = model_.draw_below(2) == 0 ? SIZE_MAX : model_.draw_below(40);
      std::vector<Extent> expected;
      for (const Extent& extent : all_extents) {
        const bool overlaps = std::max(range.offset, extent.range.offset) < std::min(range.end(), extent.range.end());
        if (overlaps && expected.size() < limit) expected.push_back(clip_extent(extent, range.offset, range.end()));
      }
      ASSERT_EQ(model_.trees.find_extents(file.revision, range, model_.context, limit).value(), expected);
    }
  }
}

TEST_P(ExtentTreeProperty, DifferencesMatchByteSources) {
  std::vector<ModelFile> history(1);
  for (int commit = 0; commit < 40; ++commit) {
    const ModelFile base = history[history.size() - 1 - model_.draw_below(std::min<size_t>(3, history.size()))];
    const Revision revision = history.emplace_back(model_.commit_random_edits(base, kMaxSize)).revision;
    for (const Revision& other : {base.revision, history[model_.draw_below(history.size())].revision}) {
      const auto left = list_byte_sources(other);
      const auto right = list_byte_sources(revision);
      std::vector<ByteRange> expected;
      for (uint64_t offset = 0; offset < kMaxSize; ++offset) {
        if (left[offset] == right[offset]) continue;
        if (expected.empty() || expected.back().end() != offset) expected.push_back({offset, 0});
        ++expected.back().length;
      }
      ASSERT_EQ(model_.trees.find_differences(other, revision, model_.context).value(), expected);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ExtentTreeProperty, testing::Range(0, 12));

}  // namespace
}  // namespace sparsefs::format
