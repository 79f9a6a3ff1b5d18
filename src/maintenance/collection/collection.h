#pragma once

#include "maintenance/collection/mark.h"
#include "metadata/history/history_trimmer.h"

namespace sparsefs::maintenance {

// A file as the snapshot of a collection saw it.
struct MarkedFile {
  metadata::InodeId inode_id = 0;
  format::Revision head;
  uint64_t stored_bytes = 0;  // With its history and its pins, before redundancy.

  bool operator==(const MarkedFile&) const = default;
};

struct CollectionReport {
  metadata::TrimReport trimmed;
  uint64_t root_count = 0;
  uint64_t image_key_count = 0;
  uint64_t marked_chunk_count = 0;
  uint64_t marked_bytes = 0;  // Before redundancy. A chunk counts once for each file that references it.
  uint64_t backup_bytes = 0;  // The part of `marked_bytes` that only backups retain.
  double mark_seconds = 0;
  double sweep_seconds = 0;
  store::SweepResult sweep;
  bool has_pending_backup = false;  // Then the garbage from before that backup was kept.
  std::vector<MarkedFile> files;    // Those that have data.
};

class MetadataLog;

struct CollectionOptions {
  MetadataLog* log = nullptr;                          // Required if etcd writes log records.
  std::optional<metadata::RetentionPolicy> retention;  // If absent, no history is trimmed.
  // Replaces or deletes the automatic backup. It is called at most once, before the sweep, if that backup is damaged or
  // if it alone retains more than `max_automatic_backup_ratio` times the bytes that the other roots do.
  std::function<Status()> release_automatic_backup;
  double max_automatic_backup_ratio = 0;
  // Called from one thread at a time, after each file and before the sweep.
  std::function<void(uint64_t marked_bytes, bool is_sweeping)> progress;
  bool continues_sweep_in_background = false;  // See store::SweepRequest.
};

// One full collection: trims each history, takes a snapshot of the roots, marks and sweeps. If a tree is lost, it
// deletes only the garbage that was uploaded after that tree, and fails. After any other error of the mark it deletes
// nothing.
Result<CollectionReport> collect_garbage(etcd::KeyValueStore& etcd, store::StoreBackend& store,
                                         const CollectionOptions& options, const ContextFactory& contexts);

}  // namespace sparsefs::maintenance
