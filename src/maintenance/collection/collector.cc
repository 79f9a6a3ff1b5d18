#include "maintenance/collection/collector.h"

#include <spdlog/spdlog.h>

#include "metadata/space_request.h"

namespace sparsefs::maintenance {
namespace {

// Drafts are dropped if a collection on request leaves less than this share of the store free.
constexpr double kMinFreeRatio = 1.0 / 8;
constexpr double kMinAvoidedMarkSeconds = 1;

}  // namespace

Result<metadata::RetentionPolicy> Collector::read_retention() {
  const std::optional<uint64_t> configured = options_.keep_revisions;
  const metadata::RetentionPolicy retention =
      TRY(metadata::adopt_configured_retention(services_.etcd, configured, contexts_.make_context()));
  if (configured && *configured != retention.keep_revisions) {
    std::call_once(retention_warning_flag_, [&] {
      spdlog::warn(
          "maintenance.keep_revisions = {} is ignored: the cluster keeps {}; `sparsefs retention` changes that",
          *configured, retention.keep_revisions);
    });
  }
  return retention;
}

Status Collector::process_changes() {
  const metadata::RetentionPolicy retention = TRY(read_retention());
  const std::vector<metadata::FileChange> changes = TRY(changes_.read_changes(contexts_.make_context()));
  for (const metadata::FileChange& change : changes) {
    const MutexLock lock(mutex_);
    pacer_.record_change(change);
  }
  for (const metadata::FileChange& change : changes) {
    if (change.head && change.has_older_entries) {
      TRY(metadata::trim_file_history(services_.etcd, change.inode_id, retention, contexts_.make_context()));
    }
    if (services_.compactor != nullptr) services_.compactor->record_change(change);
  }
  TRY(metadata::delete_removed_histories(services_.etcd, contexts_.make_context()));
  if (const auto usage = services_.store.get_usage(contexts_.make_context())) {
    const MutexLock lock(mutex_);
    pacer_.record_usage(*usage);
  }
  return {};
}

Result<bool> Collector::serve_space_request() {
  const auto request = TRY(metadata::accept_space_request(services_.etcd, contexts_.make_context()));
  if (!request) return false;
  const Status status = reclaim_space();
  TRY(metadata::finish_space_request(services_.etcd, *request, contexts_.make_context()));
  TRY(status);
  return true;
}

Result<bool> Collector::collect_if_due() {
  bool exceeds_garbage_limit = false;
  {
    const MutexLock lock(mutex_);
    if (!pacer_.is_collection_due()) return false;
    exceeds_garbage_limit = pacer_.exceeds_garbage_limit();
  }
  // The collection would probably release the backup anyway, and then mark a second time. It also repeats a failure.
  if (exceeds_garbage_limit && last_mark_seconds_ > kMinAvoidedMarkSeconds) {
    std::ignore = services_.backups.release_automatic_backup(services_.session);
  }
  if (!TRY(run_collection(TRY(read_retention()), CollectionPacer::kMaxGarbageRatio)).has_pending_backup) return true;
  return make_error(ErrorCode::kUnavailable, "an unfinished backup retains all older garbage");
}

Status Collector::reclaim_space() {
  metadata::RetentionPolicy retention = TRY(read_retention());
  // A draft may be the only copy of a save, so it goes only once no garbage is left.
  const CollectionReport report = TRY(run_collection(retention, 0));
  if (report.has_kept_older_garbage || !report.sweep.skipped_nodes.empty() || has_surplus_fragments_) return {};
  const store::StoreUsage usage = TRY(services_.store.get_usage(contexts_.make_context()));
  if (usage.available_bytes >= kMinFreeRatio * usage.capacity_bytes) return {};
  retention.keep_drafts = 0;
  const uint64_t draft_count =
      TRY(metadata::trim_history(services_.etcd, retention, contexts_.make_context())).total.draft_count;
  if (draft_count == 0) return {};
  spdlog::warn("dropped {} drafts, because the store is full", draft_count);
  TRY(run_collection(retention, 0));
  return {};
}

Result<CollectionReport> Collector::run_collection(const metadata::RetentionPolicy& retention,
                                                   double max_automatic_backup_ratio) {
  const CollectionOptions options{
      .log = services_.log,
      .retention = retention,
      .release_automatic_backup = [&] { return services_.backups.release_automatic_backup(services_.session); },
      .max_automatic_backup_ratio = max_automatic_backup_ratio,
      .continues_sweep_in_background = true};
  {
    const MutexLock lock(mutex_);
    pacer_.begin_collection();
  }
  CollectionReport report = TRY(collect_garbage(services_.etcd, services_.store, options, contexts_));
  last_mark_seconds_ = report.mark_seconds;
  if (report.sweep.deleted_bytes > 0) {
    spdlog::info("collection marked {} chunks in {:.2f} s and deleted {} bytes in {:.2f} s", report.marked_chunk_count,
                 report.mark_seconds, report.sweep.deleted_bytes, report.sweep_seconds);
  }
  if (services_.compactor != nullptr) services_.compactor->record_marked_files(report.files);
  if (report.has_pending_backup) return report;
  const auto usage = services_.store.get_usage(contexts_.make_context());
  const MutexLock lock(mutex_);
  pacer_.finish_collection(report, usage ? std::optional(*usage) : std::nullopt);
  return report;
}

}  // namespace sparsefs::maintenance
