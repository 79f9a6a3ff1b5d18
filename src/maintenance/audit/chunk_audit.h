#pragma once

#include "maintenance/collection/mark.h"

namespace sparsefs::maintenance {

// Returns, sorted, those of its argument's chunks that the store has lost. Called from several threads at once.
using LostChunkFinder = std::function<Result<std::vector<format::ChunkRef>>(std::vector<format::ChunkRef>)>;

struct AuditReport {
  std::string loss;  // Describes one lost chunk of a retained revision. If it is empty, the other fields are valid.
  etcd::Sequence sequence = 0;  // Identifies the snapshot whose retained revisions have all their chunks.
  // A later commit may refer to chunks that no retained revision has now: to those of a base pin or an upload pin.
  bool are_base_pins_whole = false;
  format::UploadId min_pinned_upload_id = UINT64_MAX;
};

// Reads the trees of all retained revisions, those of snapshots included, and looks up each of their chunks. A chunk
// that collection deletes meanwhile is no loss. `batch_size` chunks are looked up together, which bounds the memory.
Result<AuditReport> audit_retained_chunks(etcd::KeyValueStore& etcd, store::ChunkStore& store,
                                          const LostChunkFinder& find_lost_chunks, const ContextFactory& contexts,
                                          size_t batch_size = 1'000'000);

}  // namespace sparsefs::maintenance
