#include "maintenance/maintenance.h"

#include <spdlog/spdlog.h>

#include <mutex>
#include <thread>

#include "base/metrics.h"
#include "maintenance/collection.h"
#include "maintenance/compactor.h"
#include "maintenance/fencing.h"
#include "metadata/etcd_session.h"
#include "metadata/format_version.h"

namespace sparsefs::maintenance {
namespace {

constexpr Duration kHeartbeatPollInterval = std::chrono::seconds(1);

// Repeats `run_pass` on a new thread, with a pause of `interval` after each pass.
std::jthread start_periodic_task(const std::string& name, Duration interval, const std::stop_token& stop_token,
                                 std::function<Status()> run_pass) {
  const prometheus::Labels labels{{"task", name}};
  auto& success_count = get_counter("maintenance_passes", "Maintenance passes that succeeded", labels);
  auto& failure_count = get_counter("maintenance_failures", "Maintenance passes that failed", labels);
  auto& success_time =
      get_gauge("maintenance_last_success_timestamp_seconds", "Unix time of the last successful pass", labels);
  return std::jthread([=, &success_count, &failure_count, &success_time, run_pass = std::move(run_pass)] {
    do {
      if (const Status status = run_pass(); status) {
        success_count.Increment();
        success_time.SetToCurrentTime();
      } else if (!stop_token.stop_requested()) {
        failure_count.Increment();
        spdlog::warn("{} failed and will be repeated: {}", name, status.error().message);
      }
    } while (sleep_unless_stopped(interval, stop_token));
  });
}

// The first mount creates the filesystem, and a new cluster usually starts maintenance before that.
void wait_for_filesystem(etcd::KeyValueStore& etcd, Duration interval, const MaintenanceContexts& contexts) {
  const auto is_missing = [&] {
    return has_error_code(metadata::read_root_snapshot(etcd, contexts.make_request_context()), ErrorCode::kNotFound);
  };
  if (!is_missing()) return;
  spdlog::info("waiting for the first mount to create the filesystem");
  while (sleep_unless_stopped(interval, contexts.stop_token) && is_missing()) {
  }
}

Status run_collection_pass(etcd::KeyValueStore& etcd, store::StoreBackend& store,
                           std::optional<uint64_t> configured_keep_revisions, const MaintenanceContexts& contexts) {
  const uint64_t keep_revisions =
      TRY(metadata::adopt_configured_retention(etcd, configured_keep_revisions, contexts.make_request_context()))
          .keep_revisions;
  if (keep_revisions != configured_keep_revisions.value_or(keep_revisions)) {
    static std::once_flag warning_flag;
    std::call_once(warning_flag, [&] {
      spdlog::warn(
          "maintenance.keep_revisions = {} is ignored: the cluster keeps {}; `sparsefs retention` changes that",
          *configured_keep_revisions, keep_revisions);
    });
  }
  const CollectionReport report =
      TRY(collect_garbage(etcd, store, metadata::RetentionPolicy{keep_revisions}, contexts));
  if (report.sweep.deleted_bytes > 0) {
    spdlog::info("collection marked {} chunks in {:.2f} s and deleted {} bytes in {:.2f} s", report.marked_chunk_count,
                 report.mark_seconds, report.sweep.deleted_bytes, report.sweep_seconds);
  }
  return {};
}

Status run_repair_pass(store::StoreMaintenance& store, const store::RepairOptions& options,
                       const MaintenanceContexts& contexts) {
  const store::RepairResult result = TRY(store.repair(options, contexts.make_pass_context()));
  get_counter("repair_rebuilt_fragments", "Missing or damaged fragments that repair rebuilt")
      .Increment(result.rebuilt_fragment_count);
  get_counter("repair_moved_fragments", "Misplaced fragments that repair moved").Increment(result.moved_fragment_count);
  get_counter("repair_written_bytes", "Bytes of rebuilt and moved fragments").Increment(result.written_bytes);
  get_gauge("repair_degraded_chunks", "Readable chunks short of full redundancy after the last pass")
      .Set(result.degraded_chunk_count);
  get_gauge("repair_incomplete_chunks", "Chunks with too few fragments to rebuild in the last pass")
      .Set(result.incomplete_chunk_count);
  if (result.written_bytes > 0) {
    spdlog::info("repair rebuilt {} fragments and moved {}; {} chunks are still degraded",
                 result.rebuilt_fragment_count, result.moved_fragment_count, result.degraded_chunk_count);
  }
  return {};
}

}  // namespace

Status run_maintenance(const MaintenanceOptions& options, store::StoreBackend& store, net::HttpClient&,
                       etcd::KeyValueStore& etcd, const std::function<void()>& on_ready,
                       const std::stop_token& stop_token) {
  const MaintenanceContexts contexts{options.io_timeout, stop_token};
  const auto session = TRY(metadata::start_session(etcd, {.name = "maintenance", .role = Role::kMaintenance},
                                                   contexts.make_request_context()));
  on_ready();
  wait_for_filesystem(etcd, options.interval, contexts);
  HeartbeatMonitor monitor(options.fence_timeout);
  Compactor compactor(etcd, *session, store, contexts);

  std::vector<std::jthread> tasks;
  const auto start_task = [&](const std::string& name, Duration interval, std::function<Status()> run_pass) {
    tasks.push_back(start_periodic_task(name, interval, stop_token, std::move(run_pass)));
  };
  start_task("fencing", kHeartbeatPollInterval,
             [&] { return fence_expired_hosts(etcd, monitor, contexts.make_request_context()); });
  start_task("format_version", options.interval, [&] {
    return metadata::raise_format_version(etcd, contexts.make_request_context()).transform([](const auto&) {});
  });
  start_task("collection", options.collection_interval,
             [&] { return run_collection_pass(etcd, store, options.keep_revisions, contexts); });
  start_task("repair", options.interval, [&] { return run_repair_pass(store, options.repair, contexts); });
  if (options.compaction)
    start_task("compaction", options.interval, [&] { return compactor.schedule_changed_files(); });
  for (std::jthread& task : tasks) task.join();
  return {};
}

}  // namespace sparsefs::maintenance
