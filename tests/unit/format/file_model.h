#pragma once

#include <random>

#include "format/memory_chunks.h"

namespace sparsefs::format {

// A revision and the plain byte array that it must equal.
struct ModelFile {
  Revision revision;
  std::vector<uint8_t> bytes;
};

// Applies seeded random commits both to a tree and to a byte array.
class FileModel {
 public:
  FileModel(uint64_t seed, size_t max_node_entries, uint64_t cache_size)
      : trees(chunks.make_loader(), cache_size, max_node_entries), random_(seed) {}

  uint64_t draw_below(uint64_t limit) { return random_() % limit; }

  // Data bytes are never zero, so the array also shows where the holes are.
  ChunkRef put_random_chunk(size_t length) {
    const Buffer data = Buffer::allocate(length);
    for (uint8_t& byte : data.span()) byte = 1 + draw_below(255);
    return chunks.put_chunk(1, VerifiedBlocks::create_chunk(data));
  }

  ModelFile commit_edits(ModelFile file, const std::vector<RangeEdit>& edits, uint64_t size) {
    file.bytes.resize(size);
    for (const auto& [range, chunk, chunk_offset, origin] : edits) {
      uint8_t* target = file.bytes.data() + range.offset;
      std::fill_n(target, range.length, 0);
      if (chunk) std::copy_n(chunks.get_chunk(*chunk).value().data() + chunk_offset, range.length, target);
    }
    file.revision = trees.compose(file.revision, edits, size, 1, chunks.make_writer(1), context).value();
    return file;
  }

  // Mixes dense and sparse edits, holes, truncation, growth, and edits that continue an earlier extent.
  ModelFile commit_random_edits(const ModelFile& file, uint64_t max_size) {
    const uint64_t size = file.bytes.empty() || draw_below(5) == 0 ? draw_below(max_size) : file.bytes.size();
    const uint64_t max_length = std::max<uint64_t>(1, max_size >> (draw_below(4) == 0 ? draw_below(12) : 9));
    const uint64_t max_gap = std::max<uint64_t>(1, max_size >> draw_below(13));
    const uint64_t hole_percent = std::array{0, 10, 90}[draw_below(3)];
    if (!whole_file_chunk_) whole_file_chunk_ = put_random_chunk(max_size);
    const ChunkRef packed_chunk = put_random_chunk(max_size);
    std::vector<RangeEdit> edits;
    for (uint64_t offset = draw_below(max_gap); offset < size;
         offset = edits.back().range.end() + draw_below(max_gap)) {
      RangeEdit& edit = edits.emplace_back(ByteRange{offset, std::min(size - offset, draw_below(max_length + 1))});
      if (draw_below(100) < hole_percent) continue;
      const bool is_mergeable = draw_below(2) == 0;
      edit.chunk = is_mergeable ? *whole_file_chunk_ : packed_chunk;
      edit.chunk_offset = is_mergeable ? offset : draw_below(max_size - edit.range.length + 1);
    }
    return commit_edits(file, edits, size);
  }

  std::vector<Extent> list_extents(const Revision& revision) {
    return trees.find_extents(revision, {0, UINT64_MAX}, context).value();
  }

  std::vector<uint8_t> read_bytes(const Revision& revision) {
    std::vector<uint8_t> bytes(revision.size);
    for (const auto& [range, chunk, chunk_offset, origin] : list_extents(revision)) {
      std::copy_n(chunks.get_chunk(chunk).value().data() + chunk_offset, range.length, &bytes.at(range.offset));
    }
    return bytes;
  }

  const CallContext context = make_test_context();
  MemoryChunks chunks;
  ExtentTrees trees;

 private:
  std::mt19937_64 random_;
  std::optional<ChunkRef> whole_file_chunk_;
};

}  // namespace sparsefs::format
