#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <ranges>

#include "base/progress_line.h"
#include "cli/connection.h"
#include "cli/output.h"
#include "maintenance/backup/backup_manager.h"
#include "maintenance/collection/collection.h"
#include "metadata/edit/edit_collection.h"
#include "metadata/namespace/inode_paths.h"
#include "metadata/records.h"

namespace sparsefs::cli {
namespace {

constexpr size_t kMaxListedFileCount = 20;

struct GcResult {
  std::optional<uint64_t> keep_revisions;  // Absent if nothing was trimmed because the retention is unknown.
  maintenance::CollectionReport report;
  std::map<metadata::InodeId, std::string> paths;  // The paths of the trimmed files.

  std::string get_path(metadata::InodeId id) const {
    return paths.contains(id) ? paths.at(id) : std::format("inode {}", id);
  }
};

nlohmann::json encode_result(const GcResult& result) {
  const maintenance::CollectionReport& report = result.report;
  nlohmann::json files = nlohmann::json::array();
  for (const auto& [id, counts] : report.trimmed.files) {
    files.push_back(
        {{"path", result.get_path(id)}, {"revisions", counts.revision_count}, {"drafts", counts.draft_count}});
  }
  return {{"keep_revisions", result.keep_revisions ? nlohmann::json(*result.keep_revisions) : nlohmann::json()},
          {"trimmed_revisions", report.trimmed.total.revision_count},
          {"trimmed_drafts", report.trimmed.total.draft_count},
          {"trimmed_files", std::move(files)},
          {"roots", report.root_count},
          {"live_chunks", report.marked_chunk_count},
          {"live_bytes", report.marked_bytes},
          {"backup_bytes", report.backup_bytes},
          {"deleted_objects", report.sweep.deleted_object_count},
          {"deleted_bytes", report.sweep.deleted_bytes},
          {"skipped_nodes", report.sweep.skipped_nodes},
          {"mark_seconds", report.mark_seconds},
          {"sweep_seconds", report.sweep_seconds}};
}

std::string describe_trimming(const GcResult& result) {
  if (!result.keep_revisions) {
    return "Dropped no revisions: the cluster has no retention yet. Start maintenance, or see `sparsefs retention`.\n";
  }
  const metadata::TrimReport& trimmed = result.report.trimmed;
  std::string text = std::format("Dropped {} old revisions and {} drafts of {} files, keeping {} revisions per file.\n",
                                 trimmed.total.revision_count, trimmed.total.draft_count, trimmed.files.size(),
                                 *result.keep_revisions);
  for (const auto& [id, counts] : trimmed.files | std::views::take(kMaxListedFileCount)) {
    text += std::format("  {}: {} revisions, {} drafts\n", metadata::quote_name(result.get_path(id)),
                        counts.revision_count, counts.draft_count);
  }
  if (trimmed.files.size() > kMaxListedFileCount) {
    text += std::format("  and {} more files\n", trimmed.files.size() - kMaxListedFileCount);
  }
  return text;
}

std::string describe_result(const GcResult& result) {
  const maintenance::CollectionReport& report = result.report;
  std::string text = describe_trimming(result);
  text += std::format(
      "Marked {} live chunks ({} before redundancy) in {:.2f} s.\nDeleted {} stored objects ({}) in {:.2f} s.\n",
      report.marked_chunk_count, format_byte_size(report.marked_bytes), report.mark_seconds,
      report.sweep.deleted_object_count, format_byte_size(report.sweep.deleted_bytes), report.sweep_seconds);
  if (report.backup_bytes >= kMiB) {
    text += std::format(
        "Backups and snapshots alone retain {}; `sparsefs metadata backups` and `sparsefs snapshot list` list them.\n",
        format_byte_size(report.backup_bytes));
  }
  for (const std::string& node : report.sweep.skipped_nodes) {
    text += std::format("Store node {} was unreachable or failed; its garbage stays until a later collection.\n", node);
  }
  return text;
}

Status release_automatic_backup(maintenance::BackupManager& backups, etcd::KeyValueStore& etcd,
                                const CallContext& context) {
  const auto session = TRY(metadata::start_session(etcd, {.name = "gc", .role = Role::kMaintenance}, context));
  return backups.release_automatic_backup(*session);
}

class GcCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    config_arguments_.define(arguments);
    arguments.add_optional("--keep", &keep_count_,
                           "Revisions to keep per file, this once (default: the cluster's retention)");
    output_.define(arguments);
  }

  Status run(const std::stop_token& stop_token) override {
    if (keep_count_) TRY(metadata::validate_keep_revisions(*keep_count_, "--keep"));
    const config::Config config = TRY(load_config(config_arguments_));
    const Connection connection = TRY(connect_to_cluster(config, stop_token));
    const GcResult result = TRY(run_collection(config, connection, stop_token));
    output_.print(encode_result(result), describe_result(result));
    return {};
  }

 private:
  Result<GcResult> run_collection(const config::Config& config, const Connection& connection,
                                  const std::stop_token& stop_token) const {
    const maintenance::MaintenanceOptions& options = config.maintenance;
    const ContextFactory contexts{options.io_timeout, Priority::kMaintenance, stop_token};
    etcd::KeyValueStore& etcd = *connection.etcd;
    const auto catalog =
        TRY(maintenance::open_backup_catalog(config.store, *connection.http, etcd, contexts.make_context()));
    maintenance::BackupManager backups(etcd, *connection.store, *catalog, contexts);
    // A pending import keeps all older garbage. The newer garbage is collected before its failure is reported.
    const auto imported_backups = backups.list_backups();
    const std::optional<metadata::RetentionPolicy> retention =
        keep_count_ ? metadata::RetentionPolicy{*keep_count_}
                    : TRY(metadata::resolve_retention(etcd, options.keep_revisions, contexts.make_context()));
    // It needs space in etcd, which the rest of the collection may be about to free.
    if (const Status status = metadata::collect_edits(etcd, Timestamp::min(), contexts.make_context()); !status) {
      spdlog::warn("the working copies of ended edits stay: {}", status.error().message);
    }
    GcResult result;
    if (retention) result.keep_revisions = retention->keep_revisions;
    ProgressLine line;
    const maintenance::CollectionOptions collection{
        .log = connection.log.get(),
        .retention = retention,
        .release_automatic_backup = [&] { return release_automatic_backup(backups, etcd, contexts.make_context()); },
        .progress =
            [&](uint64_t marked_bytes, bool is_sweeping) {
              line.update(std::format("Marked {}{}", format_byte_size(marked_bytes), is_sweeping ? "; sweeping" : ""));
            }};
    result.report = TRY(maintenance::collect_garbage(etcd, *connection.store, collection, contexts));
    TRY(imported_backups);
    if (const auto ids = result.report.trimmed.files | std::views::keys; !ids.empty()) {
      result.paths = TRY(metadata::find_inode_paths(etcd, {ids.begin(), ids.end()}, contexts.make_context()));
    }
    return result;
  }

  ConfigArguments config_arguments_;
  std::optional<uint64_t> keep_count_;
  OutputFormat output_;
};

const CommandRegistration<GcCommand> registration("gc", "Drop old revisions and delete unreferenced chunks now");

}  // namespace
}  // namespace sparsefs::cli
