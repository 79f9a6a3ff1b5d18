#include "overlay/chunk_plan.h"

#include "format/revision.h"

namespace sparsefs::overlay {
namespace {

class ChunkPlanner {
 public:
  explicit ChunkPlanner(uint32_t chunk_size) : chunk_size_(chunk_size) {}

  void add_range(ByteRange range, StagedBytes bytes) {
    while (range.length > 0) {
      const uint64_t window_offset = range.offset % chunk_size_;
      if (run_.length > 0 && (window_offset == 0 || run_.pieces.back().range.end() != range.offset)) finish_run();
      const uint64_t length = std::min(range.length, chunk_size_ - window_offset);
      run_.pieces.push_back({{range.offset, length}, bytes});
      run_.length += length;
      bytes.offset += length;
      range = {range.offset + length, range.length - length};
    }
  }

  std::vector<ChunkPlan> finish() {
    finish_run();
    finish_shared_chunk();
    return std::move(plans_);
  }

 private:
  // A shared chunk stays stored until all its runs are overwritten, so only runs that are too short to be worth a
  // store request of their own go into one.
  void finish_run() {
    if (run_.length >= chunk_size_ / 8) {
      plans_.push_back(std::exchange(run_, {}));
      return;
    }
    if (shared_chunk_.length + run_.length > chunk_size_) finish_shared_chunk();
    std::ranges::move(run_.pieces, std::back_inserter(shared_chunk_.pieces));
    shared_chunk_.length += std::exchange(run_.length, 0);
    run_.pieces.clear();
  }

  void finish_shared_chunk() {
    if (shared_chunk_.length > 0) plans_.push_back(std::exchange(shared_chunk_, {}));
  }

  const uint32_t chunk_size_;
  ChunkPlan run_;
  ChunkPlan shared_chunk_;
  std::vector<ChunkPlan> plans_;
};

}  // namespace

std::optional<ByteRange> ChunkPlan::find_contiguous_range() const {
  const ByteRange range{pieces.front().range.offset, length};
  return pieces.back().range.end() == range.end() ? std::optional(range) : std::nullopt;
}

Result<BufferList> ChunkPlan::read_data() const {
  // Each part of a request body is at least one TLS record.
  constexpr size_t kMinAveragePartSize = 32 * kKiB;
  if (pieces.size() * kMinAveragePartSize <= length) {
    BufferList parts;
    for (const StagedRange& piece : pieces) parts.append(TRY(piece.bytes.load(piece.range.length)));
    return parts;
  }
  Buffer data = Buffer::allocate(length);
  size_t position = 0;
  for (const StagedRange& piece : pieces) {
    TRY(piece.bytes.read(data.span().subspan(position, piece.range.length)));
    position += piece.range.length;
  }
  return BufferList(std::move(data));
}

std::vector<ChunkPlan> plan_chunks(const DirtyRangeMap& layer, uint32_t chunk_size) {
  ChunkPlanner planner(chunk_size);
  layer.visit({0, format::kMaxFileSize}, [&](ByteRange range, const DirtyValue& value) {
    if (const auto* staged = std::get_if<StagedBytes>(&value.source)) planner.add_range(range, *staged);
  });
  return planner.finish();
}

}  // namespace sparsefs::overlay
