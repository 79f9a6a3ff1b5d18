#pragma once

#include "cache/block_cache.h"

namespace sparsefs::cache {

// Reads the plain bytes of chunks from the block cache, which holds their stored bytes. Thread-safe.
class PlainReader {
 public:
  explicit PlainReader(BlockCache& cache) : cache_(cache) {}

  // As in BlockCache, but with the offsets and the lengths of plain bytes.
  Status read(std::vector<ChunkRead> reads, const std::shared_ptr<BlockSource>& source,
              const CallContext& context) const;
  Result<Buffer> read_range(const format::ChunkRef& chunk, ByteRange range, const std::shared_ptr<BlockSource>& source,
                            const CallContext& context) const;

 private:
  BlockCache& cache_;
};

}  // namespace sparsefs::cache
