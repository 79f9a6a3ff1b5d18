#pragma once

#include "store/cluster/fragment.h"

namespace sparsefs::store {

// Returns the records of a whole chunk by fragment index. The data fragments share the chunk's buffer.
std::vector<FragmentRecord> encode_chunk(const ChunkLayout& layout, const format::VerifiedBlocks& chunk);

// The same window of the payloads of several fragments. Bytes past the end of a short payload count as zeros.
struct FragmentWindow {
  uint8_t index = 0;
  Buffer data;
};

// Computes `window_size` bytes of each data fragment in `output_indexes` from layout.count_data_fragments() inputs
// with distinct indexes.
std::vector<Buffer> decode_fragments(const ChunkLayout& layout, std::span<const FragmentWindow> inputs,
                                     std::span<const uint8_t> output_indexes, size_t window_size);

}  // namespace sparsefs::store
