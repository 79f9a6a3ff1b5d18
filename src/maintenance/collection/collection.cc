#include "maintenance/collection/collection.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "etcd/compaction_hold.h"
#include "maintenance/backup/metadata_image.h"
#include "maintenance/log/log_comparison.h"
#include "maintenance/log/metadata_log.h"
#include "metadata/namespace/inode_paths.h"
#include "metadata/records.h"
#include "metadata/session/abandoned_keys.h"
#include "metadata/session/etcd_session.h"
#include "metadata/session/restore_grace.h"

namespace sparsefs::maintenance {
namespace {

constexpr int kMaxAttemptCount = 5;
constexpr Duration kPendingImageTimeout = std::chrono::seconds(10);
constexpr Duration kPendingImagePollInterval{100};

double measure_seconds_since(SteadyClock::time_point start) {
  return std::chrono::duration<double>(SteadyClock::now() - start).count();
}

void record_metrics(const CollectionReport& report) {
  get_counter("collection_deleted_bytes", "Stored bytes that collection deleted").Increment(report.sweep.deleted_bytes);
  get_counter("collection_deleted_objects", "Fragments or bucket objects that collection deleted")
      .Increment(report.sweep.deleted_object_count);
  get_gauge("collection_live_bytes", "Bytes of the chunks that the last mark reached, before redundancy")
      .Set(report.marked_bytes);
  get_gauge("collection_backup_bytes", "The part of collection_live_bytes that only backups retain")
      .Set(report.backup_bytes);
  get_gauge("collection_live_chunks", "Chunks that the last mark reached").Set(report.marked_chunk_count);
  get_gauge("collection_skipped_nodes", "Store nodes that had not finished the last sweep at its end")
      .Set(report.sweep.skipped_nodes.size());
  get_latency_histogram("collection_mark_seconds", "Time of a mark").Observe(report.mark_seconds);
  get_latency_histogram("collection_sweep_seconds", "Time of a sweep").Observe(report.sweep_seconds);
}

std::vector<MarkedFile> list_marked_files(const metadata::RootSnapshot& snapshot, std::vector<FileUsage> usages) {
  std::ranges::sort(usages, {}, &FileUsage::inode_id);
  std::vector<MarkedFile> files;
  for (const metadata::CollectionRoot& root : snapshot.roots) {
    if (root.kind != metadata::CollectionRoot::Kind::kHead) continue;
    const auto usage = std::ranges::lower_bound(usages, root.inode_id, {}, &FileUsage::inode_id);
    if (usage != usages.end() && usage->inode_id == root.inode_id) {
      files.push_back({root.inode_id, root.head.revision, usage->stored_bytes});
    }
  }
  return files;
}

// A restore often replaces a damaged state, whose preserved backup is then unreadable but must not stop collection.
// Every chunk of a backup has an upload ID below the backup's sequence.
void retain_preserved_backups_without_mark(metadata::RootSnapshot& snapshot) {
  for (const metadata::ImageRoot& root : snapshot.image_roots) {
    if (root.was_automatic) snapshot.min_upload_id = std::max(snapshot.min_upload_id, root.sequence);
  }
  std::erase_if(snapshot.image_roots, [](const metadata::ImageRoot& root) { return root.was_automatic; });
}

// Names the event that ends `snapshot.min_upload_id`.
std::string_view describe_sweep_limit(const metadata::RootSnapshot& snapshot, bool skips_preserved_backups) {
  if (skips_preserved_backups) return "an unreadable preserved backup is deleted; see `sparsefs metadata backups`";
  if (snapshot.has_pending_import) return "the chunk store has reported its backups after a metadata restore";
  if (snapshot.has_pending_image_root) return "a backup or snapshot is finished, or maintenance has cancelled it";
  return "a host that stopped just after an open is fenced";
}

// The steps of one call of collect_garbage() that follow the trimming.
class Collection {
 public:
  Collection(etcd::KeyValueStore& etcd, store::StoreBackend& store, const CollectionOptions& options,
             const ContextFactory& contexts)
      : etcd_(etcd), store_(store), options_(options), contexts_(contexts) {}

  Result<CollectionReport> mark_and_sweep() {
    for (int attempt = 1;; ++attempt) {
      TRY(metadata::end_restore_grace(etcd_, contexts_.make_context()));
      metadata::RootSnapshot snapshot = TRY(read_snapshot());
      const Status protection = check_log(snapshot);
      if (has_error_code(protection, ErrorCode::kStale) && attempt < kMaxAttemptCount) continue;
      TRY(protection);
      const auto mark_start = SteadyClock::now();
      std::expected<MarkedKeys, MarkFailure> marked = mark_snapshot(snapshot, attempt >= kMaxAttemptCount);
      if (!marked) {
        const MarkFailure& failure = marked.error();
        if (contexts_.get_stop_token().stop_requested()) return std::unexpected(failure.error);
        // A collector with a later snapshot may have deleted, wholly or in part, a node that only this one reaches.
        if (!is_loss(failure.error)) return describe_mark_failure(failure, "nothing was deleted");
        if (attempt > 1 && failure.retainer == Retainer::kAutomaticImage) try_release_automatic_backup();
        if (attempt > 1 && failure.retainer == Retainer::kImage) skips_preserved_backups_ = true;
        continue;
      }
      const auto other_bytes = static_cast<double>(marked->byte_count - marked->automatic_image_bytes);
      if (marked->automatic_image_bytes > options_.max_automatic_backup_ratio * other_bytes &&
          try_release_automatic_backup()) {
        continue;
      }
      const double mark_seconds = measure_seconds_since(mark_start);
      if (const std::optional<MarkFailure> loss = marked->loss; loss && marked->min_upload_id != 0) {
        const std::string effect = std::format("nothing was deleted from before sequence {}", marked->min_upload_id);
        TRY(sweep_snapshot(snapshot, *std::move(marked)));
        return describe_mark_failure(*loss, effect);
      }
      CollectionReport report = TRY(sweep_snapshot(snapshot, *std::move(marked)));
      report.mark_seconds = mark_seconds;
      return report;
    }
  }

