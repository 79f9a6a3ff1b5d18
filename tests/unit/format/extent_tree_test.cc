#include "format/extent_tree.h"

#include <gtest/gtest.h>

#include <latch>
#include <thread>

#include "format/memory_chunks.h"

namespace sparsefs::format {
namespace {

ChunkRef make_data_chunk(uint64_t number) {
  ChunkRef chunk{{1, {}}, kMaxChunkSize};
  std::memcpy(chunk.key.id.bytes.data(), &number, sizeof number);
  return chunk;
}

// A tree with as many extents as an aged 800 GiB file, and a cold cache.
class LargeTree : public testing::Test {
 protected:
  static constexpr uint64_t kExtentCount = 350000;
  static constexpr uint64_t kExtentLength = 2400 * kKiB;

  LargeTree() {
    std::vector<RangeEdit> edits(kExtentCount);
    for (uint64_t index = 0; index < kExtentCount; ++index) {
      edits[index] = {{index * kExtentLength, kExtentLength}, make_data_chunk(index)};
    }
    base_ = ExtentTrees(chunks_.make_loader(), 0)
                .compose({}, edits, kExtentCount * kExtentLength, 1, chunks_.make_writer(1), context_)
                .value();
    chunks_.write_count = chunks_.written_bytes = 0;
  }

  Result<Revision> compose_edits(const std::vector<RangeEdit>& edits, uint64_t size) {
    return trees_.compose(base_, edits, size, 2, chunks_.make_writer(2), context_);
  }

  const CallContext context_ = make_test_context();
  MemoryChunks chunks_;
  ExtentTrees trees_{chunks_.make_loader(), 256 * kMiB};
  Revision base_;
};

TEST_F(LargeTree, SingleEditReadsOnePathAndItsDifferenceReadsNothingMore) {
  const ByteRange range{100 * kGiB + 1, 4096};
  const Revision revision = compose_edits({{range, make_data_chunk(kExtentCount)}}, base_.size).value();
  EXPECT_EQ(revision.extent_count, kExtentCount + 2);
  EXPECT_EQ(trees_.find_differences(base_, revision, context_).value(), std::vector{range});
  EXPECT_EQ(chunks_.read_count, 2);
  EXPECT_EQ(chunks_.write_count, 3);  // The full leaf splits.
}

TEST_F(LargeTree, ScatteredDeltasMoveFewNodeBytesAndPrefetchCoversThem) {
  std::vector<RangeEdit> edits;
  std::vector<ByteRange> ranges;
  for (uint64_t index = 0; index < 3000; ++index) {
    ranges.push_back({index * (base_.size / 3000) + 1, kMaxChunkSize});
    edits.push_back({ranges.back(), make_data_chunk(kExtentCount + index)});
  }
  ASSERT_TRUE(trees_.prefetch(base_, ranges, context_));
  const size_t prefetched_count = chunks_.read_count;
  ASSERT_TRUE(compose_edits(edits, base_.size));
  EXPECT_EQ(chunks_.read_count, prefetched_count);
  EXPECT_LT(chunks_.read_count + chunks_.write_count, 800);
  EXPECT_LT(chunks_.written_bytes, 3000 * uint64_t{kMaxChunkSize} / 500);
}

TEST_F(LargeTree, ResizingAndPunchingSkipTheCoveredSubtrees) {
  EXPECT_EQ(compose_edits({}, 2 * base_.size).value().root, base_.root);
  EXPECT_EQ(compose_edits({}, 0).value(), Revision());
  EXPECT_EQ(chunks_.read_count + chunks_.write_count, 0);
  EXPECT_EQ(compose_edits({{{1, base_.size - 2}}}, base_.size).value().data_bytes, 2);
  EXPECT_EQ(chunks_.read_count, 3);
  EXPECT_EQ(chunks_.write_count, 1);
}

TEST_F(LargeTree, WritesTheNodesOfAllLevelsConcurrently) {
  std::latch all_started(3);
  const TreeNodeWriter writer = [&](const VerifiedBlocks&) {
    all_started.arrive_and_wait();
    return Status();
  };
  const RangeEdit edit{{1, 1}, make_data_chunk(kExtentCount)};
  EXPECT_TRUE(trees_.compose(base_, {&edit, 1}, base_.size, 2, writer, context_));
}

TEST_F(LargeTree, ConcurrentReadersLoadEachNodeOnce) {
  {
    std::vector<std::jthread> readers(8);
    for (std::jthread& reader : readers) {
      reader = std::jthread(
          [&] { EXPECT_EQ(trees_.find_extents(base_, {0, base_.size}, context_, 10240).value().size(), 10240); });
    }
  }
  EXPECT_EQ(chunks_.read_count, 11);
}

TEST_F(LargeTree, ReportsLoadAndWriteFailuresAndRecovers) {
  bool is_failing = true;
  const TreeNodeLoader loader = [&](const ChunkRef& chunk, const CallContext&) -> Result<Buffer> {
    if (is_failing && chunk != base_.root) return make_error(ErrorCode::kUnavailable, "injected");
    return chunks_.get_chunk(chunk);
  };
  ExtentTrees trees(loader, 256 * kMiB);
  const RangeEdit edit{{1, 1}};
  EXPECT_TRUE(has_error_code(trees.find_extents(base_, {0, 1}, context_), ErrorCode::kUnavailable));
  EXPECT_FALSE(trees.compose(base_, {&edit, 1}, base_.size, 2, chunks_.make_writer(2), context_));
  is_failing = false;
  const TreeNodeWriter full_writer = [](const VerifiedBlocks&) -> Status {
    return make_error(ErrorCode::kNoSpace, "full");
  };
  EXPECT_TRUE(
      has_error_code(trees.compose(base_, {&edit, 1}, base_.size, 2, full_writer, context_), ErrorCode::kNoSpace));
  // The nodes of the failed attempt are cached, and must be written all the same.
  const Revision revision = trees.compose(base_, {&edit, 1}, base_.size, 2, chunks_.make_writer(2), context_).value();
  EXPECT_EQ(trees_.find_extents(revision, {0, 3}, context_).value().size(), 2);
}

TEST_F(LargeTree, RejectsNodesThatContradictTheirParent) {
  TreeNode root = decode_node(chunks_.get_chunk(*base_.root).value().span()).value();
  std::swap(root.children[0].node, root.children[1].node);
  Revision swapped = base_;
  swapped.root = chunks_.put_chunk(1, VerifiedBlocks::create_chunk(encode_node(root)));
  EXPECT_TRUE(has_error_code(trees_.find_extents(swapped, {0, 1}, context_), ErrorCode::kCorrupt));
  --base_.size;
  EXPECT_TRUE(has_error_code(trees_.find_extents(base_, {0, 1}, context_), ErrorCode::kCorrupt));
}

TEST_F(LargeTree, RefusesInvalidEdits) {
  EXPECT_TRUE(has_error_code(compose_edits({}, kMaxFileSize + 1), ErrorCode::kTooLarge));
  EXPECT_TRUE(has_error_code(compose_edits({{{0, 2}}, {{1, 2}}}, 10), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error_code(compose_edits({{{9, 2}}}, 10), ErrorCode::kInvalidArgument));
  EXPECT_FALSE(compose_edits({{{0, 2}, make_data_chunk(0), kMaxChunkSize - 1}}, 10));
}

}  // namespace
}  // namespace sparsefs::format
