#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "cache/coverage_map.h"

namespace sparsefs::cache {

// The disk tier of the block cache: circular logs in unlinked sparse files, so the oldest record is evicted first and
// nothing survives the process. The index, with a checksum of each 4 KiB page, is in memory. An I/O error or a checksum
// mismatch is a cache miss. Thread-safe.
class DiskCache {
 public:
  // The files never hold more than `size` bytes in total.
  static Result<std::unique_ptr<DiskCache>> create(const std::filesystem::path& directory, uint64_t size);
  ~DiskCache();

  uint64_t get_size() const { return size_; }
  // Returns false if the blocks were not stored.
  bool insert(const format::ChunkRef& chunk, const format::VerifiedBlocks& blocks);
  CoverageMap get_coverage(const format::ChunkRef& chunk);
  // Fills `output` with the chunk's bytes from `offset` on. On a miss it returns false and `output` is unspecified.
  bool read(const format::ChunkRef& chunk, uint64_t offset, MutableByteSpan output);
  // `range` is block-aligned. Returns nothing on a miss.
  std::optional<format::VerifiedBlocks> read_blocks(const format::ChunkRef& chunk, ByteRange range);
  // Returns an empty vector on a miss.
  std::vector<Hash> read_block_hashes(const format::ChunkRef& chunk);

 private:
  class Log;
  explicit DiskCache(uint64_t size);
  Log& get_log(const format::ChunkRef& chunk);

  const uint64_t size_;
  std::vector<std::unique_ptr<Log>> logs_;
};

}  // namespace sparsefs::cache
