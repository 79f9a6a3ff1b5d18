#include "format/revision_merge.h"

#include <gtest/gtest.h>

#include <set>

#include "format/file_model.h"

namespace sparsefs::format {
namespace {

constexpr uint64_t kMaxSize = 512;

// Returns the merged bytes, or nothing for a conflict.
std::optional<std::vector<uint8_t>> merge_bytes(const std::vector<uint8_t>& base, std::span<const ModelFile> parts) {
  std::set<size_t> new_sizes;
  for (const ModelFile& part : parts) new_sizes.insert(part.bytes.size());
  new_sizes.erase(base.size());
  if (new_sizes.size() > 1 && *new_sizes.begin() < base.size()) return std::nullopt;
  std::vector<uint8_t> merged = base;
  merged.resize(new_sizes.empty() ? base.size() : *new_sizes.rbegin());
  std::set<size_t> changed_offsets;
  for (const ModelFile& part : parts) {
    for (size_t offset = 0; offset < part.bytes.size(); ++offset) {
      const uint8_t byte = part.bytes[offset];
      if (byte == (offset < base.size() ? base[offset] : 0)) continue;
      if (offset >= merged.size() || (!changed_offsets.insert(offset).second && merged[offset] != byte)) {
        return std::nullopt;
      }
      merged[offset] = byte;
    }
  }
  return merged;
}

class RevisionMerge : public testing::Test {
 protected:
  // Stores `range` again, with up to `changed_count` new bytes.
  ModelFile rewrite_range(const ModelFile& file, ByteRange range, uint64_t changed_count) {
    const Buffer data = Buffer::copy_from(std::span(file.bytes).subspan(range.offset, range.length));
    for (uint64_t count = 0; count < changed_count; ++count) {
      data.span()[model_.draw_below(range.length)] = model_.draw_below(3);
    }
    return model_.commit_edits(file, {{range, model_.chunks.put_chunk(1, VerifiedBlocks::create_chunk(data))}},
                               file.bytes.size());
  }

  ModelFile make_part(ModelFile file) {
    if (model_.draw_below(5) == 0) file = model_.commit_edits(file, {}, kMaxSize / 4 * (1 + model_.draw_below(5)));
    for (uint64_t count = model_.draw_below(4); count > 0 && !file.bytes.empty(); --count) {
      const uint64_t offset = model_.draw_below(file.bytes.size());
      const ByteRange range{offset, 1 + model_.draw_below(file.bytes.size() - offset)};
      file = model_.draw_below(6) == 0
                 ? model_.commit_edits(file, {{{offset, std::min<uint64_t>(range.length, 20)}}}, file.bytes.size())
                 : rewrite_range(file, range, model_.draw_below(12));
    }
    return file;
  }

  Result<MergedChanges> merge_parts(const ModelFile& base, std::span<const ModelFile> files) {
    std::vector<MergePart> parts;
    for (const ModelFile& file : files) parts.push_back({file.revision, std::to_string(parts.size())});
    const auto read_extents = [&](std::span<const Extent> extents, uint64_t offset, MutableByteSpan output) -> Status {
      for (const auto& [range, chunk, chunk_offset, origin] : extents) {
        read_byte_count_ += range.length;
        std::copy_n(TRY(model_.chunks.get_chunk(chunk)).data() + chunk_offset, range.length,
                    &output[range.offset - offset]);
      }
      return {};
    };
    return merge_revisions(model_.trees, base.revision, parts, read_extents, pool_, model_.context);
  }

  FileModel model_{1, 4, kMiB};
  ThreadPool pool_{"merge", 4};
  std::atomic<uint64_t> read_byte_count_ = 0;
};

TEST_F(RevisionMerge, EqualsTheMergeOfByteArrays) {
  constexpr int kRoundCount = 1500;
  int conflict_count = 0;
  for (int round = 0; round < kRoundCount; ++round) {
    const ModelFile base = round % 10 == 0 ? ModelFile() : model_.commit_random_edits({}, kMaxSize);
    std::vector<ModelFile> parts;
    for (uint64_t count = 1 + model_.draw_below(4); count > 0; --count) parts.push_back(make_part(base));
    const auto expected = merge_bytes(base.bytes, parts);
    // As after a compaction, the revision that the parts are compared with may have none of their extents.
    ModelFile compacted = base;
    if (base.revision.size > 0) compacted = rewrite_range(base, {0, base.revision.size}, 0);
    const ModelFile& moved = compacted;
    for (const ModelFile* reference : {&base, &moved}) {
      const Result<MergedChanges> changes = merge_parts(*reference, parts);
      ASSERT_EQ(has_error_code(changes, ErrorCode::kConflict), !expected) << round;
      if (!expected) continue;
      ASSERT_EQ(model_.read_bytes(model_.commit_edits(moved, changes->edits, changes->size).revision), *expected)
          << round;
    }
    conflict_count += expected ? 0 : 1;
  }
  EXPECT_GT(conflict_count, kRoundCount / 10);
  EXPECT_LT(conflict_count, kRoundCount / 2);
}

TEST_F(RevisionMerge, ReadsOnlyWhereSeveralPartsHaveNewExtents) {
  const ModelFile base = model_.commit_edits({}, {{{0, kMaxSize}, model_.put_random_chunk(kMaxSize)}}, kMaxSize);
  std::vector parts{rewrite_range(base, {0, 100}, 50), rewrite_range(base, {100, 100}, 50)};
  ASSERT_TRUE(merge_parts(base, parts));
  EXPECT_EQ(read_byte_count_, 0);
  parts.push_back(rewrite_range(base, {190, 100}, 0));
  ASSERT_TRUE(merge_parts(base, parts));
  EXPECT_EQ(read_byte_count_, 3 * 10);
}

}  // namespace
}  // namespace sparsefs::format
