#include "cache/uncached_space.h"

#include <algorithm>

#include "cache/coverage_map.h"

namespace sparsefs::cache {

UncachedSpace::UncachedSpace(std::span<const ByteRange> cached_ranges) : gaps_(1) {
  for (const ByteRange cached : cached_ranges) {
    Gap& last = gaps_.back();
    last.file_range.length = cached.offset - last.file_range.offset;
    gaps_.push_back({{cached.end(), 0}, last.offset + last.file_range.length});
  }
  gaps_.back().file_range.length = UINT64_MAX - gaps_.back().file_range.offset;
}

uint64_t UncachedSpace::convert_offset(uint64_t file_offset) const {
  const auto get_start = [](const Gap& gap) { return gap.file_range.offset; };
  const Gap& gap = *std::prev(std::ranges::upper_bound(gaps_, file_offset, {}, get_start));
  return gap.offset + std::min(file_offset - gap.file_range.offset, gap.file_range.length);
}

ByteRange UncachedSpace::convert_range(ByteRange file_range) const {
  const uint64_t offset = convert_offset(file_range.offset);
  return {offset, convert_offset(file_range.end()) - offset};
}

std::vector<ByteRange> UncachedSpace::list_file_ranges(ByteRange range) const {
  std::vector<ByteRange> file_ranges;
  for (auto gap = std::prev(std::ranges::upper_bound(gaps_, range.offset, {}, &Gap::offset));
       gap != gaps_.end() && gap->offset < range.end(); ++gap) {
    const ByteRange part = intersect_ranges(range, {gap->offset, gap->file_range.length});
    if (part.length > 0) file_ranges.push_back({gap->file_range.offset + (part.offset - gap->offset), part.length});
  }
  return file_ranges;
}

}  // namespace sparsefs::cache
