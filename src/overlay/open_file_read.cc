#include <ranges>

#include "base/metrics.h"
#include "overlay/open_file.h"

namespace sparsefs::overlay {
namespace {

constexpr int kMaxReadAttemptCount = 8;

RangeSet collect_data_ranges(const std::vector<StagedRange>& staged, const std::vector<format::Extent>& extents) {
  RangeSet ranges;
  for (const StagedRange& piece : staged) ranges.assign(piece.range, {});
  for (const format::Extent& extent : extents) ranges.assign(extent.range, {});
  return ranges;
}

}  // namespace

OpenFile::Resolution OpenFile::resolve_layers(ByteRange range) {
  MutexLock lock(mutex_);
  Resolution resolution{.size = epochs_.back()->size, .tree = tree_};
  if (range.offset >= resolution.size) return resolution;
  std::vector<ByteRange>& gaps = resolution.tree_ranges;
  gaps.push_back({range.offset, std::min(range.length, resolution.size - range.offset)});

  const auto record_source = [&](ByteRange piece, const DirtyValue& value) {
    if (const auto* staged = std::get_if<StagedBytes>(&value.source)) resolution.staged.push_back({piece, *staged});
    if (const auto* stored = std::get_if<StoredBytes>(&value.source)) {
      resolution.extents.push_back({piece, stored->chunk, stored->offset});
    }
  };
  const auto resolve_layer = [&](const DirtyRangeMap& layer) {
    if (layer.empty()) return;
    for (const ByteRange gap : std::exchange(gaps, {})) {
      layer.visit(gap, record_source);
      std::ranges::copy(layer.find_gaps(gap), std::back_inserter(gaps));
    }
  };
  resolve_layer(active_layer_.ranges());
  for (const auto& epoch : epochs_ | std::views::reverse) {
    for (const auto& layer : epoch->sealed_layers | std::views::reverse) resolve_layer(layer->ranges);
    resolve_layer(epoch->uploaded);
  }
  if (fold_) resolve_layer(fold_->ranges);
  return resolution;
}

Status OpenFile::resolve_tree(Resolution& resolution, const CallContext& context) {
  for (const ByteRange range : resolution.tree_ranges) {
    if (range.offset >= resolution.tree.size) break;
    const auto extents = TRY(services_.trees.find_extents(resolution.tree, range, context));
    std::ranges::copy(extents, std::back_inserter(resolution.extents));
  }
  std::ranges::sort(resolution.extents, {}, [](const format::Extent& extent) { return extent.range.offset; });
  return {};
}

Result<Buffer> OpenFile::read_resolved(Resolution& resolution, ByteRange request) {
  const CallContext context = make_context(Priority::kDemandRead);
  TRY(resolve_tree(resolution, context));
  if (resolution.extents.size() == 1 && resolution.extents.front().range == request) {
    return reader_->read_extent(resolution.tree, resolution.extents.front(), context);
  }
  Buffer output = Buffer::allocate(request.length);
  const auto get_output = [&](ByteRange range) {
    return output.span().subspan(range.offset - request.offset, range.length);
  };
  const RangeSet data_ranges = collect_data_ranges(resolution.staged, resolution.extents);
  for (const ByteRange hole : data_ranges.find_gaps(request)) std::ranges::fill(get_output(hole), 0);
  for (const StagedRange& piece : resolution.staged) TRY(piece.bytes.read(get_output(piece.range)));
  resolution.staged.clear();  // A slow fetch must not hold staging space.
  if (resolution.extents.empty()) return output;
  TRY(reader_->read(resolution.tree, resolution.extents, request.offset, output.span(), context));
  return output;
}

Result<Buffer> OpenFile::read(ByteRange range) {
  static auto& read_bytes = get_counter("read_bytes", "Bytes that applications have read");
  for (int attempt = 1;; ++attempt) {
    Resolution resolution = resolve_layers(range);
    if (range.offset >= resolution.size) return Buffer();
    const uint64_t length = std::min(range.length, resolution.size - range.offset);
    Result<Buffer> bytes = read_resolved(resolution, {range.offset, length});
    if (bytes) {
      read_bytes.Increment(static_cast<double>(length));
      return bytes;
    }
    // A commit during the read unpins the chunks that it replaces, and the collector may have deleted them since.
    MutexLock lock(mutex_);
    const bool may_be_collected = bytes.error().code != ErrorCode::kUnavailable && tree_ != resolution.tree;
    if (!may_be_collected || attempt == kMaxReadAttemptCount) return bytes;
  }
}

Result<uint64_t> OpenFile::find_data(uint64_t offset) { return find_boundary(offset, true); }

Result<uint64_t> OpenFile::find_hole(uint64_t offset) { return find_boundary(offset, false); }

Result<uint64_t> OpenFile::find_boundary(uint64_t offset, bool is_data_expected) {
  // The window doubles, so the cost follows the distance to the answer and not the size of the file.
  for (ByteRange window{offset, kMiB};; window = {window.end(), 2 * window.length}) {
    Resolution resolution = resolve_layers(window);
    if (window.offset >= resolution.size) return resolution.size;
    TRY(resolve_tree(resolution, make_context(Priority::kDemandRead)));
    const auto holes = collect_data_ranges(resolution.staged, resolution.extents).find_gaps(window);
    if (!is_data_expected) {
      if (!holes.empty()) return holes.front().offset;
    } else if (holes.empty() || holes.front().offset > window.offset) {
      return window.offset;
    } else if (holes.front().end() < window.end()) {
      return holes.front().end();
    }
  }
}

}  // namespace sparsefs::overlay
