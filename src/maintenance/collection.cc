#include "maintenance/collection.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "metadata/records.h"

namespace sparsefs::maintenance {
namespace {

constexpr int kMaxAttemptCount = 5;

double measure_seconds_since(SteadyClock::time_point start) {
  return std::chrono::duration<double>(SteadyClock::now() - start).count();
}

void record_metrics(const CollectionReport& report) {
  get_counter("collection_deleted_bytes", "Stored bytes that collection deleted").Increment(report.sweep.deleted_bytes);
  get_counter("collection_deleted_objects", "Fragments or bucket objects that collection deleted")
      .Increment(report.sweep.deleted_object_count);
  get_gauge("collection_live_bytes", "Bytes of the chunks that the last mark reached, before redundancy")
      .Set(report.marked_bytes);
  get_gauge("collection_live_chunks", "Chunks that the last mark reached").Set(report.marked_chunk_count);
  get_gauge("collection_skipped_nodes", "Store nodes that the last sweep could not reach")
      .Set(report.sweep.skipped_nodes.size());
  get_latency_histogram("collection_mark_seconds", "Time of a mark").Observe(report.mark_seconds);
  get_latency_histogram("collection_sweep_seconds", "Time of a sweep").Observe(report.sweep_seconds);
}

std::unexpected<Error> describe_mark_failure(etcd::KeyValueStore& etcd, const MarkFailure& failure,
                                             const CallContext& context) {
  const metadata::InodeId id = failure.inode_id;
  std::string file = std::format("inode {}", id);
  if (const auto paths = metadata::find_inode_paths(etcd, {id}, context)) {
    file += paths->contains(id) ? std::format(" ({})", metadata::quote_name(paths->at(id)))
                                : " (removed, but open on a host)";
  }
  return make_error(failure.error.code,
                    "nothing was deleted, because an extent tree of {} is unreadable: {}. If the store is down in "
                    "part, bring it back. If the tree is lost, make a `sparsefs clone` of a revision that `sparsefs "
                    "fsck` does not list, close the file on every host, and remove it",
                    file, failure.error.message);
}

Result<CollectionReport> sweep_snapshot(etcd::KeyValueStore& etcd, store::StoreMaintenance& store,
                                        const metadata::RootSnapshot& snapshot, MarkedKeys marked,
                                        const MaintenanceContexts& contexts) {
  if (snapshot.min_upload_id != 0) {
    spdlog::warn("garbage from before sequence {} stays until a host that stopped just after an open is fenced",
                 snapshot.min_upload_id);
  }
  CollectionReport report{
      .root_count = snapshot.roots.size(), .marked_chunk_count = marked.keys.size(), .marked_bytes = marked.byte_count};
  const store::SweepRequest request{
      .max_upload_id = snapshot.sequence,
      .pinned_upload_ids = {snapshot.pinned_upload_ids.begin(), snapshot.pinned_upload_ids.end()},
      .marked_keys = std::move(marked.keys),
      .min_upload_id = snapshot.min_upload_id};
  // A restore brings back roots that the snapshot lacks.
  TRY(etcd.check_sequence(snapshot.sequence, contexts.make_request_context()));
  const auto start = SteadyClock::now();
  report.sweep = TRY(store.sweep(request, contexts.make_pass_context()));
  report.sweep_seconds = measure_seconds_since(start);
  return report;
}

}  // namespace

Result<CollectionReport> collect_garbage(etcd::KeyValueStore& etcd, store::StoreBackend& store,
                                         const std::optional<metadata::RetentionPolicy>& retention,
                                         const MaintenanceContexts& contexts, const CollectionProgress& progress) {
  metadata::TrimReport trimmed;
  if (retention) trimmed = TRY(metadata::trim_history(etcd, *retention, contexts.make_request_context()));
  TRY(metadata::prune_abandoned_keys(etcd, contexts.make_request_context()));
  for (int attempt = 1;; ++attempt) {
    const metadata::RootSnapshot snapshot = TRY(metadata::read_root_snapshot(etcd, contexts.make_request_context()));
    const auto mark_start = SteadyClock::now();
    auto marked = Marker(make_store_loader(store, contexts.io_timeout), contexts.make_pass_context())
                      .mark_keys(snapshot.roots, [&](uint64_t byte_count) {
                        if (progress) progress(byte_count, false);
                      });
    if (!marked) {
      const Error& error = marked.error().error;
      if (contexts.stop_token.stop_requested()) return std::unexpected(error);
      // A collector with a later snapshot may have deleted, wholly or in part, a node that only this snapshot reaches.
      const bool is_node_missing = error.code == ErrorCode::kNotFound || error.code == ErrorCode::kCorrupt;
      if (is_node_missing && attempt < kMaxAttemptCount) continue;
      return describe_mark_failure(etcd, marked.error(), contexts.make_request_context());
    }
    const double mark_seconds = measure_seconds_since(mark_start);
    if (progress) progress(marked->byte_count, true);
    CollectionReport report = TRY(sweep_snapshot(etcd, store, snapshot, *std::move(marked), contexts));
    report.trimmed = std::move(trimmed);
    report.mark_seconds = mark_seconds;
    record_metrics(report);
    return report;
  }
}

}  // namespace sparsefs::maintenance
