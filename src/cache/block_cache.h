#pragma once

#include "cache/fill_table.h"

namespace sparsefs::cache {

// Asks for the bytes of `chunk` from `offset` on.
struct ChunkRead {
  format::ChunkRef chunk;
  uint32_t offset = 0;
  MutableByteSpan output;

  ByteRange get_range() const { return {offset, output.size()}; }
};

// Cached blocks, in the form in which another host can verify them.
struct ExportedBlocks {
  std::vector<Hash> block_hashes;
  std::vector<Buffer> parts;
};

// The host's cache of chunk blocks. It reads from memory, then from disk, and fetches what both lack. Chunks are
// immutable, so nothing is ever invalidated. Thread-safe.
class BlockCache {
 public:
  BlockCache(std::unique_ptr<DiskCache> disk, uint64_t memory_size);

  // Fills the output of every read. Reads of one chunk share their fetches, and all fetches run in parallel.
  Status read(std::vector<ChunkRead> reads, const std::shared_ptr<BlockSource>& source, const CallContext& context);
  // Returns `range` of the chunk, without a copy if one fill holds all of it.
  Result<Buffer> read_range(const format::ChunkRef& chunk, ByteRange range, const std::shared_ptr<BlockSource>& source,
                            const CallContext& context);

  // Returns the blocks of `range`, which is block-aligned, if they are all cached. Fetches nothing.
  std::optional<ExportedBlocks> export_blocks(const format::ChunkRef& chunk, ByteRange range);

  FillTable& get_fills() { return fills_; }
  uint64_t get_disk_size() const { return disk_->get_size(); }

 private:
  void start_reads(std::span<const ChunkRead> reads, size_t tag, FillTable::Reader& reader,
                   const std::shared_ptr<BlockSource>& source);
  CoverageMap read_from_disk(std::span<const ChunkRead> reads, CoverageMap blocks);

  const std::unique_ptr<DiskCache> disk_;
  FillTable fills_;
  prometheus::Counter& read_counter_;
  prometheus::Counter& miss_counter_;
};

}  // namespace sparsefs::cache
