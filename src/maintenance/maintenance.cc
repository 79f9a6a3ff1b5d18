#include "maintenance/maintenance.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <thread>

#include "base/metrics.h"
#include "maintenance/collection/collector.h"
#include "maintenance/collection/fencing.h"
#include "maintenance/log/metadata_log.h"
#include "maintenance/repair_task.h"
#include "maintenance/task_health.h"
#include "metadata/edit/edit_collection.h"
#include "metadata/format_version.h"
#include "metadata/locks/lock_reaper.h"
#include "metadata/missing_checksums.h"
#include "metadata/namespace/policy_inheritance.h"
#include "metadata/session/etcd_session.h"

namespace sparsefs::maintenance {
namespace {

// For the requests of hosts.
constexpr Duration kPollInterval = std::chrono::seconds(1);
constexpr Duration kFullEditPassInterval = std::chrono::minutes(10);
constexpr Duration kPassCheckInterval = std::chrono::seconds(10);

// A poll reads every host's registration. Two intervals stay below kMaxObservationGap, so that no time is left
// uncounted if one poll falls between two heartbeats.
Duration get_fencing_interval(Duration fence_timeout) {
  return std::clamp(fence_timeout / 60, kPollInterval, HostFencer::kMaxObservationGap * 2 / 5);
}

// Returns false if no pass was due.
using Pass = std::function<Result<bool>()>;

Pass make_unconditional_pass(std::function<Status()> run_pass) {
  return [run_pass = std::move(run_pass)] { return run_pass().transform([] { return true; }); };
}

// Repeats `run_pass` on a new thread, with a pause of `interval` after each pass.
std::jthread start_periodic_task(const std::string& name, Duration interval, const std::stop_token& stop_token,
                                 TaskHealth& health, Pass run_pass) {
  const prometheus::Labels labels{{"task", name}};
  auto& success_count = get_counter("maintenance_passes", "Maintenance passes that succeeded", labels);
  auto& failure_count = get_counter("maintenance_failures", "Maintenance passes that failed", labels);
  auto& success_time = get_gauge("maintenance_last_success_timestamp_seconds",
                                 "Unix time at which a pass last succeeded, or none was due", labels);
  return std::jthread([=, &health, &success_count, &failure_count, &success_time, run_pass = std::move(run_pass)] {
    do {
      health.record_start();
      if (const Result<bool> has_run = run_pass(); has_run) {
        if (*has_run) success_count.Increment();
        success_time.SetToCurrentTime();
        health.record_success();
      } else if (!stop_token.stop_requested()) {
        failure_count.Increment();
        health.record_failure(has_run.error());
        spdlog::warn("{} failed and will be repeated: {}", name, has_run.error().message);
      }
    } while (sleep_unless_stopped(interval, stop_token));
  });
}

// A rebuild may take hours, and `status` reports the missing fragments themselves, so repair has no timeout.
void monitor_passes(std::map<std::string, TaskHealth>& health_by_task, const std::stop_token& stop_token) {
  while (sleep_unless_stopped(kPassCheckInterval, stop_token)) {
    for (auto& [name, health] : health_by_task) {
      if (name != "repair") health.check_running_pass();
    }
  }
}

// The first mount creates the filesystem, and a new cluster usually starts maintenance before that.
void wait_for_filesystem(etcd::KeyValueStore& etcd, Duration interval, const ContextFactory& contexts) {
  const auto is_missing = [&] {
    return has_error_code(metadata::read_format_version(etcd, contexts.make_context()), ErrorCode::kNotFound);
  };
  if (!is_missing()) return;
  spdlog::info("waiting for the first mount to create the filesystem");
  while (sleep_unless_stopped(interval, contexts.get_stop_token()) && is_missing()) {
  }
}

Status upgrade_format(etcd::KeyValueStore& etcd, MetadataLog& log, const CallContext& context) {
  TRY(log.prepare_store(context));
  TRY(metadata::raise_format_version(etcd, context));
  return metadata::add_missing_checksums(etcd, context);
}

Pass make_edit_pass(etcd::KeyValueStore& etcd, const ContextFactory& contexts) {
  return make_unconditional_pass([&etcd, &contexts, next_full_pass = Deadline()]() mutable -> Status {
    if (SteadyClock::now() < next_full_pass) {
      return metadata::collect_edits(etcd, get_wall_time() - kFullEditPassInterval, contexts.make_context());
    }
    TRY(metadata::collect_edits(etcd, Timestamp::min(), contexts.make_context()));
    next_full_pass = make_deadline(kFullEditPassInterval);
    return {};
  });
}

Pass make_backup_pass(BackupManager& backups, metadata::Session& session, Duration backup_interval) {
  // Neither the state that an earlier process left nor that after a failure is known.
  return [&backups, &session, backup_interval, is_published = false]() mutable -> Result<bool> {
    const bool was_published = std::exchange(is_published, false);
    const bool is_replaced = TRY(backups.replace_automatic_backup_if_due(session, backup_interval, get_wall_time()));
    if (!is_replaced && !was_published) TRY(backups.delete_replaced_backups());
    is_published = true;
    return is_replaced;
  };
}

}  // namespace

Status run_maintenance(const MaintenanceOptions& options, store::StoreBackend& store, BackupCatalog& catalog,
                       etcd::KeyValueStore& etcd, MetadataLog& log, const std::function<void()>& on_ready,
                       const std::stop_token& stop_token) {
  const ContextFactory contexts{options.io_timeout, Priority::kMaintenance, stop_token};
  const auto session = TRY(metadata::start_session(
      etcd, {.name = "maintenance", .role = Role::kMaintenance, .parity_count = store.get_parity_count()},
      contexts.make_context()));
  on_ready();
  const Duration poll_interval = std::min(options.interval, kPollInterval);
  wait_for_filesystem(etcd, poll_interval, contexts);
  HostFencer fencer(etcd, options.fence_timeout);
  metadata::LockReaper lock_reaper(etcd, get_system_clock());
  BackupManager backups(etcd, store, catalog, contexts);
  Compactor compactor(etcd, *session, store, contexts, options.compaction_window_size);
  Collector collector(
      {etcd, *session, store, backups, options.compaction ? &compactor : nullptr, get_system_clock(), &log}, options,
      contexts);

  std::map<std::string, TaskHealth> health_by_task;
  std::vector<std::jthread> tasks;
  const auto start_task = [&](const std::string& name, Duration interval, Pass run_pass) {
    TaskHealth& health = health_by_task.try_emplace(name, name, get_system_clock()).first->second;
    tasks.push_back(start_periodic_task(name, interval, stop_token, health, std::move(run_pass)));
  };
  start_task("fencing", get_fencing_interval(options.fence_timeout),
             make_unconditional_pass([&] { return fencer.run_pass(get_system_clock(), contexts.make_context()); }));
  start_task("lock_expiry", metadata::LockReaper::kPassInterval,
             make_unconditional_pass([&] { return lock_reaper.run_pass(contexts.make_context()); }));
  start_task("format_version", options.interval,
             make_unconditional_pass([&] { return upgrade_format(etcd, log, contexts.make_context()); }));
  start_task("backup_import", poll_interval,
             make_unconditional_pass([&] { return backups.list_backups().transform([](const auto& /*list*/) {}); }));
  start_task("policies", options.interval,
             make_unconditional_pass([&] { return metadata::propagate_policies(etcd, contexts.make_context()); }));
  start_task("edits", options.interval, make_edit_pass(etcd, contexts));
  start_task("changes", options.interval, make_unconditional_pass([&] { return collector.process_changes(); }));
  start_task("collection", options.collection_interval, [&] { return collector.collect_if_due(); });
  start_task("space", kPollInterval, [&] { return collector.serve_space_request(); });
  start_task("repair", options.interval, [&]() -> Result<bool> {
    TRY(run_repair_pass(store, options.repair, contexts));
    return true;
  });
  if (options.compaction) {
    start_task("compaction_queue", poll_interval, make_unconditional_pass([&] { return compactor.refresh_queue(); }));
    start_task("compaction", options.interval, [&] {
      compactor.schedule_waiting_files();
      return true;
    });
  }
  if (options.backup_interval > Duration::zero()) {
    start_task("backup", std::min(options.interval, options.backup_interval),
               make_backup_pass(backups, *session, options.backup_interval));
  }
  monitor_passes(health_by_task, stop_token);
  for (std::jthread& task : tasks) task.join();
  return {};
}

}  // namespace sparsefs::maintenance
