#pragma once

#include "maintenance/mark.h"
#include "metadata/history_trimmer.h"

namespace sparsefs::maintenance {

struct CollectionReport {
  metadata::TrimReport trimmed;
  uint64_t root_count = 0;
  uint64_t marked_chunk_count = 0;
  uint64_t marked_bytes = 0;  // Before redundancy. A chunk counts once for each file that references it.
  double mark_seconds = 0;
  double sweep_seconds = 0;
  store::SweepResult sweep;
};

// Called from one thread at a time, after each file and before the sweep.
using CollectionProgress = std::function<void(uint64_t marked_bytes, bool is_sweeping)>;

// One full collection: trims each history by `retention`, if given, takes a snapshot of the roots, marks and
// sweeps. Deletes nothing unless the whole mark succeeded.
Result<CollectionReport> collect_garbage(etcd::KeyValueStore& etcd, store::StoreBackend& store,
                                         const std::optional<metadata::RetentionPolicy>& retention,
                                         const MaintenanceContexts& contexts, const CollectionProgress& progress = {});

}  // namespace sparsefs::maintenance
