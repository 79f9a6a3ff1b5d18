#include "format/tree_builder.h"

#include "base/metrics.h"

namespace sparsefs::format {
namespace {

constexpr size_t kMaxUnwrittenNodes = 1024;

template <typename Entry>
std::vector<Entry> take_prefix(std::vector<Entry>& entries, size_t count) {
  std::vector<Entry> prefix(entries.begin(), entries.begin() + count);
  entries.erase(entries.begin(), entries.begin() + count);
  return prefix;
}

}  // namespace

Status TreeBuilder::append_extent(const Extent& extent) {
  if (!extents_.empty() && is_continuation(extents_.back(), extent)) {
    extents_.back().range.length += extent.range.length;
    return {};
  }
  extents_.push_back(extent);
  return extents_.size() < 2 * max_entries_ ? Status() : emit_node(0, max_entries_);
}

Status TreeBuilder::append_subtree(const Subtree& subtree) {
  const size_t min_entries = std::max<size_t>(2, max_entries_ / 4);
  for (size_t height = 0; height <= subtree.height; ++height) {
    const size_t count = count_buffered_entries(height);
    if (count > 0 && count < min_entries) return append_entries(subtree);
    TRY(emit_buffered_nodes(height));
  }
  return append_child(subtree);
}

Result<Revision> TreeBuilder::finish(uint64_t size) {
  const std::optional<Subtree> root = TRY(emit_root());
  TRY(write_nodes());
  if (!root) return Revision{.size = size};
  CHECK(root->range.end() <= size);
  return Revision{size, root->data_bytes, root->extent_count, root->node};
}

Status TreeBuilder::append_child(const Subtree& child) {
  CHECK(child.height < kMaxTreeHeight);
  std::vector<Subtree>& siblings = subtrees_by_height_[child.height];
  siblings.push_back(child);
  return siblings.size() < 2 * max_entries_ ? Status() : emit_node(child.height + 1, max_entries_);
}

Status TreeBuilder::append_entries(const Subtree& subtree) {
  const TreeNodePointer node = TRY(cache_.load_child(subtree, context_));
  for (const Extent& extent : node->extents) TRY(append_extent(extent));
  for (const Subtree& child : node->children) TRY(append_subtree(child));
  return {};
}

size_t TreeBuilder::count_buffered_entries(size_t height) const {
  return height == 0 ? extents_.size() : subtrees_by_height_[height - 1].size();
}

Status TreeBuilder::emit_node(size_t height, size_t count) {
  TreeNode entries;
  if (height == 0) {
    entries.extents = take_prefix(extents_, count);
  } else {
    entries.children = take_prefix(subtrees_by_height_[height - 1], count);
  }
  const auto node = std::make_shared<const CachedTreeNode>(std::move(entries));
  const VerifiedBlocks& chunk = unwritten_nodes_.emplace_back(VerifiedBlocks::create_chunk(encode_node(*node)));
  const Subtree subtree{node->summary, {{upload_id_, chunk.chunk_id()}, static_cast<uint32_t>(chunk.data().size())}};
  cache_.insert(subtree.node.key, node);
  if (unwritten_nodes_.size() >= kMaxUnwrittenNodes) TRY(write_nodes());
  return append_child(subtree);
}

Status TreeBuilder::emit_buffered_nodes(size_t height) {
  if (count_buffered_entries(height) > max_entries_) TRY(emit_node(height, count_buffered_entries(height) / 2));
  const size_t count = count_buffered_entries(height);
  return count == 0 ? Status() : emit_node(height, count);
}

Result<std::optional<Subtree>> TreeBuilder::emit_root() {
  TRY(emit_buffered_nodes(0));
  for (size_t height = 0; height < kMaxTreeHeight; ++height) {
    const auto higher_levels = std::span(subtrees_by_height_).subspan(height + 1);
    if (subtrees_by_height_[height].size() != 1 || !std::ranges::all_of(higher_levels, std::ranges::empty)) {
      TRY(emit_buffered_nodes(height + 1));
      continue;
    }
    // Only a reused subtree from the old right edge can have a single child. A new root is not read back: it may have
    // left the cache, and is not yet in the store.
    Subtree root = subtrees_by_height_[height].front();
    while (root.height > 0 && unwritten_nodes_.empty()) {
      const TreeNodePointer node = TRY(cache_.load_child(root, context_));
      if (node->children.size() > 1) break;
      root = node->children.front();
    }
    return root;
  }
  return std::nullopt;
}

Status TreeBuilder::write_nodes() {
  static auto& written_bytes = get_counter("tree_written_bytes", "Bytes of new extent tree nodes");
  TRY(pool_.run_parallel(unwritten_nodes_.size(), kNodeConcurrency,
                         [&](size_t index) { return writer_(unwritten_nodes_[index]); }));
  for (const VerifiedBlocks& node : unwritten_nodes_) written_bytes.Increment(node.data().size());
  unwritten_nodes_.clear();
  return {};
}

}  // namespace sparsefs::format
