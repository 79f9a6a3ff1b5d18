#include "maintenance/recovery/metadata_restore.h"

#include "cli/connection.h"
#include "cli/restore_report.h"

namespace sparsefs::cli {
namespace {

class MetadataRestoreCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    config_arguments_.define(arguments);
    arguments.add_optional("FILE", &request_.path, "Roll back to this file from `sparsefs metadata backup`");
    arguments.add_optional("--from-store", &is_from_store_, "Recover the newest confirmed state from the chunk store");
    arguments.add_optional("--id", &request_.backup_id, "With --from-store: roll back to this backup instead");
    arguments.add_optional("--overwrite", &request_.overwrite, "Replace a filesystem that etcd serves now");
  }

  Status run(const std::stop_token& stop_token) override {
    if (is_from_store_ != request_.path.empty() || (request_.backup_id && !is_from_store_)) {
      return make_error(ErrorCode::kInvalidArgument, "expected either FILE, or --from-store with an optional --id");
    }
    config::Config config = TRY(load_config(config_arguments_));
    config.etcd.is_restorer = true;
    const Connection connection = TRY(connect_to_metadata(config, stop_token));
    const ContextFactory contexts{config.maintenance.io_timeout, Priority::kMaintenance, stop_token};
    const auto outcome =
        maintenance::restore_metadata({config.store, config.etcd, *connection.http, contexts}, request_);
    if (has_error_code(outcome, ErrorCode::kExists)) {
      return make_error(ErrorCode::kExists, "{}; --overwrite replaces it", outcome.error().message);
    }
    return print_restore_report(TRY(outcome), config, *connection.etcd, contexts.make_context());
  }

 private:
  ConfigArguments config_arguments_;
  maintenance::RestoreRequest request_;
  bool is_from_store_ = false;
};

const CommandRegistration<MetadataRestoreCommand> registration(
    "metadata restore", "Recover the metadata from the chunk store, or roll it back to a backup");

}  // namespace
}  // namespace sparsefs::cli
