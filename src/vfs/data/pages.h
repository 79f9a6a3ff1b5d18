#pragma once

#include <unistd.h>

#include "base/range_map.h"

namespace sparsefs::vfs {

inline uint64_t round_down_to_page(uint64_t offset) { return offset - offset % static_cast<uint64_t>(getpagesize()); }
inline uint64_t round_up_to_page(uint64_t offset) { return round_down_to_page(offset + getpagesize() - 1); }

// The bytes between the end of a file of `size` bytes and the end of its last page, which the kernel fills with zeros.
inline ByteRange get_padding(uint64_t size) { return {size, round_up_to_page(size) - size}; }

inline ByteRange intersect_ranges(ByteRange first, ByteRange second) {
  const uint64_t begin = std::max(first.offset, second.offset);
  return {begin, std::max(std::min(first.end(), second.end()), begin) - begin};
}

inline std::vector<ByteRange> list_ranges(const RangeSet& set) {
  std::vector<ByteRange> ranges;
  set.visit({0, INT64_MAX}, [&](ByteRange range, Covered) { ranges.push_back(range); });
  return ranges;
}

}  // namespace sparsefs::vfs
