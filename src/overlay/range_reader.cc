#include "overlay/range_reader.h"

#include <ranges>

namespace sparsefs::overlay {
namespace {

RangeSet collect_data_ranges(const ResolvedRange& resolution) {
  RangeSet ranges;
  for (const StagedRange& piece : resolution.staged) ranges.assign(piece.range, {});
  for (const format::Extent& extent : resolution.extents) ranges.assign(extent.range, {});
  return ranges;
}

}  // namespace

Status RangeReader::resolve_trees(ResolvedRange& resolution, const CallContext& context) const {
  std::vector<ByteRange>& gaps = resolution.tree_ranges;
  for (const PinnedTree& tree : *resolution.trees | std::views::reverse) {
    for (const ByteRange gap : std::exchange(gaps, {})) {
      const auto extents = TRY(trees_.find_extents(tree.revision, gap, context));
      std::ranges::copy(extents, std::back_inserter(resolution.extents));
      if (&tree == &resolution.trees->front()) continue;
      uint64_t position = gap.offset;
      for (const format::Extent& extent : extents) {
        if (position < extent.range.offset) gaps.push_back({position, extent.range.offset - position});
        position = extent.range.end();
      }
      if (position < gap.end()) gaps.push_back({position, gap.end() - position});
    }
  }
  std::ranges::sort(resolution.extents, {}, [](const format::Extent& extent) { return extent.range.offset; });
  return {};
}

Result<Buffer> RangeReader::read(ResolvedRange& resolution, ByteRange range, const CallContext& context) const {
  TRY(resolve_trees(resolution, context));
  const format::Revision& read_ahead_tree = resolution.trees->front().revision;
  if (resolution.extents.size() == 1 && resolution.extents.front().range == range) {
    return chunk_reader_->read_extent(read_ahead_tree, resolution.extents.front(), context);
  }
  Buffer output = Buffer::allocate(range.length);
  const auto get_output = [&](ByteRange part) {
    return output.span().subspan(part.offset - range.offset, part.length);
  };
  for (const ByteRange hole : collect_data_ranges(resolution).find_gaps(range)) std::ranges::fill(get_output(hole), 0);
  for (const StagedRange& piece : resolution.staged) TRY(piece.bytes.read(get_output(piece.range)));
  resolution.staged.clear();  // A slow fetch must not hold staging space.
  if (resolution.extents.empty()) return output;
  TRY(chunk_reader_->read(read_ahead_tree, resolution.extents, range.offset, output.span(), context));
  return output;
}

Result<RangeSet> RangeReader::find_data_ranges(ResolvedRange& resolution, ByteRange& window, size_t max_extent_count,
                                               const CallContext& context) const {
  for (const PinnedTree& tree : *resolution.trees) {
    if (tree.revision.extent_count <= max_extent_count) continue;
    const auto extents = TRY(trees_.find_extents(tree.revision, window, context, max_extent_count));
    if (extents.size() == max_extent_count) window.length = extents.back().range.end() - window.offset;
  }
  std::erase_if(resolution.tree_ranges, [&](ByteRange range) { return range.offset >= window.end(); });
  for (ByteRange& range : resolution.tree_ranges) range.length = std::min(range.end(), window.end()) - range.offset;
  TRY(resolve_trees(resolution, context));
  return collect_data_ranges(resolution);
}

}  // namespace sparsefs::overlay
