#include <iostream>
#include <nlohmann/json.hpp>

#include "base/progress_line.h"
#include "cli/connection.h"
#include "cli/output.h"
#include "fuse/control_client.h"
#include "maintenance/audit/fsck_scope.h"
#include "maintenance/backup/backup_catalog.h"
#include "maintenance/log/log_verification.h"
#include "metadata/filesystem_binding.h"
#include "store/cluster/placement_query.h"
#include "store/s3/s3_deletion.h"

namespace sparsefs::cli {
namespace {

constexpr Duration kProgressLogInterval = std::chrono::seconds(10);

std::string get_path(const maintenance::FsckReport& report, const maintenance::DamagedRevision& damage) {
  if (!damage.snapshot_path.empty()) return damage.snapshot_path;
  const metadata::InodeId id = damage.root.inode_id;
  const auto path = report.paths.find(id);
  return path != report.paths.end() ? path->second : std::format("(inode {})", id);
}

std::string get_state(const maintenance::DamagedRevision& damage) {
  return damage.is_readable ? "degraded" : "unreadable";
}

nlohmann::json encode_report(const maintenance::FsckReport& report) {
  nlohmann::json damaged = nlohmann::json::array();
  for (const maintenance::DamagedRevision& damage : report.damaged_revisions) {
    damaged.push_back({{"path", get_path(report, damage)},
                       {"inode", damage.root.inode_id},
                       {"sequence", damage.root.head.sequence},
                       {"is_head", damage.root.kind == metadata::CollectionRoot::Kind::kHead},
                       {"state", get_state(damage)},
                       {"problem", damage.problem}});
  }
  return {{"files", report.file_count},
          {"revisions", report.revision_count},
          {"chunks", report.chunk_count},
          {"bytes", report.chunk_bytes},
          {"damaged", damaged}};
}

std::string describe_report(const maintenance::FsckReport& report) {
  const std::string summary = std::format("Checked {} revisions of {} files: {} chunks, {}.\n", report.revision_count,
                                          report.file_count, report.chunk_count, format_byte_size(report.chunk_bytes));
  if (report.damaged_revisions.empty()) return summary + "Every revision is whole, verified and fully redundant.\n";
  TableRows rows{{"PATH", "SEQUENCE", "STATE", "PROBLEM"}};
  for (const maintenance::DamagedRevision& damage : report.damaged_revisions) {
    const bool is_head = damage.root.kind == metadata::CollectionRoot::Kind::kHead;
    rows.push_back({get_path(report, damage), std::format("{}{}", damage.root.head.sequence, is_head ? " (head)" : ""),
                    get_state(damage), damage.problem});
  }
  return format_table(rows) + summary;
}

// A deletion that a lost etcd cluster has signed can still remove data of a restored backup that nothing retained.
Status wait_for_unknown_deletions(const config::Config& config, const Connection& connection,
                                  const ContextFactory& contexts) {
  const auto is_unlisted = [&](std::optional<etcd::Sequence> backup_id) -> Result<bool> {
    if (!backup_id || *backup_id == store::kListedBackupId) return false;
    const CallContext context = contexts.make_context();
    const auto catalog =
        TRY(maintenance::open_backup_catalog(config.store, *connection.http, *connection.etcd, context));
    const std::vector<metadata::ImageRoot> backups = TRY(catalog->read_backups(context));
    return !std::ranges::contains(backups, *backup_id, &metadata::ImageRoot::sequence);
  };
  return store::wait_for_pending_deletions(*connection.etcd, is_unlisted, contexts);
}

// Without a terminal, progress is a line every 10 s if `logs_progress`.
Result<maintenance::FsckReport> run_check(const config::Config& config, const maintenance::FsckScope& scope,
                                          bool logs_progress, const std::stop_token& stop_token) {
  const Connection connection = TRY(connect_to_cluster(config, stop_token));
  const ContextFactory contexts{config.maintenance.io_timeout, Priority::kMaintenance, stop_token};
  TRY(metadata::check_filesystem_not_replaced(*connection.etcd, contexts.make_context()));
  if (config.store.s3) TRY(wait_for_unknown_deletions(config, connection, contexts));
  ProgressLine line;
  line.update("Reading the extent trees");
  Deadline next_log_time = logs_progress && !line.is_terminal() ? make_deadline(kProgressLogInterval) : Deadline::max();
  const auto show_progress = [&](uint64_t verified_bytes, uint64_t total_bytes) {
    const std::string text =
        std::format("Verified {} of {}", format_byte_size(verified_bytes), format_byte_size(total_bytes));
    line.update(text);
    if (SteadyClock::now() < next_log_time) return;
    next_log_time = make_deadline(kProgressLogInterval);
    std::cerr << text << '\n';
  };
  maintenance::FsckReport report =
      TRY(maintenance::check_filesystem(*connection.etcd, *connection.store, scope, contexts, show_progress));
  if (!report.damaged_revisions.empty() && !config.store.s3) {
    TRY(store::check_placement_map_is_current(*connection.http, *connection.etcd, contexts.make_context()));
  }
  if (report.damaged_revisions.empty() && scope.inode_id == metadata::kRootInodeId && scope.snapshot_id == 0 &&
      connection.etcd->get_format_version() >= etcd::kMinLogFormatVersion) {
    maintenance::LogWriter& writer = *TRY(connection.log->open_writer(contexts.make_context()));
    const store::ChunkHealth health = TRY(maintenance::verify_log_chunks(writer, *connection.store, contexts));
    if (!health.is_healthy()) {
      report.damaged_revisions.push_back(
          {{metadata::CollectionRoot::Kind::kImage}, health.is_readable, health.problem, "(metadata log)"});
    }
  }
  return report;
}

class FsckCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    arguments.add_optional("PATH", &path_, "A file, directory or snapshot on a mount (default: everything)");
    config_arguments_.define(arguments);
    output_.define(arguments);
  }

  Status run(const std::stop_token& stop_token) override {
    maintenance::FsckScope scope;
    if (!path_.empty()) {
      const nlohmann::json identity = TRY(fuse::query_mount(path_, {{"command", "snapshot"}, {"action", "identify"}}));
      scope = {identity["inode"], identity["snapshot"]};
    }
    const maintenance::FsckReport report =
        TRY(run_check(TRY(load_config(config_arguments_)), scope, !output_.is_json, stop_token));
    output_.print(encode_report(report), describe_report(report));
    if (report.damaged_revisions.empty()) return {};
    const size_t degraded_count =
        std::ranges::count(report.damaged_revisions, true, &maintenance::DamagedRevision::is_readable);
    return make_error(
        ErrorCode::kCorrupt,
        "{} revisions are unreadable, and {} are degraded (readable; `sparsefs maintenance` repairs them)",
        report.damaged_revisions.size() - degraded_count, degraded_count);
  }

 private:
  std::filesystem::path path_;
  ConfigArguments config_arguments_;
  OutputFormat output_;
};

const CommandRegistration<FsckCommand> registration("fsck", "Verify every retained revision, and name damaged files");

}  // namespace
}  // namespace sparsefs::cli
