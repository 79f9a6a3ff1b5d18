#pragma once

#include <variant>

#include "base/range_map.h"
#include "format/chunk.h"
#include "overlay/staging_area.h"

namespace sparsefs::overlay {

// A punched hole, or the tail that a truncation removed.
struct Zeros {
  bool operator==(const Zeros&) const = default;
};

// Bytes that are durable in the chunk store.
struct StoredBytes {
  format::ChunkRef chunk;
  uint32_t offset = 0;

  bool operator==(const StoredBytes&) const = default;
};

// Where the uncommitted contents of a range are.
struct DirtyValue {
  std::variant<Zeros, StagedBytes, StoredBytes> source;

  DirtyValue advance(uint64_t count) const {
    DirtyValue result = *this;
    if (auto* staged = std::get_if<StagedBytes>(&result.source)) staged->offset += count;
    if (auto* stored = std::get_if<StoredBytes>(&result.source)) stored->offset += count;
    return result;
  }
  bool operator==(const DirtyValue&) const = default;
};

using DirtyRangeMap = RangeMap<DirtyValue>;

struct StagedRange {
  ByteRange range;
  StagedBytes bytes;
};

}  // namespace sparsefs::overlay
