#include <nlohmann/json.hpp>

#include "base/progress_line.h"
#include "cli/connection.h"
#include "cli/output.h"
#include "maintenance/collection.h"

namespace sparsefs::cli {
namespace {

nlohmann::json encode_report(const maintenance::CollectionReport& report) {
  return {{"trimmed_revisions", report.trimmed_revision_count},
          {"roots", report.root_count},
          {"live_chunks", report.marked_chunk_count},
          {"live_bytes", report.marked_bytes},
          {"deleted_objects", report.sweep.deleted_object_count},
          {"deleted_bytes", report.sweep.deleted_bytes},
          {"skipped_nodes", report.sweep.skipped_nodes},
          {"mark_seconds", report.mark_seconds},
          {"sweep_seconds", report.sweep_seconds}};
}

std::string describe_report(const maintenance::CollectionReport& report) {
  std::string text = std::format(
      "Dropped {} old revisions.\nMarked {} live chunks ({} before redundancy) in {:.2f} s.\n"
      "Deleted {} stored objects ({}) in {:.2f} s.\n",
      report.trimmed_revision_count, report.marked_chunk_count, format_byte_size(report.marked_bytes),
      report.mark_seconds, report.sweep.deleted_object_count, format_byte_size(report.sweep.deleted_bytes),
      report.sweep_seconds);
  for (const std::string& node : report.sweep.skipped_nodes) {
    text += std::format("Store node {} was unreachable; its garbage stays until a later collection.\n", node);
  }
  return text;
}

class GcCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    config_arguments_.define(arguments);
    arguments.add_optional("--keep", &keep_count_, "Revisions to keep per file (default: maintenance.keep_revisions)");
    output_.define(arguments);
  }

  Status run(const std::stop_token& stop_token) override {
    if (keep_count_ && (*keep_count_ < 1 || *keep_count_ > maintenance::kMaxKeepRevisions)) {
      return make_error(ErrorCode::kInvalidArgument, "--keep must be between 1 and {}, got {}",
                        maintenance::kMaxKeepRevisions, *keep_count_);
    }
    const config::Config config = TRY(load_config(config_arguments_));
    const Connection connection = TRY(connect_to_cluster(config, stop_token));
    const maintenance::CollectionReport report = TRY(run_collection(config.maintenance, connection, stop_token));
    output_.print(encode_report(report), describe_report(report));
    return {};
  }

 private:
  Result<maintenance::CollectionReport> run_collection(const maintenance::MaintenanceOptions& options,
                                                       const Connection& connection,
                                                       const std::stop_token& stop_token) const {
    ProgressLine line;
    return maintenance::collect_garbage(
        *connection.etcd, *connection.store, keep_count_.value_or(options.keep_revisions),
        {options.io_timeout, stop_token}, [&](uint64_t marked_bytes, bool is_sweeping) {
          line.update(std::format("Marked {}{}", format_byte_size(marked_bytes), is_sweeping ? "; sweeping" : ""));
        });
  }

  ConfigArguments config_arguments_;
  std::optional<uint64_t> keep_count_;
  OutputFormat output_;
};

const CommandRegistration<GcCommand> registration("gc", "Drop old revisions and delete unreferenced chunks now");

}  // namespace
}  // namespace sparsefs::cli
