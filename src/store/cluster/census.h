#pragma once

// Finds the chunks that lack fragments, from the indexes of the store nodes and without reading any data
// (journal/status-census.md).

#include "store/cluster/protocol.h"

namespace sparsefs::store {

// Stops at the first few thousand degraded chunks, so the numbers of chunks are lower bounds.
struct CensusReport {
  uint64_t fragment_count = 0;
  uint64_t degraded_chunk_count = 0;  // Readable, but short of full redundancy.
  // Have too few fragments to be read: abandoned puts, garbage or losses.
  std::vector<format::ChunkRef> incomplete_chunks;
};

// Fails unless every node that has not been removed answers. A put or a sweep in progress gets 3 s to finish.
Result<CensusReport> run_census(net::HttpClient& http, etcd::KeyValueStore& etcd, const CallContext& context);

// `fragments` are those of one node in one placement group, in the order of FragmentId. If the digests of all nodes
// add up to zero, then every chunk of the group has all its fragments intact on distinct nodes, or none of them.
uint64_t compute_group_digest(std::span<const StoredFragment> fragments);

}  // namespace sparsefs::store
