#include "overlay/edit_comparison.h"

namespace sparsefs::overlay {
namespace {

constexpr size_t kMaxLoadedExtentCount = 4096;
constexpr uint64_t kMaxComparedLength = 4 * kMiB;

Result<std::vector<ByteRange>> list_changed_ranges(const Edit::Contents& contents, format::ExtentTrees& trees,
                                                   const CallContext& context) {
  const ByteRange whole_file{0, contents.base.size};
  RangeSet changed;
  contents.changes.ranges.visit(whole_file, [&](ByteRange range, const DirtyValue&) { changed.assign(range, {}); });
  if (contents.changes.trees != contents.base.trees) {
    format::Revision origin = contents.base.trees->front().revision;
    for (const PinnedTree& tree : *contents.changes.trees) {
      const auto folded = TRY(trees.find_differences(std::exchange(origin, {}), tree.revision, context));
      for (const ByteRange range : folded) changed.assign(range, {});
    }
  }
  std::vector<ByteRange> ranges;
  changed.visit(whole_file, [&](ByteRange range, Covered) { ranges.push_back(range); });
  return ranges;
}

// May shorten `window`.
Result<std::vector<ByteRange>> list_data_ranges(const FileImage& image, ByteRange& window, const RangeReader& reader,
                                                const CallContext& context) {
  ResolvedRange resolution = image.resolve_range(window);
  const RangeSet data = TRY(reader.find_data_ranges(resolution, window, kMaxLoadedExtentCount, context));
  std::vector<ByteRange> ranges;
  data.visit(window, [&](ByteRange range, Covered) {
    for (uint64_t offset = range.offset; offset < range.end(); offset += kMaxComparedLength) {
      ranges.push_back({offset, std::min(kMaxComparedLength, range.end() - offset)});
    }
  });
  return ranges;
}

Result<bool> follows_hole(const FileImage& image, uint64_t offset, const RangeReader& reader,
                          const CallContext& context) {
  if (offset == 0) return false;
  ByteRange previous_byte{offset - 1, 1};
  return TRY(list_data_ranges(image, previous_byte, reader, context)).empty();
}

}  // namespace

Result<bool> changes_base_data(const Edit& edit, const RangeReader& reader, format::ExtentTrees& trees,
                               const CallContext& context) {
  if (!edit.contents) return edit.overwrites_base;
  const Edit::Contents& contents = *edit.contents;
  if (edit.is_base_committed && contents.base.trees->front().revision.data_bytes == 0) return false;
  const auto read_range = [&](const FileImage& image, ByteRange range) {
    ResolvedRange resolution = image.resolve_range(range);
    return reader.read(resolution, range, context);
  };
  const std::vector<ByteRange> changed_ranges = TRY(list_changed_ranges(contents, trees, context));
  for (const ByteRange changed : changed_ranges) {
    for (ByteRange window = changed; window.length > 0; window = {window.end(), changed.end() - window.end()}) {
      const std::vector<ByteRange> data_ranges = TRY(list_data_ranges(contents.base, window, reader, context));
      for (const ByteRange range : data_ranges) {
        const Buffer old_bytes = TRY(read_range(contents.base, range));
        const Buffer new_bytes = TRY(read_range(contents.changes, range));
        if (std::ranges::equal(old_bytes.span(), new_bytes.span())) continue;
        // numpy.memmap sizes a new file by a write of one zero at its end.
        const bool is_final_zero = range.offset + 1 == contents.base.size && old_bytes.span()[0] == 0;
        if (!is_final_zero || !TRY(follows_hole(contents.base, range.offset, reader, context))) return true;
      }
    }
  }
  return false;
}

}  // namespace sparsefs::overlay
