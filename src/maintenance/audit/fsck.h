#pragma once

#include "maintenance/collection/mark.h"

namespace sparsefs::maintenance {

struct DamagedRevision {
  metadata::CollectionRoot root;
  bool is_readable = false;   // If so, it only lacks redundancy.
  std::string problem;        // The worst one.
  std::string snapshot_path;  // Set for the image of a snapshot or backup, and for a revision in it.
};

struct FsckReport {
  uint64_t file_count = 0;
  uint64_t revision_count = 0;
  uint64_t chunk_count = 0;
  uint64_t chunk_bytes = 0;  // Before redundancy.
  std::vector<DamagedRevision> damaged_revisions;
  std::map<metadata::InodeId, std::string> paths;  // The paths of the damaged files.
};

// Receives the verified and the total byte count, from one thread at a time.
using FsckProgress = std::function<void(uint64_t verified_bytes, uint64_t total_bytes)>;

using RootLister = std::function<Result<std::vector<metadata::CollectionRoot>>()>;

// Returns every head and history entry.
Result<std::vector<metadata::CollectionRoot>> list_retained_roots(etcd::KeyValueStore& etcd,
                                                                  const ContextFactory& contexts);

// Verifies the trees of the listed roots, and every fragment of every chunk that they reference, unless a later list no
// longer references that chunk. The store gets `segment_size` chunks at a time. Leaves `paths` empty.
Result<FsckReport> check_roots(const RootLister& list_roots, store::StoreBackend& store, const ContextFactory& contexts,
                               const FsckProgress& progress, size_t segment_size = 100'000);

}  // namespace sparsefs::maintenance
