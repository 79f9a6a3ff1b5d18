#pragma once

#include <bit>
#include <vector>

#include "format/chunk.h"

namespace sparsefs::cache {

// A set of the blocks of one chunk.
class CoverageMap {
 public:
  CoverageMap() = default;
  // The blocks that `range` overlaps. `range` ends at or before kMaxChunkSize.
  explicit CoverageMap(ByteRange range) {
    if (range.length == 0) return;
    const uint64_t first_index = range.offset / format::kBlockSize;
    const uint64_t last_index = (range.end() - 1) / format::kBlockSize;
    bits_ = (UINT64_MAX << first_index) & (UINT64_MAX >> (63 - last_index));
  }

  bool empty() const { return bits_ == 0; }
  int get_block_count() const { return std::popcount(bits_); }
  bool contains(CoverageMap other) const { return (other.bits_ & ~bits_) == 0; }
  bool overlaps(CoverageMap other) const { return (other.bits_ & bits_) != 0; }
  void add(CoverageMap other) { bits_ |= other.bits_; }
  void remove(CoverageMap other) { bits_ &= ~other.bits_; }
  void intersect(CoverageMap other) { bits_ &= other.bits_; }

  // Returns the length of the start of `range`, which is block-aligned, whose blocks are all in the set.
  uint64_t get_prefix_length(ByteRange range) const {
    const uint64_t block_count = std::countr_one(bits_ >> (range.offset / format::kBlockSize));
    return std::min(range.length, block_count * format::kBlockSize);
  }

  // Returns the maximal runs of blocks in offset order, clipped to `chunk_length`.
  std::vector<ByteRange> get_ranges(uint32_t chunk_length) const {
    std::vector<ByteRange> ranges;
    for (CoverageMap rest = *this; !rest.empty(); rest.remove(CoverageMap(ranges.back()))) {
      const uint64_t first_index = std::countr_zero(rest.bits_);
      const uint64_t offset = first_index * format::kBlockSize;
      const uint64_t block_count = std::countr_one(rest.bits_ >> first_index);
      ranges.push_back({offset, std::min(block_count * format::kBlockSize, chunk_length - offset)});
    }
    return ranges;
  }

 private:
  static_assert(format::kMaxChunkSize / format::kBlockSize == 64);
  uint64_t bits_ = 0;
};

// The result has length 0 if the ranges are disjoint.
inline ByteRange intersect_ranges(ByteRange left, ByteRange right) {
  const uint64_t offset = std::max(left.offset, right.offset);
  return {offset, std::max(offset, std::min(left.end(), right.end())) - offset};
}

struct ChunkRefHasher {
  size_t operator()(const format::ChunkRef& chunk) const noexcept { return std::hash<format::ChunkKey>{}(chunk.key); }
};

}  // namespace sparsefs::cache
