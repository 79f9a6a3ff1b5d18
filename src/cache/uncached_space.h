#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/units.h"

namespace sparsefs::cache {

// The bytes of a file that the page cache lacks, numbered consecutively. The requests of a scan skip the cached pages,
// so they are sequential only in these offsets.
class UncachedSpace {
 public:
  // `cached_ranges` are sorted and disjoint.
  explicit UncachedSpace(std::span<const ByteRange> cached_ranges);

  // For a cached byte, the offset of the next uncached one.
  uint64_t convert_offset(uint64_t file_offset) const;
  // Leaves out the cached bytes.
  ByteRange convert_range(ByteRange file_range) const;
  std::vector<ByteRange> list_file_ranges(ByteRange range) const;

 private:
  struct Gap {
    ByteRange file_range;
    uint64_t offset = 0;
  };

  std::vector<Gap> gaps_;  // The first starts at file offset 0, and the last has no end.
};

}  // namespace sparsefs::cache
