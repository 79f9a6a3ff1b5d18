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

// Whether `is_change(range, old_bytes, new_bytes)` holds for a part of `changed_ranges` that is data in `image`.
Result<bool> has_change_in_data(const FileImage& image, const Edit::Contents& contents,
                                const std::vector<ByteRange>& changed_ranges, const RangeReader& reader,
                                const CallContext& context,
                                const std::function<Result<bool>(ByteRange, ByteSpan, ByteSpan)>& is_change) {
  const auto read_range = [&](const FileImage& source, ByteRange range) {
    ResolvedRange resolution = source.resolve_range(range);
    return reader.read(resolution, range, context);
  };
  for (const ByteRange changed : changed_ranges) {
    for (ByteRange window = changed; window.length > 0; window = {window.end(), changed.end() - window.end()}) {
      const std::vector<ByteRange> data_ranges = TRY(list_data_ranges(image, window, reader, context));
      for (const ByteRange range : data_ranges) {
        const Buffer old_bytes = TRY(read_range(contents.base, range));
        const Buffer new_bytes = TRY(read_range(contents.changes, range));
        if (TRY(is_change(range, old_bytes.span(), new_bytes.span()))) return true;
      }
    }
  }
  return false;
}

bool changes_nonzero_byte(ByteRange, ByteSpan old_bytes, ByteSpan new_bytes) {
  return !std::ranges::equal(old_bytes, new_bytes,
                             [](uint8_t old_byte, uint8_t new_byte) { return old_byte == 0 || old_byte == new_byte; });
}

}  // namespace

Result<bool> changes_base_data(const Edit& edit, const RangeReader& reader, format::ExtentTrees& trees,
                               const CallContext& context) {
  if (!edit.contents) return edit.overwrites_base;
  const Edit::Contents& contents = *edit.contents;
  if (edit.is_base_committed && contents.base.trees->front().revision.data_bytes == 0) return false;
  const std::vector<ByteRange> changed_ranges = TRY(list_changed_ranges(contents, trees, context));
  const auto changes_data_of = [&](const FileImage& image) {
    const auto is_change = [&](ByteRange range, ByteSpan old_bytes, ByteSpan new_bytes) -> Result<bool> {
      if (std::ranges::equal(old_bytes, new_bytes)) return false;
      // numpy.memmap sizes a new file by a write of one zero at its end.
      const bool is_final_zero = range.offset + 1 == image.size && old_bytes[0] == 0;
      return !is_final_zero || !TRY(follows_hole(image, range.offset, reader, context));
    };
    return has_change_in_data(image, contents, changed_ranges, reader, context, is_change);
  };
  if (!edit.origin) return changes_data_of(contents.base);
  if (TRY(has_change_in_data(contents.base, contents, changed_ranges, reader, context, changes_nonzero_byte)))
    return true;
  return changes_data_of(
      {.size = edit.origin->size, .trees = std::make_shared<const TreeStack>(1, PinnedTree{*edit.origin})});
}

}  // namespace sparsefs::overlay
