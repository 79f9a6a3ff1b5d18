#include "cache/plain_reader.h"

#include "format/chunk_codec.h"

namespace sparsefs::cache {
namespace {

// Consecutive plain blocks of one encoded chunk. They are fetched and decoded once for all the `reads` within them.
struct EncodedRun {
  ByteRange plain_range;
  std::vector<ChunkRead> reads;
  Buffer stored;
};

// Groups `plain_reads`, which are of encoded chunks, and appends the read of each run's slots to `stored_reads`.
std::vector<EncodedRun> plan_encoded_runs(std::vector<ChunkRead> plain_reads, std::vector<ChunkRead>& stored_reads) {
  std::ranges::sort(plain_reads, {}, [](const ChunkRead& read) { return std::tie(read.chunk, read.offset); });
  std::vector<EncodedRun> runs;
  for (const ChunkRead& read : plain_reads) {
    const ByteRange blocks = format::align_to_blocks(read.get_range(), read.chunk.get_plain_length());
    if (runs.empty() || runs.back().reads.front().chunk != read.chunk ||
        runs.back().plain_range.end() <= blocks.offset) {
      runs.push_back({blocks});
    }
    ByteRange& range = runs.back().plain_range;
    range.length = std::max(range.end(), blocks.end()) - range.offset;
    runs.back().reads.push_back(read);
  }
  for (EncodedRun& run : runs) {
    const format::ChunkRef& chunk = run.reads.front().chunk;
    const ByteRange slots = format::find_stored_range(chunk, run.plain_range);
    run.stored = Buffer::allocate(slots.length);
    stored_reads.push_back({chunk.strip_encoding(), static_cast<uint32_t>(slots.offset), run.stored.span()});
  }
  return runs;
}

Status decode_run(const EncodedRun& run) {
  const ChunkRead& first = run.reads.front();
  if (run.reads.size() == 1) return format::decode_range(first.chunk, run.stored.span(), first.offset, first.output);
  const Buffer plain = Buffer::allocate(run.plain_range.length);
  TRY(format::decode_range(first.chunk, run.stored.span(), run.plain_range.offset, plain.span()));
  for (const ChunkRead& read : run.reads) {
    std::memcpy(read.output.data(), plain.data() + (read.offset - run.plain_range.offset), read.output.size());
  }
  return {};
}

}  // namespace

Status PlainReader::read(std::vector<ChunkRead> reads, const std::shared_ptr<BlockSource>& source,
                         const CallContext& context) {
  const auto encoded = std::ranges::partition(reads, [](const ChunkRead& read) { return !read.chunk.is_encoded(); });
  std::vector<ChunkRead> encoded_reads(encoded.begin(), encoded.end());
  reads.erase(encoded.begin(), encoded.end());
  const std::vector<EncodedRun> runs = plan_encoded_runs(std::move(encoded_reads), reads);
  TRY(cache_.read(std::move(reads), source, context));
  for (const EncodedRun& run : runs) TRY(decode_run(run));
  return {};
}

Result<Buffer> PlainReader::read_range(const format::ChunkRef& chunk, ByteRange range,
                                       const std::shared_ptr<BlockSource>& source, const CallContext& context) {
  Buffer stored =
      TRY(cache_.read_range(chunk.strip_encoding(), format::find_stored_range(chunk, range), source, context));
  if (!chunk.is_encoded()) return stored;
  Buffer output = Buffer::allocate(range.length);
  TRY(format::decode_range(chunk, stored.span(), range.offset, output.span()));
  return output;
}

}  // namespace sparsefs::cache
