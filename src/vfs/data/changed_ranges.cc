#include "vfs/data/changed_ranges.h"

namespace sparsefs::vfs {
namespace {

constexpr size_t kPageDifferenceCount = 16384;

// Collects ranges in the order of their offsets.
class RangeJoiner {
 public:
  explicit RangeJoiner(size_t max_count) : max_count_(std::max<size_t>(max_count, 1)) {}

  void add_range(ByteRange range) {
    append_range(range);
    while (ranges_.size() > max_count_) {
      max_gap_ = 2 * max_gap_ + 1;
      for (const ByteRange earlier : std::exchange(ranges_, {})) append_range(earlier);
    }
  }
  std::vector<ByteRange> take_ranges() { return std::move(ranges_); }

 private:
  void append_range(ByteRange range) {
    if (range.length == 0) return;
    if (ranges_.empty() || range.offset - ranges_.back().end() > max_gap_) return ranges_.push_back(range);
    ranges_.back().length = range.end() - ranges_.back().offset;
  }

  const size_t max_count_;
  uint64_t max_gap_ = 0;
  std::vector<ByteRange> ranges_;
};

}  // namespace

Result<std::vector<ByteRange>> list_changed_ranges(format::ExtentTrees& trees, const metadata::Head& from,
                                                   const metadata::Head& to, size_t max_count,
                                                   const CallContext& context) {
  const auto [smaller_size, larger_size] = std::minmax(from.revision.size, to.revision.size);
  RangeJoiner joiner(max_count);
  for (uint64_t offset = 0; offset < smaller_size;) {
    const std::vector<ByteRange> page = TRY(trees.find_differences(
        from.revision, to.revision, context, format::ChunkEquality::kSameId, {offset, kPageDifferenceCount}));
    for (const ByteRange range : page) {
      if (range.offset < smaller_size)
        joiner.add_range({range.offset, std::min(range.end(), smaller_size) - range.offset});
    }
    offset = page.size() == kPageDifferenceCount ? page.back().end() : smaller_size;
  }
  joiner.add_range({smaller_size, larger_size - smaller_size});
  return joiner.take_ranges();
}

}  // namespace sparsefs::vfs
