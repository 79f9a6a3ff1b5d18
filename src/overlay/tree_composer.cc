#include "overlay/tree_composer.h"

namespace sparsefs::overlay {
namespace {

constexpr uint64_t kTreeSizeRatio = 2;

std::vector<format::RangeEdit> list_edits(const Fold& fold) {
  std::vector<format::RangeEdit> edits;
  edits.reserve(fold.ranges.range_count());
  fold.ranges.visit({0, fold.size}, [&](ByteRange range, const DirtyValue& value) {
    CHECK(!std::holds_alternative<StagedBytes>(value.source));
    const auto* stored = std::get_if<StoredBytes>(&value.source);
    edits.push_back(stored != nullptr ? format::RangeEdit{range, stored->chunk, stored->offset}
                                      : format::RangeEdit{range});
  });
  return edits;
}

bool has_zeros(const DirtyRangeMap& ranges) {
  bool is_found = false;
  ranges.visit({0, format::kMaxFileSize},
               [&](ByteRange, const DirtyValue& value) { is_found |= std::holds_alternative<Zeros>(value.source); });
  return is_found;
}

}  // namespace

Result<TreeStack> TreeComposer::merge_fold(TreeStack trees, const Fold& fold) const {
  // The fold joins the smallest tree if it can, so that the largest is rewritten once.
  if (trees.size() > 1 && !has_zeros(fold.ranges)) {
    TRY(apply_fold(trees.back(), fold));
    while (trees.size() > 1) TRY(merge_top_trees(trees));
    return TreeStack{TRY(apply_edits(std::move(trees.front()), {}, fold.size))};
  }
  while (trees.size() > 1) TRY(merge_top_trees(trees));
  TRY(apply_fold(trees.front(), fold));
  return trees;
}

Result<TreeStack> TreeComposer::stack_fold(TreeStack trees, const Fold& fold) const {
  // Only the first tree can express zeros, and a lower tree would keep the chunks that an upper one replaces.
  if (fold.has_garbage || has_zeros(fold.ranges)) return merge_fold(std::move(trees), fold);
  if (trees.back().revision.extent_count > kTreeSizeRatio * fold.ranges.range_count()) trees.emplace_back();
  TRY(apply_fold(trees.back(), fold));
  while (trees.size() > 1 &&
         trees[trees.size() - 2].revision.extent_count <= kTreeSizeRatio * trees.back().revision.extent_count) {
    TRY(merge_top_trees(trees));
  }
  return trees;
}

Result<PinnedTree> TreeComposer::apply_edits(PinnedTree tree, std::span<const format::RangeEdit> edits,
                                             uint64_t size) const {
  const format::UploadId upload_id = TRY(upload_pin_->get_upload_id(services_.session, make_context()));
  const format::TreeNodeWriter writer = [&](const format::VerifiedBlocks& node) {
    return services_.store.put(upload_id, node, make_context()).transform(on_progress_);
  };
  format::LoadContext load_context(limit_);
  load_context.load_timeout = options_.io_timeout;
  load_context.on_load = on_progress_;
  const std::optional<format::Revision> composed = upload_pin_->find_composed_tree(tree.revision, edits, size);
  tree.revision =
      composed ? *composed : TRY(services_.trees.compose(tree.revision, edits, size, upload_id, writer, load_context));
  tree.pins.merge({.uploads = {upload_pin_}});
  return tree;
}

Status TreeComposer::apply_fold(PinnedTree& tree, const Fold& fold) const {
  tree = TRY(apply_edits(tree, list_edits(fold), fold.size));
  tree.pins.merge(fold.pins);
  return {};
}

Status TreeComposer::merge_top_trees(TreeStack& trees) const {
  const PinnedTree upper = std::move(trees.back());
  trees.pop_back();
  PinnedTree& lower = trees.back();
  lower.pins.merge(upper.pins);
  const uint64_t size = std::max(lower.revision.size, upper.revision.size);
  lower = TRY(copy_extents(lower, 0, size, upper.revision, {0, size}));
  return {};
}

Result<PinnedTree> TreeComposer::copy_extents(PinnedTree tree, uint64_t offset, uint64_t size,
                                              const format::Revision& source, ByteRange source_range) const {
  for (uint64_t start = source_range.offset;;) {
    const auto extents = TRY(services_.trees.find_extents(source, {start, source_range.end() - start}, make_context(),
                                                          options_.max_layer_range_count));
    if (extents.empty()) return tree.revision.size == size ? tree : apply_edits(tree, {}, size);
    std::vector<format::RangeEdit> edits;
    edits.reserve(extents.size());
    for (const format::Extent& extent : extents) {
      const ByteRange range{extent.range.offset - source_range.offset + offset, extent.range.length};
      edits.push_back({range, extent.chunk, extent.chunk_offset});
    }
    tree = TRY(apply_edits(tree, edits, size));
    start = extents.back().range.end();
  }
}

}  // namespace sparsefs::overlay
