#pragma once

#include "maintenance/audit/chunk_audit.h"
#include "store/cluster/redundancy_scan.h"

namespace sparsefs::maintenance {

// Up to this size an audit is cheap, so none is skipped.
inline constexpr uint64_t kSmallStoreFragmentCount = 10'000;

struct ChunkLookups {
  LostChunkFinder find_absent_chunks;      // For every retained chunk.
  LostChunkFinder find_unreadable_chunks;  // For the retained chunks that the scan found incomplete.
};

// Returns an empty string if every retained chunk exists with its full redundancy, and otherwise a sentence that says
// what is missing. `redundancy scan` cannot see a chunk that has no fragment, which is what `find_absent_chunks` looks
// for. That audit reads all trees, so its success is recorded in etcd, and holds until a chunk can have vanished again
// (audit_record.h, which also explains `etcd_token`).
Result<std::string> explain_redundancy_scan(const store::RedundancyScanReport& scan, uint64_t etcd_token,
                                            etcd::KeyValueStore& etcd, store::ChunkStore& store,
                                            const ChunkLookups& lookups, const ContextFactory& contexts);

}  // namespace sparsefs::maintenance
