#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "format/load_context.h"
#include "format/tree_node.h"

namespace sparsefs::format {

// The I/O of a tree, which has none of its own. Both are called from several threads at once.
// Returns the verified bytes of a whole chunk.
using TreeNodeLoader = std::function<Result<Buffer>(const ChunkRef&, const CallContext&)>;
// Makes a whole chunk durable under the upload ID given to compose().
using TreeNodeWriter = std::function<Status(const VerifiedBlocks&)>;

// Replaces `range` with the bytes of `chunk` from `chunk_offset` on, or with zeros if `chunk` is absent.
struct RangeEdit {
  ByteRange range;
  std::optional<ChunkRef> chunk;
  uint32_t chunk_offset = 0;
  ContentId origin{};  // As in Extent.
};

// Returns the edit that gives a revision `extent`.
inline RangeEdit make_edit(const Extent& extent) {
  return {extent.range, extent.chunk, extent.chunk_offset, extent.origin};
}

// Two uploads of the same bytes have one ID and two keys, and one of them may be lost. kSameId compares contents, and
// so also accepts equal content IDs: bytes that compaction has moved. kSameKey compares storage.
enum class ChunkEquality { kSameId, kSameKey };

// The first `max_count` differences from `offset` on.
struct DifferencePage {
  uint64_t offset = 0;
  size_t max_count = SIZE_MAX;
};

// Reads and composes the copy-on-write Merkle B+trees of all revisions, through one bounded, single-flight cache of
// decoded nodes. Nodes of one level are loaded in parallel. Thread-safe.
class ExtentTrees {
 public:
  // A `max_node_entries` below the default, 4 at least, makes deep trees from few extents.
  ExtentTrees(TreeNodeLoader loader, uint64_t cache_size, size_t max_node_entries = kMaxNodeEntries);
  ~ExtentTrees();

  // Returns the first `limit` extents that overlap `range`, clipped to it, in offset order.
  Result<std::vector<Extent>> find_extents(const Revision& revision, ByteRange range, const CallContext& context,
                                           size_t limit = SIZE_MAX);

  // Whether the cache can hold all of `revision`, beside a successor that shares no node with it.
  bool can_cache_with_successor(const Revision& revision) const;

  // Loads the nodes that compose() would need for edits of `ranges`, which are sorted and disjoint.
  Status prefetch(const Revision& revision, std::span<const ByteRange> ranges, const CallContext& context);

  // Returns `base` with `edits` applied and its size set to `size`; extents past `size` are dropped. `edits` are
  // sorted, disjoint and end at or before `size`. Visits only the subtrees in which an edit begins or ends. New
  // nodes are written in parallel, are durable on return, and stay in the cache.
  Result<Revision> compose(const Revision& base, std::span<const RangeEdit> edits, uint64_t size, UploadId upload_id,
                           const TreeNodeWriter& writer, const LoadContext& context);

  // Returns the sorted, maximal ranges whose extents differ, skipping shared subtrees. Bytes that come from the same
  // offset of equal chunks are equal, and so are a hole and the bytes past the end of a revision.
  Result<std::vector<ByteRange>> find_differences(const Revision& left, const Revision& right,
                                                  const CallContext& context,
                                                  ChunkEquality equality = ChunkEquality::kSameId,
                                                  DifferencePage page = {});

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sparsefs::format
