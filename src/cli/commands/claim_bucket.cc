#include <print>

#include "cli/connection.h"
#include "cli/restore_report.h"
#include "maintenance/recovery/stored_backup.h"
#include "store/s3/s3_binding.h"
#include "store/s3/s3_location.h"

namespace sparsefs::cli {
namespace {

class ClaimBucketCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override { config_arguments_.define(arguments); }

  Status run(const std::stop_token& stop_token) override {
    const config::Config config = TRY(load_config(config_arguments_));
    if (!config.store.s3) return make_error(ErrorCode::kInvalidArgument, "store.backend is not \"s3\"");
    const Connection connection = TRY(connect_to_metadata(config, stop_token));
    const ContextFactory contexts{config.maintenance.io_timeout, Priority::kMaintenance, stop_token};
    const maintenance::RestoreEnvironment environment{config.store, config.etcd, *connection.http, contexts};
    const CallContext context = contexts.make_context();
    const std::string location = config.store.s3->format_location();
    const auto bucket = TRY(store::open_s3_bucket(*config.store.s3, context));
    TRY(store::claim_s3_prefix(*bucket, location, *connection.etcd, context));
    TRY(store::S3Location(*bucket, *config.store.s3, *connection.etcd).force_prefix(context));
    const auto attach_etcd = [&](maintenance::LogRecovery& recovery) -> Status {
      const std::optional<maintenance::RecoverySummary> summary = TRY(recovery.attach_detached_etcd());
      if (!summary) return {};
      maintenance::adopt_s3_prefix(environment);
      return print_restore_report({maintenance::RestoreOutcome::Kind::kRollback, *summary}, config, *connection.etcd,
                                  contexts.make_context());
    };
    TRY(maintenance::run_log_operation(environment, attach_etcd));
    std::println("This etcd cluster now owns {}. Its collection deletes every chunk that it does not reference.",
                 location);
    return {};
  }

 private:
  ConfigArguments config_arguments_;
};

const CommandRegistration<ClaimBucketCommand> registration(
    "metadata claim-bucket",
    "Move the cluster to this S3 prefix, or give the prefix to a restored copy of the metadata");

}  // namespace
}  // namespace sparsefs::cli
