#pragma once

#include "store/cluster/request_group.h"

namespace sparsefs::store {

// One round of reading a range of a chunk. It asks the primary nodes of the data fragments, falls back on parity if one
// is suspect, late or failed, and asks other nodes what they hold if that is not enough.
class ChunkGet {
 public:
  // The scheme of `layout` is a guess. `range` is whole blocks of the chunk.
  ChunkGet(NodeHealth& health, RequestGroup& group, const ChunkLayout& layout, ByteRange range);

  // Adds a node known to hold a fragment.
  void add_source(const FragmentId& id, NodeIndex node);
  // Fails with kNotFound or kCorrupt only if every node of the map has answered. `excluded_node` is never read from.
  Result<format::VerifiedBlocks> run(NodeIndex excluded_node = kNoNode);

  // The scheme that the chunk turned out to have.
  ErasureScheme scheme() const { return layout_.scheme; }
  // Not empty if run() failed because data from these nodes passed its checksums but did not match the chunk ID.
  const std::vector<NodeIndex>& mismatch_nodes() const { return mismatch_nodes_; }

 private:
  // A range of the payload of one fragment.
  struct Slice {
    uint8_t index;
    ByteRange range;
  };
  struct Source {
    FragmentId id;
    NodeIndex node;
    bool is_confirmed;
  };
  struct Fetch {
    FragmentId id;
    NodeIndex node;
    ByteRange range;
    RequestId request = 0;
    Buffer data;
  };
  enum class SourceFilter { kHealthyNodes, kAllNodes };

  std::vector<Slice> list_data_slices() const;
  Slice clip_window(uint8_t index, ByteRange window) const;
  ByteRange compute_window(std::span<const Slice> slices) const;
  bool covers(const Fetch& fetch, const Slice& slice) const;
  std::optional<Buffer> find_received(const Slice& slice) const;
  bool is_expected(const Slice& slice, SourceFilter filter) const;
  NodeIndex find_source(const Slice& slice, SourceFilter filter) const;
  void start_fetch(const Slice& slice, NodeIndex node);
  bool request_missing_slices(SourceFilter filter);
  bool has_failed_fetch(std::optional<ErrorCode> code = {}) const;
  void widen_search();
  bool select_scheme();
  std::optional<Buffer> assemble_range() const;
  std::unexpected<Error> describe_failure() const;

  NodeHealth& health_;
  RequestGroup& group_;
  ChunkLayout layout_;
  const ByteRange range_;
  const Placement placement_;
  NodeIndex excluded_node_ = kNoNode;
  std::vector<Source> sources_;
  std::deque<Fetch> fetches_;
  std::map<NodeIndex, RequestId> locate_requests_;
  std::vector<Hash> block_hashes_;
  std::vector<NodeIndex> mismatch_nodes_;
};

// Returns read_range(range). If that finds too few intact fragments, it reads each block on its own, since the
// fragments may be damaged in different blocks. `range` is whole blocks of the chunk.
Result<format::VerifiedBlocks> read_around_damage(
    const format::ChunkRef& chunk, ByteRange range,
    const std::function<Result<format::VerifiedBlocks>(ByteRange)>& read_range);

}  // namespace sparsefs::store
