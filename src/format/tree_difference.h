#pragma once

#include "format/extent_tree.h"
#include "format/tree_node_cache.h"

namespace sparsefs::format {

// Appends `range` to sorted, maximal `ranges`, none of which ends after its start.
inline void append_range(std::vector<ByteRange>& ranges, ByteRange range) {
  if (range.length == 0) return;
  if (!ranges.empty() && ranges.back().end() == range.offset) {
    ranges.back().length += range.length;
  } else {
    ranges.push_back(range);
  }
}

// Implements ExtentTrees::find_differences().
Result<std::vector<ByteRange>> find_tree_differences(TreeNodeCache& cache, const Revision& left, const Revision& right,
                                                     const CallContext& context, ChunkEquality equality,
                                                     DifferencePage page);

}  // namespace sparsefs::format
