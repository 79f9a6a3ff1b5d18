#pragma once

// Finds the chunks that lack fragments, from the indexes of the store nodes and without reading any data
// (journal/status-census.md).

#include "store/cluster/node_client.h"

namespace sparsefs::store {

// Stops at the first few thousand degraded chunks, so the numbers of chunks are lower bounds.
struct CensusReport {
  uint64_t fragment_count = 0;
  uint64_t degraded_chunk_count = 0;        // Readable, but short of full redundancy.
  uint64_t rack_dependent_chunk_count = 0;  // Complete, but see depends_on_one_rack().
  // Have too few fragments to be read: abandoned puts, garbage or losses.
  std::vector<format::ChunkRef> incomplete_chunks;
  uint64_t placement_version = 0;
  std::vector<uint64_t> continuity_tokens;  // Of the serving nodes, before the census.
  bool has_chunks_without_parity = false;   // On a node, or under the configured scheme.
};

// Fails unless every node that has not been removed answers, and its disk passes a probe. A put or a sweep in progress
// gets 3 s to finish. The search for rack-dependent chunks is complete only if the racks suffice for
// `configured_scheme`.
Result<CensusReport> run_census(NodeClient& client, ErasureScheme configured_scheme, const CallContext& context);

// `fragments` are those of one node in one placement group, in the order of FragmentId. If the digests of all nodes
// add up to zero, then every chunk of the group has all its fragments intact on distinct nodes, or none of them.
uint64_t compute_group_digest(std::span<const StoredFragment> fragments);

// Returns the least parity count above 0 among the schemes of `fragments`, or 0 if there is none.
uint8_t find_min_parity_count(std::span<const StoredFragment> fragments);

}  // namespace sparsefs::store
