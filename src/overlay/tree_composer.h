#pragma once

#include "overlay/layer_stack.h"

namespace sparsefs::overlay {

// Writes the tree nodes of one operation under one upload pin. `limit` bounds the whole operation, and io_timeout each
// of its steps. Several threads call `on_progress`, after each node that they have loaded or stored. Must not outlive
// its arguments.
class TreeComposer {
 public:
  TreeComposer(
      const OverlayOptions& options, const OverlayServices& services, std::shared_ptr<LazyUploadPin> upload_pin,
      const CallContext& limit, std::function<void()> on_progress = [] {})
      : options_(options),
        services_(services),
        upload_pin_(std::move(upload_pin)),
        limit_(limit),
        on_progress_(std::move(on_progress)) {}

  // Returns one tree with the contents and the size of `fold` over `trees`.
  Result<TreeStack> merge_fold(TreeStack trees, const Fold& fold) const;
  // Returns trees with the same contents, each less than half as large as the one below. Scattered ranges touch every
  // leaf, so merging each fold into one tree would write a number of nodes that is quadratic in the number of folds.
  Result<TreeStack> stack_fold(TreeStack trees, const Fold& fold) const;
  // Returns `tree` with `edits` applied.
  Result<PinnedTree> apply_edits(PinnedTree tree, std::span<const format::RangeEdit> edits, uint64_t size) const;
  // Returns `tree`, grown to `size`, with the extents of `source_range` of `source` at `offset`. The caller pins
  // `source`.
  Result<PinnedTree> copy_extents(PinnedTree tree, uint64_t offset, uint64_t size, const format::Revision& source,
                                  ByteRange source_range) const;

 private:
  CallContext make_context() const { return limit_.with_timeout(options_.io_timeout); }
  Status apply_fold(PinnedTree& tree, const Fold& fold) const;
  Status merge_top_trees(TreeStack& trees) const;

  const OverlayOptions& options_;
  const OverlayServices& services_;
  const std::shared_ptr<LazyUploadPin> upload_pin_;
  const CallContext& limit_;
  const std::function<void()> on_progress_;
};

}  // namespace sparsefs::overlay
