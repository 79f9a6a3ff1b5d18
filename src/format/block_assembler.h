#pragma once

#include <bitset>

#include "format/chunk.h"

namespace sparsefs::format {

// Joins untrusted parts of a chunk into VerifiedBlocks. It hashes each block right after copying it, while it is in the
// processor's cache. Not thread-safe.
class BlockAssembler {
 public:
  // `range` is whole blocks of `chunk`.
  BlockAssembler(const ChunkRef& chunk, ByteRange range) : chunk_(chunk), range_(range) {}

  // Adds the chunk's bytes from `offset` on. Fails with kCorrupt unless they are whole blocks of the range that match
  // `block_hashes`, and those match the chunk's ID. A failure leaves the blocks that were added earlier intact.
  Status add_part(const std::vector<Hash>& block_hashes, uint32_t offset, const Buffer& bytes);
  bool has_range(ByteRange range) const;
  // Requires has_range() of the whole range.
  VerifiedBlocks get_blocks() const { return get_prefix(range_.length); }
  // Requires has_range() of the first `length` bytes, which later calls of add_part() do not modify.
  VerifiedBlocks get_prefix(uint64_t length) const;

 private:
  const ChunkRef chunk_;
  const ByteRange range_;
  std::vector<Hash> block_hashes_;
  Buffer data_;
  std::bitset<kMaxChunkSize / kBlockSize> verified_blocks_;
};

}  // namespace sparsefs::format
