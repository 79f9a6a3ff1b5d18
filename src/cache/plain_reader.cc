#include "cache/plain_reader.h"

#include "format/chunk_codec.h"

namespace sparsefs::cache {
namespace {

// A request of many short extents can need a whole slot for each. It holds at most this many stored bytes at once.
constexpr uint64_t kMaxBatchSize = format::kMaxChunkSize;

// Reads of one encoded chunk that share slots, which are fetched and decoded once for all of them.
struct EncodedRun {
  ByteRange plain_range;
  std::span<const ChunkRead> reads;

  const format::ChunkRef& get_chunk() const { return reads.front().chunk; }
  ByteRange get_stored_range() const { return format::find_stored_range(get_chunk(), plain_range); }
};

std::vector<EncodedRun> group_into_runs(std::span<ChunkRead> reads) {
  std::ranges::sort(reads, {}, [](const ChunkRead& read) { return std::tie(read.chunk, read.offset); });
  std::vector<EncodedRun> runs;
  for (const ChunkRead& read : reads) {
    if (runs.empty() || runs.back().get_chunk() != read.chunk ||
        format::count_blocks(runs.back().plain_range.end()) <= read.offset / format::kBlockSize) {
      runs.push_back({read.get_range(), {&read, 1}});
      continue;
    }
    EncodedRun& run = runs.back();
    run.plain_range.length = std::max(run.plain_range.end(), read.get_range().end()) - run.plain_range.offset;
    run.reads = {run.reads.data(), run.reads.size() + 1};
  }
  return runs;
}

Status decode_run(const EncodedRun& run, ByteSpan stored) {
  const uint64_t offset = run.plain_range.offset;
  if (run.reads.size() == 1) return format::decode_range(run.get_chunk(), stored, offset, run.reads.front().output);
  const Buffer plain = Buffer::allocate(run.plain_range.length);
  TRY(format::decode_range(run.get_chunk(), stored, offset, plain.span()));
  for (const ChunkRead& read : run.reads) {
    std::memcpy(read.output.data(), plain.data() + (read.offset - offset), read.output.size());
  }
  return {};
}

}  // namespace

Status PlainReader::read(std::vector<ChunkRead> reads, const std::shared_ptr<BlockSource>& source,
                         const CallContext& context) const {
  const auto encoded = std::ranges::partition(reads, [](const ChunkRead& read) { return !read.chunk.is_encoded(); });
  if (encoded.empty()) return cache_.read(std::move(reads), source, context);
  std::vector<ChunkRead> encoded_reads(encoded.begin(), encoded.end());
  reads.erase(encoded.begin(), encoded.end());  // The rest join the first batch.
  const std::vector<EncodedRun> runs = group_into_runs(encoded_reads);
  for (std::span remaining(runs); !remaining.empty();) {
    std::vector<Buffer> buffers;
    uint64_t batch_size = 0;
    for (const EncodedRun& run : remaining) {
      const ByteRange range = run.get_stored_range();
      batch_size += range.length;
      if (batch_size > kMaxBatchSize) break;
      buffers.push_back(Buffer::allocate(range.length));
      reads.push_back({run.get_chunk().strip_encoding(), static_cast<uint32_t>(range.offset), buffers.back().span()});
    }
    TRY(cache_.read(std::exchange(reads, {}), source, context));
    for (size_t index = 0; index < buffers.size(); ++index) TRY(decode_run(remaining[index], buffers[index].span()));
    remaining = remaining.subspan(buffers.size());
  }
  return {};
}

Result<Buffer> PlainReader::read_range(const format::ChunkRef& chunk, ByteRange range,
                                       const std::shared_ptr<BlockSource>& source, const CallContext& context) const {
  if (!chunk.is_encoded()) return cache_.read_range(chunk, range, source, context);
  const ByteRange slots = format::find_stored_range(chunk, range);
  // The disk tier reads whole pages without a copy.
  const uint64_t begin = slots.offset / kPageSize * kPageSize;
  const uint64_t end = std::min<uint64_t>(chunk.length, (slots.end() + kPageSize - 1) / kPageSize * kPageSize);
  const Buffer pages = TRY(cache_.read_range(chunk.strip_encoding(), {begin, end - begin}, source, context));
  Buffer output = Buffer::allocate(range.length);
  TRY(format::decode_range(chunk, pages.span().subspan(slots.offset - begin, slots.length), range.offset,
                           output.span()));
  return output;
}

}  // namespace sparsefs::cache