 private:
  // A host resolves a pin with its next heartbeat. Until then the pin needs an old revision, which a nearly full etcd
  // drops at once, so in a busy cluster every snapshot would keep all garbage.
  Result<metadata::RootSnapshot> read_snapshot_with_all_pins() {
    const auto read_roots = [&] {
      return metadata::read_root_snapshot(etcd_, contexts_.make_context(),
                                          std::bind_front(&Collection::confirm_snapshot, this));
    };
    if (auto snapshot = read_roots(); !snapshot || !snapshot->has_unresolved_pin) return snapshot;
    const etcd::CompactionHold hold(etcd_);
    sleep_unless_stopped(std::min(metadata::HostInfo().heartbeat_interval * 3 / 2, contexts_.get_timeout()),
                         contexts_.get_stop_token());
    return read_roots();
  }

  // A pending image root retains all older chunks, and is usually finished within moments.
  Result<metadata::RootSnapshot> read_snapshot() {
    const CallContext wait_context = contexts_.make_context().with_timeout(kPendingImageTimeout);
    for (;;) {
      metadata::RootSnapshot snapshot = TRY(read_snapshot_with_all_pins());
      for (const metadata::ImageRoot& root : snapshot.abandoned_image_roots) {
        TRY(metadata::delete_image_root(etcd_, root, contexts_.make_context()));
      }
      if (!snapshot.has_pending_image_root || wait_context.is_expired()) return snapshot;
      const auto is_pending = [](const metadata::ImageRoot& root) { return !root.image; };
      while (
          !wait_context.is_expired() && sleep_unless_stopped(kPendingImagePollInterval, contexts_.get_stop_token()) &&
          std::ranges::any_of(TRY(metadata::list_image_roots(etcd_, "", contexts_.make_context())).roots, is_pending)) {
      }
    }
  }

  // The scan may take so long that a checkpoint replaces the snapshot's record, and the log up to it.
  void confirm_snapshot(const metadata::RootSnapshot& snapshot) {
    if (options_.log == nullptr || snapshot.record_id.empty()) return;
    log_confirmation_ = {
        options_.log->confirm_record({{snapshot.sequence, snapshot.record_id}}, contexts_.make_context())};
    if (!log_confirmation_.status) return;
    const auto read_state = [&](LogWriter* writer) { return writer->reload_state(contexts_.make_context()); };
    log_confirmation_.state =
        options_.log->open_writer(contexts_.make_context()).and_then(read_state).value_or(LogState());
  }

  Status check_log(metadata::RootSnapshot& snapshot) {
    if (options_.log == nullptr) {
      if (snapshot.record_id.empty()) return {};
      return make_error(ErrorCode::kInvalidArgument, "a collection of format version 5 needs the metadata log");
    }
    if (snapshot.record_id.empty()) return options_.log->check_no_log(contexts_.make_context());
    LogWriter& writer = *TRY(options_.log->open_writer(contexts_.make_context()));
    return protect_log(writer, log_confirmation_, snapshot, contexts_);
  }

  // Adds the revisions of the images to `snapshot.roots`.
  std::expected<MarkedKeys, MarkFailure> mark_snapshot(metadata::RootSnapshot& snapshot, bool skips_lost_trees) {
    if (skips_preserved_backups_) retain_preserved_backups_without_mark(snapshot);
    format::ChunkSet root_nodes;
    for (const metadata::CollectionRoot& root : snapshot.roots) {
      if (root.head.revision.root) root_nodes.insert(*root.head.revision.root);
    }
    // A revision counts for an automatic image only if no other root has it.
    std::ranges::stable_sort(snapshot.image_roots, {}, &metadata::ImageRoot::is_automatic);
    std::optional<MarkFailure> image_loss;
    format::UploadId min_upload_id = 0;
    for (const metadata::ImageRoot& image : snapshot.image_roots) {
      const Status status = append_image_revisions(store_, image, root_nodes, snapshot.roots, contexts_);
      if (status) continue;
      const Error error{status.error().code, std::format("{} {}: {}", image.origin ? "snapshot" : "backup",
                                                         image.sequence, status.error().message)};
      image_loss = MarkFailure{0, error, image.is_automatic ? Retainer::kAutomaticImage : Retainer::kImage};
      if (!skips_lost_trees || !is_loss(error)) return std::unexpected(*image_loss);
      min_upload_id = std::max(min_upload_id, image.sequence);
    }
    const auto report_progress = [&](uint64_t byte_count) {
      if (options_.progress) options_.progress(byte_count, false);
    };
    MarkedKeys marked = TRY(Marker(make_store_loader(store_, contexts_.get_timeout()), contexts_.make_pass_context())
                                .mark_keys(snapshot.roots, report_progress, skips_lost_trees));
    if (image_loss && (!marked.loss || marked.loss->retainer != Retainer::kFilesystem)) marked.loss = image_loss;
    marked.min_upload_id = std::max(marked.min_upload_id, min_upload_id);
    return marked;
  }

