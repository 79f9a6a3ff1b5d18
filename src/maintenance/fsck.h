#pragma once

#include "maintenance/mark.h"

namespace sparsefs::maintenance {

struct DamagedRevision {
  metadata::CollectionRoot root;
  bool is_readable = false;  // If so, it only lacks redundancy.
  std::string problem;       // The worst one.
};

struct FsckReport {
  uint64_t file_count = 0;
  uint64_t revision_count = 0;
  uint64_t chunk_count = 0;
  uint64_t chunk_bytes = 0;  // Before redundancy.
  std::vector<DamagedRevision> damaged_revisions;
  std::map<metadata::InodeId, std::string> paths;  // Of the damaged files.
};

// Receives the verified and the total byte count, from one thread at a time.
using FsckProgress = std::function<void(uint64_t verified_bytes, uint64_t total_bytes)>;

// Verifies the trees of `roots`, and every fragment of every chunk that they reference. Leaves `paths` empty.
Result<FsckReport> check_roots(std::span<const metadata::CollectionRoot> roots, store::StoreBackend& store,
                               const MaintenanceContexts& contexts, const FsckProgress& progress);

// Checks every head and history entry. Safe under load: a revision that was dropped meanwhile is not reported.
Result<FsckReport> check_filesystem(etcd::KeyValueStore& etcd, store::StoreBackend& store,
                                    const MaintenanceContexts& contexts, const FsckProgress& progress);

}  // namespace sparsefs::maintenance
