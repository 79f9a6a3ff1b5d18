#include "format/block_assembler.h"

#include <algorithm>

namespace sparsefs::format {

Status BlockAssembler::add_part(const std::vector<Hash>& block_hashes, uint32_t offset, const Buffer& bytes) {
  const ByteRange part{offset, bytes.size()};
  if (offset < range_.offset || part.end() > range_.end() || align_to_blocks(part, chunk_.length) != part) {
    return make_error(ErrorCode::kCorrupt, "chunk {}: bytes {} to {} are not whole blocks between {} and {}",
                      format_chunk_key(chunk_.key), offset, part.end(), range_.offset, range_.end());
  }
  if (block_hashes_.empty() || block_hashes != block_hashes_) {
    block_hashes_ = TRY(VerifiedBlocks::verify(chunk_, block_hashes, 0, {})).block_hashes();
  }
  const bool is_whole_range = part == range_;  // It needs no copy.
  if (!is_whole_range && data_.empty()) data_ = Buffer::allocate(range_.length);
  auto verified_blocks = verified_blocks_;
  for (size_t index = offset / kBlockSize; index < count_blocks(part.end()); ++index) {
    const ByteRange block_range = align_to_blocks({index * kBlockSize, 1}, chunk_.length);
    ByteSpan block = bytes.span().subspan(block_range.offset - offset, block_range.length);
    if (!is_whole_range && !verified_blocks[index]) {
      const MutableByteSpan copy = data_.span().subspan(block_range.offset - range_.offset, block_range.length);
      std::ranges::copy(block, copy.begin());
      block = copy;
    }
    if (compute_block_hash(block) != block_hashes_[index]) {
      return make_error(ErrorCode::kCorrupt, "chunk {}: block {} does not match its hash", format_chunk_key(chunk_.key),
                        index);
    }
    verified_blocks.set(index);
  }
  if (is_whole_range) data_ = bytes;
  verified_blocks_ = verified_blocks;
  return {};
}

bool BlockAssembler::has_range(ByteRange range) const {
  for (size_t index = range.offset / kBlockSize; index < count_blocks(range.end()); ++index) {
    if (!verified_blocks_[index]) return false;
  }
  return true;
}

VerifiedBlocks BlockAssembler::get_prefix(uint64_t length) const {
  CHECK(has_range({range_.offset, length}));
  return {chunk_.key.id, block_hashes_, static_cast<uint32_t>(range_.offset), data_.slice(0, length)};
}

}  // namespace sparsefs::format
