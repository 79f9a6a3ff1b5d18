#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "format/chunk.h"

namespace sparsefs::format {

inline constexpr uint64_t kMaxFileSize = uint64_t{1} << 50;

// Two extents with equal content IDs have equal bytes wherever they overlap. It is a hash of the chunk that a host
// stored the bytes in, and of that chunk's position in the file. All zeros stands for none.
using ContentId = std::array<uint8_t, 12>;
// The format version of the cluster from which a tree may have origins.
inline constexpr uint64_t kMinOriginFormatVersion = 5;

// Maps `range` of a file to the bytes of `chunk` from `chunk_offset` on.
struct Extent {
  ByteRange range;
  ChunkRef chunk;
  uint32_t chunk_offset = 0;
  // The content ID from before compaction moved the bytes to `chunk`. Valid only at this offset of a file: a copy to
  // another offset must drop it. Dropping it is always safe.
  ContentId origin{};

  bool has_origin() const { return origin != ContentId(); }
  bool operator==(const Extent&) const = default;
};

// Returns the origin of `extent` if it has one. The result is the same for each part of an extent.
ContentId compute_content_id(const Extent& extent);

// Returns the part of `extent` between the file offsets `begin` and `end`, which must overlap it.
inline Extent clip_extent(const Extent& extent, uint64_t begin, uint64_t end) {
  begin = std::max(begin, extent.range.offset);
  end = std::min(end, extent.range.end());
  return {{begin, end - begin},
          extent.chunk,
          static_cast<uint32_t>(extent.chunk_offset + begin - extent.range.offset),
          extent.origin};
}

// Whether `next` follows `extent` directly, both in the file and in the chunk.
inline bool is_continuation(const Extent& extent, const Extent& next) {
  return extent.range.end() == next.range.offset && extent.chunk_offset + extent.range.length == next.chunk_offset &&
         extent.chunk == next.chunk && extent.origin == next.origin;
}

// Whether both map each offset of the file to the same offset of chunks with equal bytes.
inline bool has_same_source(const Extent& left, const Extent& right) {
  return left.range.offset + right.chunk_offset == right.range.offset + left.chunk_offset &&
         left.chunk.key.id == right.chunk.key.id && left.chunk.encoding == right.chunk.encoding;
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
