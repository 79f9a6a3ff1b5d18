#pragma once

#include "store/cluster/erasure_code.h"
#include "store/cluster/request_group.h"
#include "store/policy/put_planner.h"

namespace sparsefs::store {

// Encodes one chunk and sends its fragments as a PutPlanner directs.
class ChunkPut {
 public:
  // `chunk` has its block hashes, and must outlive the put. After a successful round, chunk.scheme is the stored one.
  // `clock` gives the age of acknowledgements.
  ChunkPut(NodeClient& client, const Clock& clock, const ChunkLayout& configured_layout, EncodedChunk& chunk)
      : client_(client), chunk_(chunk), planner_(client.health(), clock, configured_layout) {}

  // Sends the fragments that are still missing. Fails with kUnavailable if another round may succeed.
  Status run_round(RequestGroup& group);
  void exclude_full_nodes() { planner_.exclude_full_nodes(); }
  void use_reserve() { headers_[kUseReserveHeader] = "1"; }
  bool is_fully_redundant() const { return planner_.is_fully_redundant(); }

 private:
  NodeRequest make_request(const PutPlanner::Action& action) const;
  Status describe_failure(const RequestGroup& group) const;

  NodeClient& client_;
  EncodedChunk& chunk_;
  PutPlanner planner_;
  net::HttpHeaders headers_;
};

}  // namespace sparsefs::store
