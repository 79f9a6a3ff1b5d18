#include "cache/block_cache.h"

#include <algorithm>
#include <ranges>

namespace sparsefs::cache {
namespace {

std::vector<std::span<const ChunkRead>> group_by_chunk(std::span<ChunkRead> reads) {
  std::ranges::sort(reads, {}, &ChunkRead::chunk);
  std::vector<std::span<const ChunkRead>> groups;
  const auto has_same_chunk = [](const ChunkRead& left, const ChunkRead& right) { return left.chunk == right.chunk; };
  for (const auto group : reads | std::views::chunk_by(has_same_chunk)) groups.emplace_back(group);
  return groups;
}

// `data` holds the chunk's bytes from `offset` on.
void copy_to_outputs(ByteSpan data, uint64_t offset, std::span<const ChunkRead> reads) {
  for (const ChunkRead& read : reads) {
    const ByteRange range = intersect_ranges(read.get_range(), {offset, data.size()});
    if (range.length == 0) continue;
    std::memcpy(read.output.data() + (range.offset - read.offset), data.data() + (range.offset - offset), range.length);
  }
}

uint64_t count_requested_bytes(std::span<const ChunkRead> reads, CoverageMap blocks) {
  uint64_t byte_count = 0;
  for (const ByteRange range : blocks.get_ranges(format::kMaxChunkSize)) {
    for (const ChunkRead& read : reads) byte_count += intersect_ranges(read.get_range(), range).length;
  }
  return byte_count;
}

}  // namespace

BlockCache::BlockCache(std::unique_ptr<DiskCache> disk, uint64_t memory_size)
    : disk_(std::move(disk)),
      fills_(*disk_, memory_size),
      read_counter_(get_counter("cache_read_bytes", "Bytes read through the block cache")),
      miss_counter_(get_counter("cache_miss_bytes", "Bytes read that were neither cached nor being fetched")) {}

Status BlockCache::read(std::vector<ChunkRead> reads, const std::shared_ptr<BlockSource>& source,
                        const CallContext& context) {
  const auto groups = group_by_chunk(reads);
  FillTable::Reader reader(fills_, context);
  for (size_t index = 0; index < groups.size(); ++index) start_reads(groups[index], index, reader, source);
  while (reader.has_pending_fills()) {
    const FillTable::Reader::Delivery delivery = TRY(reader.wait_for_next(source));
    copy_to_outputs(delivery.blocks->data().span(), delivery.blocks->offset(), groups[delivery.tag]);
  }
  return {};
}

Result<Buffer> BlockCache::read_range(const format::ChunkRef& chunk, ByteRange range,
                                      const std::shared_ptr<BlockSource>& source, const CallContext& context) {
  if (std::optional<Buffer> bytes = fills_.read_resident_range(chunk, range)) {
    read_counter_.Increment(range.length);
    return *std::move(bytes);
  }
  Buffer output = Buffer::allocate(range.length);
  const ChunkRead read{chunk, static_cast<uint32_t>(range.offset), output.span()};
  FillTable::Reader reader(fills_, context);
  start_reads({&read, 1}, 0, reader, source);
  while (reader.has_pending_fills()) {
    const format::VerifiedBlocks& blocks = *TRY(reader.wait_for_next(source)).blocks;
    if (intersect_ranges(range, {blocks.offset(), blocks.data().size()}) == range) {
      return blocks.data().slice(range.offset - blocks.offset(), range.length);
    }
    copy_to_outputs(blocks.data().span(), blocks.offset(), {&read, 1});
  }
  return output;
}

// `reads` are of one chunk. Fills their outputs from disk, and attaches `reader` to fills for all other blocks.
void BlockCache::start_reads(std::span<const ChunkRead> reads, size_t tag, FillTable::Reader& reader,
                             const std::shared_ptr<BlockSource>& source) {
  const format::ChunkRef& chunk = reads.front().chunk;
  CoverageMap missing;
  uint64_t byte_count = 0;
  for (const ChunkRead& read : reads) {
    CHECK(read.get_range().end() <= chunk.length && chunk.length <= format::kMaxChunkSize);
    missing.add(CoverageMap(read.get_range()));
    byte_count += read.output.size();
  }
  read_counter_.Increment(byte_count);
  missing = reader.attach(chunk, missing, tag, nullptr);
  if (!missing.empty()) missing.remove(read_from_disk(reads, missing));
  if (!missing.empty())
    miss_counter_.Increment(count_requested_bytes(reads, reader.attach(chunk, missing, tag, source)));
}

// Returns the subset of `blocks` for which it has filled the outputs.
CoverageMap BlockCache::read_from_disk(std::span<const ChunkRead> reads, CoverageMap blocks) {
  const ChunkRead& first = reads.front();
  blocks.intersect(disk_->get_coverage(first.chunk));
  for (const ByteRange run : blocks.get_ranges(first.chunk.length)) {
    uint64_t begin = run.end();
    uint64_t end = run.offset;
    for (const ChunkRead& read : reads) {
      const ByteRange range = intersect_ranges(read.get_range(), run);
      if (range.length == 0) continue;
      begin = std::min(begin, range.offset);
      end = std::max(end, range.end());
    }
    // Several reads of one chunk share one system call.
    const Buffer scratch = reads.size() == 1 ? Buffer() : Buffer::allocate(end - begin);
    const MutableByteSpan output =
        scratch.empty() ? first.output.subspan(begin - first.offset, end - begin) : scratch.span();
    if (!disk_->read(first.chunk, begin, output)) {
      blocks.remove(CoverageMap(run));
    } else if (!scratch.empty()) {
      copy_to_outputs(output, begin, reads);
    }
  }
  return blocks;
}

std::optional<ExportedBlocks> BlockCache::export_blocks(const format::ChunkRef& chunk, ByteRange range) {
  std::vector<format::VerifiedBlocks> resident = fills_.find_resident_blocks(chunk, CoverageMap(range));
  std::ranges::sort(resident, {}, &format::VerifiedBlocks::offset);
  ExportedBlocks exported{resident.empty() ? disk_->read_block_hashes(chunk) : resident.front().block_hashes()};
  if (exported.block_hashes.empty()) return std::nullopt;
  uint64_t position = range.offset;
  const auto append_from_disk = [&](uint64_t end) {
    if (position == end) return true;
    exported.parts.push_back(Buffer::allocate(end - position));
    return disk_->read(chunk, position, exported.parts.back().span());
  };
  for (const format::VerifiedBlocks& blocks : resident) {
    const ByteRange part = intersect_ranges(range, {blocks.offset(), blocks.data().size()});
    if (!append_from_disk(part.offset)) return std::nullopt;
    exported.parts.push_back(blocks.data().slice(part.offset - blocks.offset(), part.length));
    position = part.end();
  }
  if (!append_from_disk(range.end())) return std::nullopt;
  return exported;
}

}  // namespace sparsefs::cache
