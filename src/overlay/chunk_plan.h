#pragma once

#include <vector>

#include "base/buffer_list.h"
#include "overlay/dirty_range_map.h"

namespace sparsefs::overlay {

// The staged ranges that make up one chunk, in offset order.
struct ChunkPlan {
  std::vector<StagedRange> pieces;
  uint32_t length = 0;

  // Returns the range of the file that the chunk holds, if the pieces are adjacent.
  std::optional<ByteRange> find_contiguous_range() const;
  // Shares the pieces that are staged in memory, unless they are tiny.
  Result<BufferList> read_data() const;
};

// Divides the staged ranges of `layer` into chunks of at most `chunk_size` bytes. Long runs are cut at multiples of
// `chunk_size`, so that data rewritten unchanged gives the chunks it had before; short ones share chunks.
std::vector<ChunkPlan> plan_chunks(const DirtyRangeMap& layer, uint32_t chunk_size);

}  // namespace sparsefs::overlay
