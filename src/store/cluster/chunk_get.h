#pragma once

#include "format/block_assembler.h"
#include "store/cluster/request_group.h"
#include "store/policy/get_planner.h"

namespace sparsefs::store {

// One round of reading a range of a chunk: sends the requests of a GetPlanner, and verifies and decodes the replies.
class ChunkGet {
 public:
  // The scheme of `layout` is a guess. `range` is whole blocks of the chunk.
  ChunkGet(NodeHealth& health, RequestGroup& group, const ChunkLayout& layout, ByteRange range)
      : group_(group), range_(range), planner_(health, group.map(), layout, range), assembler_(layout.chunk, range) {}

  // Adds a node known to hold a fragment.
  void add_source(const FragmentId& id, NodeIndex node) { planner_.add_source(id, node); }
  void use_only_known_sources() { planner_.use_only_known_sources(); }
  // Calls `on_received` with the size of each fragment payload that arrives intact.
  void set_progress_callback(std::function<void(uint64_t)> on_received) { on_received_ = std::move(on_received); }
  // Calls `pace_request` before it sends each request. That may block.
  void set_pacer(std::function<void(NodeRequest&)> pace_request) { pace_request_ = std::move(pace_request); }
  // Fails with kNotFound or kCorrupt only if every node of the map has answered. `excluded_node` is never read from.
  Result<format::VerifiedBlocks> run(NodeIndex excluded_node = kNoNode);

  // The scheme that the chunk turned out to have.
  ErasureScheme scheme() const { return planner_.layout().scheme; }
  // Not empty if run() failed because data from these nodes passed its checksums but did not match the chunk ID.
  const std::vector<NodeIndex>& mismatch_nodes() const { return mismatch_nodes_; }

 private:
  NodeRequest make_request(const GetPlanner::Action& action);
  Buffer get_received_bytes(const GetPlanner::ReceivedSlice& slice) const;
  Result<format::VerifiedBlocks> assemble_range(const GetPlanner::Assembly& assembly);
  void wait_for_candidates(SteadyClock::duration elapsed);
  std::unexpected<Error> describe_failure() const;

  RequestGroup& group_;
  const ByteRange range_;
  GetPlanner planner_;
  format::BlockAssembler assembler_;
  std::function<void(uint64_t)> on_received_;
  std::function<void(NodeRequest&)> pace_request_;
  std::vector<Buffer> payloads_;  // By request ID.
  std::vector<Hash> block_hashes_;
  std::vector<NodeIndex> mismatch_nodes_;
};

// Returns read_range(range). If that finds too few intact fragments, it reads each block on its own, since the
// fragments may be damaged in different blocks. `range` is whole blocks of the chunk.
Result<format::VerifiedBlocks> read_with_block_fallback(
    const format::ChunkRef& chunk, ByteRange range,
    const std::function<Result<format::VerifiedBlocks>(ByteRange)>& read_range);

}  // namespace sparsefs::store
