#pragma once

#include <atomic>
#include <mutex>

#include "maintenance/backup/backup_manager.h"
#include "maintenance/collection/collection_pacer.h"
#include "maintenance/compaction/compactor.h"
#include "maintenance/maintenance_options.h"

namespace sparsefs::maintenance {

// The maintenance process's reaction to changes: it trims the changed files, hands them to the compactor, and runs a
// full collection when one is due or a host has run out of space. Each of its passes is for one thread.
class Collector {
 public:
  struct Services {
    etcd::KeyValueStore& etcd;
    metadata::Session& session;
    store::StoreBackend& store;
    BackupManager& backups;
    Compactor* compactor;  // Null if compaction is off.
    Clock& clock;
    MetadataLog* log = nullptr;  // See CollectionOptions.
  };

  Collector(Services services, const MaintenanceOptions& options, ContextFactory contexts)
      : services_(services),
        options_(options),
        contexts_(std::move(contexts)),
        changes_(services.etcd),
        pacer_(options.interval, services.clock) {}

  Status process_changes() EXCLUDES(mutex_);
  // Both return whether they collected.
  Result<bool> serve_space_request() EXCLUDES(mutex_);
  Result<bool> collect_if_due() EXCLUDES(mutex_);

 private:
  // Whether the hosts may still be renewing the pins that a restore has deleted.
  Result<bool> is_in_restore_grace() EXCLUDES(mutex_);
  Result<metadata::RetentionPolicy> read_retention();
  // If a pending backup made it keep the older garbage, another collection is due.
  Result<CollectionReport> run_collection(const metadata::RetentionPolicy& retention, double max_automatic_backup_ratio)
      EXCLUDES(mutex_);

  const Services services_;
  const MaintenanceOptions options_;
  const ContextFactory contexts_;
  metadata::ChangeReader changes_;
  std::once_flag retention_warning_flag_;
  std::atomic<double> last_mark_seconds_ = 0;
  Mutex mutex_;
  CollectionPacer pacer_ GUARDED_BY(mutex_);
  etcd::Sequence grace_sequence_offset_ GUARDED_BY(mutex_) = 0;  // Of the restore that `grace_end_` follows.
  Deadline grace_end_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::maintenance
