#pragma once

#include "base/buffer_list.h"
#include "store/cluster/fragment.h"

namespace sparsefs::store {

// A whole chunk, and its fragments under one scheme. They do not depend on the upload ID.
struct EncodedChunk {
  struct Fragment {
    BufferList payload;  // A data fragment's payload shares the chunk's buffers.
    std::vector<uint32_t> checksums;
  };

  // Computes the fragments unless they have `new_scheme` already, and the block hashes if they are missing. One pass
  // does all of it for one block of each fragment at a time, while those are in the processor's cache.
  void encode_fragments(ErasureScheme new_scheme);

  BufferList data;
  std::vector<Hash> block_hashes;
  ErasureScheme scheme;
  std::vector<Fragment> fragments;  // By index.
};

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