  bool try_release_automatic_backup() {
    if (!options_.release_automatic_backup || std::exchange(has_tried_release_, true)) return false;
    const Status status = options_.release_automatic_backup();
    if (!status) spdlog::warn("the automatic backup stays, with the data that it retains: {}", status.error().message);
    return status.has_value();
  }

  std::unexpected<Error> describe_mark_failure(const MarkFailure& failure, std::string_view effect) {
    if (failure.retainer != Retainer::kFilesystem) {
      return make_error(
          failure.error.code,
          "{}, because a snapshot or a backup is unreadable: {}. If the store is down in part, bring "
          "it back. If the data is lost, delete the snapshots that `sparsefs fsck` lists, and the backups that "
          "reference it with `sparsefs metadata "
          "delete-backup`, oldest first",
          effect, failure.error.message);
    }
    const metadata::InodeId id = failure.inode_id;
    std::string file = std::format("inode {}", id);
    if (const auto paths = metadata::find_inode_paths(etcd_, {id}, contexts_.make_context())) {
      file += paths->contains(id) ? std::format(" ({})", metadata::quote_name(paths->at(id)))
                                  : " (removed, but open on a host)";
    }
    return make_error(failure.error.code,
                      "{}, because an extent tree of {} is unreadable: {}. If the store is down in "
                      "part, bring it back. If the tree is lost, make a `sparsefs clone` of a revision that `sparsefs "
                      "fsck` does not list, close the file on every host, and remove it",
                      effect, file, failure.error.message);
  }

  Result<CollectionReport> sweep_snapshot(const metadata::RootSnapshot& snapshot, MarkedKeys marked) {
    if (options_.progress) options_.progress(marked.byte_count, true);
    if (snapshot.min_upload_id != 0) {
      spdlog::warn("garbage from before sequence {} stays until {}", snapshot.min_upload_id,
                   describe_sweep_limit(snapshot, skips_preserved_backups_));
    }
    CollectionReport report;
    report.has_pending_backup = snapshot.has_pending_image_root;
    report.root_count = snapshot.roots.size();
    report.marked_chunk_count = marked.keys.size();
    report.marked_bytes = marked.byte_count;
    report.backup_bytes = marked.image_bytes;
    report.files = list_marked_files(snapshot, std::move(marked.files));
    for (const metadata::ImageRoot& image : snapshot.image_roots) report.image_key_count += image.key_count;
    const store::SweepRequest request{
        .max_upload_id = snapshot.sequence,
        .pinned_upload_ids = {snapshot.pinned_upload_ids.begin(), snapshot.pinned_upload_ids.end()},
        .marked_keys = std::move(marked.keys),
        .min_upload_id = std::max(snapshot.min_upload_id, marked.min_upload_id),
        .continues_in_background = options_.continues_sweep_in_background,
        .precedes_log = options_.log != nullptr && snapshot.record_id.empty(),
        .etcd_timeout = contexts_.get_timeout()};
    // A restore brings back roots that the snapshot lacks.
    TRY(etcd_.check_sequence(snapshot.sequence, contexts_.make_context()));
    const auto start = SteadyClock::now();
    report.sweep = TRY(store_.sweep(request, contexts_.make_pass_context()));
    report.sweep_seconds = measure_seconds_since(start);
    return report;
  }

  etcd::KeyValueStore& etcd_;
  store::StoreBackend& store_;
  const CollectionOptions& options_;
  const ContextFactory& contexts_;
  SnapshotConfirmation log_confirmation_;  // Of the last snapshot.
  bool has_tried_release_ = false;
  bool skips_preserved_backups_ = false;
};

}  // namespace

Result<CollectionReport> collect_garbage(etcd::KeyValueStore& etcd, store::StoreBackend& store,
                                         const CollectionOptions& options, const ContextFactory& contexts) {
  metadata::TrimReport trimmed;
  if (options.retention) trimmed = TRY(metadata::trim_history(etcd, *options.retention, contexts.make_context()));
  TRY(metadata::prune_abandoned_keys(etcd, contexts.make_context()));
  CollectionReport report = TRY(Collection(etcd, store, options, contexts).mark_and_sweep());
  report.trimmed = std::move(trimmed);
  record_metrics(report);
  return report;
}

}  // namespace sparsefs::maintenance
