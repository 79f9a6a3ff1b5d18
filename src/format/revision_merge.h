#pragma once

#include "base/thread_pool.h"
#include "format/extent_tree.h"

// The three-way merge of several revisions that derive from one base. It has no I/O of its own.
namespace sparsefs::format {

struct MergePart {
  Revision revision;
  std::string name;  // For error messages.
};

// Fills `output`, which holds the bytes from `offset` on, wherever one of `extents` covers it. Thread-safe.
using ExtentReader = std::function<Status(std::span<const Extent> extents, uint64_t offset, MutableByteSpan output)>;

// Applies to any revision with the bytes of the base, and references only chunks of the parts.
struct MergedChanges {
  std::vector<RangeEdit> edits;
  uint64_t size = 0;
};

// A part has changed a byte if its value differs from that of the base, which has zeros past its end. The largest size
// wins, unless a part has shrunk the file. Fails with kConflict if two parts have changed one byte to different values,
// or if one has shrunk the file and another has chosen a different size or changed a removed byte. Reads data only
// where the parts have two or more different extents besides that of the base.
Result<MergedChanges> merge_revisions(ExtentTrees& trees, const Revision& base, std::span<const MergePart> parts,
                                      const ExtentReader& reader, ThreadPool& pool, const CallContext& context);

}  // namespace sparsefs::format
