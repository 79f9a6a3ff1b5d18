#pragma once

#include "maintenance/collection/mark.h"

namespace sparsefs::maintenance {

// Recognizes the chunks that a sweep may have begun to delete. A node's tombstones do that faster, but a restart loses
// them. For one thread.
class GarbageClassifier {
 public:
  GarbageClassifier(etcd::KeyValueStore& etcd, store::ChunkStore& store, ContextFactory contexts,
                    std::set<format::UploadId> log_upload_ids = {})
      : etcd_(etcd), store_(store), contexts_(std::move(contexts)), log_upload_ids_(std::move(log_upload_ids)) {}

  // Returns false if any of `chunks` is retained, or if that is unknown. Its mark ends at the first retained one. A
  // complete mark serves the later calls too.
  bool are_garbage(std::span<const format::ChunkRef> chunks);

 private:
  Result<bool> classify_chunks(std::span<const format::ChunkRef> chunks);

  etcd::KeyValueStore& etcd_;
  store::ChunkStore& store_;
  const ContextFactory contexts_;
  const std::set<format::UploadId> log_upload_ids_;  // Those of the metadata log.
  metadata::RootSnapshot snapshot_;
  bool is_marked_ = false;
  std::vector<size_t> marked_fingerprints_;  // Sorted. A collision only makes garbage count as retained.
};

}  // namespace sparsefs::maintenance
