#pragma once

// Finds the chunks that lack fragments, from the indexes of the store nodes and without reading any data
// (journal/status-redundancy scan.md).

#include "store/cluster/node_client.h"

namespace sparsefs::store {

// Stops at the first few thousand degraded chunks, so the numbers of chunks are lower bounds.
struct RedundancyScanReport {
  uint64_t fragment_count = 0;
  uint64_t degraded_chunk_count = 0;           // Readable, but short of full redundancy.
  uint64_t rack_dependent_chunk_count = 0;     // Complete, but see depends_on_one_rack().
  uint64_t low_parity_chunk_count = 0;         // Complete, but with fewer parity fragments than the configured scheme.
  bool has_scheme_with_too_few_racks = false;  // Some stored scheme cannot survive the loss of a rack.
  // Have too few fragments to be read: abandoned puts, garbage or losses.
  std::vector<format::ChunkRef> incomplete_chunks;
  uint64_t placement_version = 0;
  std::vector<uint64_t> continuity_tokens;  // One for each serving node; 0 if it changed during the scan.
  bool has_chunks_without_parity = false;   // On a node, or under the configured scheme.
};

// Returns whether nothing retains any of the chunks.
using GarbagePredicate = std::function<bool(std::span<const format::ChunkRef>)>;

// Fails unless every node that has not been removed answers, and its disk passes a probe. A put in progress gets 3 s to
// finish, and a chunk that a sweep has begun to delete is ignored. The search for rack-dependent chunks is complete
// only if the racks suffice for `configured_scheme`. A batch of degraded chunks for which `are_garbage` holds is
// ignored too.
Result<RedundancyScanReport> run_redundancy_scan(NodeClient& client, etcd::KeyValueStore& etcd,
                                                 ErasureScheme configured_scheme, const CallContext& context,
                                                 const GarbagePredicate& are_garbage = nullptr);

}  // namespace sparsefs::store
