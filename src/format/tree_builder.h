#pragma once

#include <array>

#include "format/tree_node_cache.h"

namespace sparsefs::format {

// Builds a balanced tree from extents and whole existing subtrees, appended in offset order. It buffers at most two
// nodes' entries per level. Every node off the tree's right edge has at least a quarter of `max_entries`, provided
// that nothing is appended after a subtree from the right edge of another tree.
class TreeBuilder {
 public:
  TreeBuilder(TreeNodeCache& cache, ThreadPool& pool, size_t max_entries, UploadId upload_id,
              const TreeNodeWriter& writer, const LoadContext& context)
      : cache_(cache),
        pool_(pool),
        max_entries_(max_entries),
        upload_id_(upload_id),
        writer_(writer),
        context_(context) {}

  // Merges `extent` into the previous one if it continues it.
  Status append_extent(const Extent& extent);
  // Reuses `subtree`, unless the entries before it are too few for a node of their own.
  Status append_subtree(const Subtree& subtree);
  // Returns once every new node is durable.
  Result<Revision> finish(uint64_t size);

 private:
  Status append_child(const Subtree& child);
  Status append_entries(const Subtree& subtree);
  // Counts the entries buffered for nodes of `height`.
  size_t count_buffered_entries(size_t height) const;
  // Makes one node of `height` from the first `count` buffered entries.
  Status emit_node(size_t height, size_t count);
  Status emit_buffered_nodes(size_t height);
  Result<std::optional<Subtree>> emit_root();
  Status write_nodes();

  TreeNodeCache& cache_;
  ThreadPool& pool_;
  const size_t max_entries_;
  const UploadId upload_id_;
  const TreeNodeWriter& writer_;
  const LoadContext& context_;
  // Entries of a greater height precede those of a lesser one in the file; `extents_` come last.
  std::vector<Extent> extents_;
  std::array<std::vector<Subtree>, kMaxTreeHeight + 1> subtrees_by_height_;
  std::vector<VerifiedBlocks> unwritten_nodes_;
};

}  // namespace sparsefs::format
