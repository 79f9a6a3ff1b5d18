#pragma once

#include "format/extent_tree.h"
#include "metadata/inode.h"

namespace sparsefs::vfs {

// Returns sorted, disjoint ranges that cover every byte that differs between two revisions, or that only one of them
// has. To keep to `max_count` it joins the closest. It pins neither, so it can fail once one is no longer retained.
Result<std::vector<ByteRange>> list_changed_ranges(format::ExtentTrees& trees, const metadata::Head& from,
                                                   const metadata::Head& to, size_t max_count,
                                                   const CallContext& context);

}  // namespace sparsefs::vfs
