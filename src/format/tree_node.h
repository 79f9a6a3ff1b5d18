#pragma once

#include <vector>

#include "format/revision.h"

namespace sparsefs::format {

// Entries per node. A full leaf of distinct chunks takes about 50 KiB; see journal/extent-tree.md.
inline constexpr size_t kMaxNodeEntries = 1024;
inline constexpr uint8_t kMaxTreeHeight = 32;

// What a parent records about a child, and a reader checks against it.
struct SubtreeSummary {
  ByteRange range;  // From the start of the first extent to the end of the last.
  uint64_t data_bytes = 0;
  uint64_t extent_count = 0;
  uint8_t height = 0;  // 0 for a leaf.

  bool operator==(const SubtreeSummary&) const = default;
};

struct Subtree : SubtreeSummary {
  ChunkRef node;

  bool operator==(const Subtree&) const = default;
};

// A node of the extent tree. Exactly one of the vectors has entries; they are sorted and disjoint.
struct TreeNode {
  std::vector<Extent> extents;
  std::vector<Subtree> children;
};

SubtreeSummary summarize_node(const TreeNode& node);

// The layout is in docs/formats.md.
Buffer encode_node(const TreeNode& node);
// Accepts only what encode_node() produces. Fails with kUnsupported for a newer version, otherwise with kCorrupt.
Result<TreeNode> decode_node(ByteSpan bytes);

// Fail with kCorrupt unless `actual` is what the parent's entry or the revision records.
Status check_child_summary(const Subtree& child, const SubtreeSummary& actual);
Status check_root_summary(const Revision& revision, const SubtreeSummary& actual);

}  // namespace sparsefs::format
