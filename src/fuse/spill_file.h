#pragma once

#include "base/file.h"

namespace sparsefs::fuse {

// Holds bytes in a memory file, where they take no address space. Not thread-safe.
class SpillFile {
 public:
  // Returns the range of the file that holds `parts`, concatenated.
  Result<ByteRange> append_bytes(std::initializer_list<ByteSpan> parts);
  void read_bytes(ByteRange range, void* output) const;
  // Ranges must be released in the order of their appends.
  void release_range(ByteRange range);

 private:
  File file_;  // Open only while a range is in use.
  uint64_t size_ = 0;
  size_t range_count_ = 0;
};

}  // namespace sparsefs::fuse
