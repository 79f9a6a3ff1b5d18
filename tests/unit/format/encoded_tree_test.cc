#include <gtest/gtest.h>

#include "format/memory_chunks.h"
#include "support/sample_bytes.h"

namespace sparsefs::format {
namespace {

// One file holds weights, and another the stored bytes of their chunk. Both then reference one chunk key.
class EncodedTree : public testing::Test {
 protected:
  static constexpr uint64_t kSize = 100 * kKiB;

  Revision compose_edits(const Revision& base, const std::vector<RangeEdit>& edits) {
    return trees_.compose(base, edits, kSize, 1, chunks_.make_writer(1), context_).value();
  }

  std::string read_bytes(const Revision& revision) {
    const auto extents = trees_.find_extents(revision, {0, kSize}, context_).value();
    return std::string(as_string_view(read_extents(extents, reader_).value().span()));
  }

  RewrittenWindow rewrite_revision(const Revision& revision) {
    return rewrite_window(trees_, revision, {0, kSize}, reader_, chunks_.make_data_writer(2), context_).value();
  }

  const CallContext context_ = make_test_context();
  MemoryChunks chunks_;
  ExtentTrees trees_{chunks_.make_loader(), /*cache_size=*/0};
  const BlockReader reader_ = [this](const ChunkRef& chunk, ByteRange) {
    return chunks_.get_chunk(chunk).transform(VerifiedBlocks::create_chunk);
  };
  const Buffer weights_ = make_sample_bytes(SampleKind::kBf16, 2 * kSize, 1);
  const ChunkRef encoded_chunk_ = chunks_.make_data_writer(1)(weights_, true).value();
  const Buffer stored_bytes_ = chunks_.get_chunk(encoded_chunk_.strip_encoding()).value();
  const Revision encoded_ = compose_edits({}, {{{0, kSize}, encoded_chunk_}});
  const Revision plain_ = compose_edits({}, {{{0, kSize}, encoded_chunk_.strip_encoding()}});
  const Revision mixed_ = compose_edits(encoded_, {{{0, 1000}, encoded_chunk_.strip_encoding()}});
};

TEST_F(EncodedTree, ExtentsOfOneKeyKeepTheirEncodings) {
  std::string expected(as_string_view(weights_.span().first(kSize)));
  expected.replace(0, 1000, as_string_view(stored_bytes_.span().first(1000)));
  EXPECT_TRUE(read_bytes(mixed_) == expected);
}

TEST_F(EncodedTree, DifferenceComparesEncodings) {
  for (const ChunkEquality equality : {ChunkEquality::kSameId, ChunkEquality::kSameKey}) {
    EXPECT_EQ(trees_.find_differences(encoded_, mixed_, context_, equality).value(),
              (std::vector<ByteRange>{{0, 1000}}));
  }
}

TEST_F(EncodedTree, RelocationChangesNoByteOfAnyRevision) {
  for (const Revision& source : {encoded_, plain_, mixed_}) {
    const std::array windows{rewrite_revision(source)};
    for (const Revision& target : {encoded_, plain_, mixed_}) {
      const auto edits = list_relocation_edits(trees_, target, windows, context_).value();
      EXPECT_TRUE(source != target || !edits.empty());
      EXPECT_TRUE(read_bytes(compose_edits(target, edits)) == read_bytes(target));
    }
  }
}

TEST_F(EncodedTree, CompactionCompressesOnlyIfASourceIsCompressed) {
  EXPECT_TRUE(rewrite_revision(mixed_).chunk.is_encoded());
  const ChunkRef uncompressed = chunks_.make_data_writer(1)(weights_, false).value();
  EXPECT_FALSE(rewrite_revision(compose_edits({}, {{{0, kSize}, uncompressed}})).chunk.is_encoded());
}

}  // namespace
}  // namespace sparsefs::format
