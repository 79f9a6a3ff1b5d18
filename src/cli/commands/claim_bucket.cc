#include <print>

#include "cli/connection.h"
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
    const CallContext context{make_deadline(config.maintenance.io_timeout), Priority::kMaintenance, stop_token};
    const std::string location = config.store.s3->format_location();
    const auto bucket = TRY(store::open_s3_bucket(*config.store.s3, context));
    TRY(store::claim_s3_prefix(*bucket, location, *connection.etcd, context));
    TRY(store::S3Location(*bucket, *config.store.s3, *connection.etcd).force_prefix(context));
    std::println("This etcd cluster now owns {}. Its collection deletes every chunk that it does not reference.",
                 location);
    return {};
  }

 private:
  ConfigArguments config_arguments_;
};

const CommandRegistration<ClaimBucketCommand> registration(
    "metadata claim-bucket",
    "Let this restored etcd cluster, in place of a lost one, collect and back up in the bucket");

}  // namespace
}  // namespace sparsefs::cli
