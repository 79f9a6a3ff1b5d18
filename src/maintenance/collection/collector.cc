#include "maintenance/collection/collector.h"

#include <spdlog/spdlog.h>

#include "metadata/session/restore_grace.h"
#include "metadata/space_request.h"

namespace sparsefs::maintenance {
namespace {

constexpr double kMinAvoidedMarkSeconds = 1;
constexpr Duration kRestoreGracePeriod = std::chrono::seconds(15);  // Three heartbeats.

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
  // Drafts stay, since one may be the only copy of a save.
  const auto report = read_retention().and_then([&](const auto& retention) { return run_collection(retention, 0); });
  TRY(metadata::finish_space_request(services_.etcd, *request, contexts_.make_context()));
  return report.transform([](const CollectionReport&) { return true; });
}

Result<bool> Collector::is_in_restore_grace() {
  const auto grace = TRY(metadata::find_restore_grace(services_.etcd, contexts_.make_context()));
  if (!grace) return false;
  const MutexLock lock(mutex_);
  if (std::exchange(grace_sequence_offset_, grace->sequence_offset) != grace->sequence_offset) {
    grace_end_ = services_.clock.now() + kRestoreGracePeriod;
  }
  return services_.clock.now() < grace_end_;
}

Result<bool> Collector::collect_if_due() {
  bool exceeds_garbage_limit = false;
  {
    const MutexLock lock(mutex_);
    if (!pacer_.is_collection_due()) return false;
    exceeds_garbage_limit = pacer_.exceeds_garbage_limit();
  }
  if (TRY(is_in_restore_grace())) return false;
  // The collection would probably release the backup anyway, and then mark a second time. It also repeats a failure.
  if (exceeds_garbage_limit && last_mark_seconds_ > kMinAvoidedMarkSeconds) {
    std::ignore = services_.backups.release_automatic_backup(services_.session);
  }
  if (!TRY(run_collection(TRY(read_retention()), CollectionPacer::kMaxGarbageRatio)).has_pending_backup) return true;
  return make_error(ErrorCode::kUnavailable, "an unfinished backup retains all older garbage");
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
