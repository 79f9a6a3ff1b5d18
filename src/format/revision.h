#pragma once

#include <algorithm>
#include <optional>

#include "format/chunk.h"

namespace sparsefs::format {

inline constexpr uint64_t kMaxFileSize = uint64_t{1} << 50;

// Maps `range` of a file to the bytes of `chunk` from `chunk_offset` on.
struct Extent {
  ByteRange range;
  ChunkRef chunk;
  uint32_t chunk_offset = 0;

  bool operator==(const Extent&) const = default;
};

// Returns the part of `extent` between the file offsets `begin` and `end`, which must overlap it.
inline Extent clip_extent(const Extent& extent, uint64_t begin, uint64_t end) {
  begin = std::max(begin, extent.range.offset);
  end = std::min(end, extent.range.end());
  return {{begin, end - begin}, extent.chunk, static_cast<uint32_t>(extent.chunk_offset + begin - extent.range.offset)};
}

// Whether `next` follows `extent` directly, both in the file and in the chunk.
inline bool is_continuation(const Extent& extent, const Extent& next) {
  return extent.range.end() == next.range.offset && extent.chunk_offset + extent.range.length == next.chunk_offset &&
         extent.chunk == next.chunk;
}

// The immutable contents of a file. Bytes below `size` that no extent covers are zeros.
struct Revision {
  uint64_t size = 0;
  uint64_t data_bytes = 0;  // Total length of the extents.
  uint64_t extent_count = 0;
  std::optional<ChunkRef> root;  // Absent if there is no extent.

  bool operator==(const Revision&) const = default;
};

Hash compute_revision_id(const Revision& revision);

}  // namespace sparsefs::format
