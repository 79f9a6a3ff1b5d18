#pragma once

#include <compare>
#include <vector>

#include "base/hash.h"
#include "base/units.h"

namespace sparsefs::format {

inline constexpr uint32_t kBlockSize = 64 * kKiB;
inline constexpr uint32_t kMaxChunkSize = 4 * kMiB;

// The etcd revision of the upload pin under which a chunk was stored.
using UploadId = uint64_t;

// Names a chunk in the store. `id` is the hash of the chunk's length and of its block hashes.
struct ChunkKey {
  UploadId upload_id = 0;
  Hash id;

  auto operator<=>(const ChunkKey&) const = default;
};

struct ChunkRef {
  ChunkKey key;
  uint32_t length = 0;

  auto operator<=>(const ChunkRef&) const = default;
};

Hash compute_block_hash(ByteSpan block);
std::vector<Hash> compute_block_hashes(ByteSpan data);
Hash compute_chunk_id(uint32_t length, std::span<const Hash> block_hashes);
// Widens `range` to block boundaries, clipped to `chunk_length`.
ByteRange align_to_blocks(ByteRange range, uint32_t chunk_length);
// For messages: the chunk ID in hex, a hyphen and the upload ID.
std::string format_chunk_key(const ChunkKey& key);

// Consecutive blocks of one chunk that are known to match its ID. The block hashes cover the whole chunk, so the
// blocks can be passed on to a reader that verifies them again.
class VerifiedBlocks {
 public:
  // Hashes a new chunk of 1 to kMaxChunkSize bytes.
  static VerifiedBlocks create_chunk(Buffer data);
  // Checks untrusted `block_hashes` against `chunk`, and `data` against them. `offset` must be a block boundary, and
  // `data` must end at one or at the end of the chunk. Fails with kCorrupt.
  static Result<VerifiedBlocks> verify(const ChunkRef& chunk, std::vector<Hash> block_hashes, uint32_t offset,
                                       Buffer data);

  const Hash& chunk_id() const { return chunk_id_; }
  const std::vector<Hash>& block_hashes() const { return block_hashes_; }
  uint32_t offset() const { return offset_; }
  const Buffer& data() const { return data_; }

 private:
  VerifiedBlocks(const Hash& chunk_id, std::vector<Hash> block_hashes, uint32_t offset, Buffer data)
      : chunk_id_(chunk_id), block_hashes_(std::move(block_hashes)), offset_(offset), data_(std::move(data)) {}

  Hash chunk_id_;
  std::vector<Hash> block_hashes_;
  uint32_t offset_;
  Buffer data_;
};

}  // namespace sparsefs::format

template <>
struct std::hash<sparsefs::format::ChunkKey> {
  size_t operator()(const sparsefs::format::ChunkKey& key) const noexcept {
    return std::hash<sparsefs::Hash>{}(key.id) ^ key.upload_id;
  }
};
