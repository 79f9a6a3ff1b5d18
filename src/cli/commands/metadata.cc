#include <iostream>

#include "cli/connection.h"
#include "maintenance/recovery/metadata_restore.h"
#include "metadata_server/member_removal.h"

namespace sparsefs::cli {
namespace {

class RecoverCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    config_arguments_.define(arguments);
    arguments.add_optional(
        "--trust-disk", &trusts_disk_,
        "Start without waiting for every member. Loses commits if this disk was restored from a copy");
    arguments.add_optional(
        "--new-cluster", &starts_new_cluster_,
        "The other members' data is lost: start a new etcd cluster from this member and the metadata log");
    arguments.add_optional("--new-anchor", &replaces_anchor_,
                           "Most store nodes with the log's anchor are lost for good: create it again on the others");
  }

  Status run(const std::stop_token& stop_token) override {
    if (std::ranges::count(std::array{trusts_disk_, starts_new_cluster_, replaces_anchor_}, true) != 1) {
      return make_error(ErrorCode::kInvalidArgument,
                        "expected exactly one of --trust-disk, --new-cluster and --new-anchor");
    }
    const config::Config config = TRY(load_config(config_arguments_));
    if (replaces_anchor_) return replace_anchor(config, stop_token);
    const metadata_server::MetadataServerOptions& options = config.meta_node;
    TRY(metadata_server::request_recovery(options, trusts_disk_ ? metadata_server::RecoveryMode::kTrustDisk
                                                                : metadata_server::RecoveryMode::kNewCluster));
    std::cout << std::format("{} will recover now if it is running, and otherwise when it next starts.\n",
                             options.name);
    if (starts_new_cluster_) std::cout << "Once the members run, check the result with `sparsefs status`.\n";
    return {};
  }

 private:
  static Status replace_anchor(const config::Config& config, const std::stop_token& stop_token) {
    const auto replace = [](maintenance::LogRecovery& recovery) -> Status {
      std::cout << (TRY(recovery.replace_lost_anchor())
                        ? "The metadata log has begun again from etcd.\n"
                        : "etcd is outdated, so the anchor has what survived of it, which may lack the last commits. "
                          "Now run `sparsefs metadata restore --from-store`.\n");
      return {};
    };
    const Connection connection = TRY(create_clients(config));
    const ContextFactory contexts{config.maintenance.io_timeout, Priority::kMaintenance, stop_token};
    if (TRY(maintenance::run_log_operation({config.store, config.etcd, *connection.http, contexts}, replace)))
      return {};
    return make_error(ErrorCode::kNotFound, "--new-anchor: the cluster has no metadata log");
  }

  ConfigArguments config_arguments_;
  bool trusts_disk_ = false;
  bool starts_new_cluster_ = false;
  bool replaces_anchor_ = false;
};

class RemoveMemberCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    config_arguments_.define(arguments);
    arguments.add_required("NAME", &name_, "The member's meta_node.name or meta_node.peer_address");
  }

  Status run(const std::stop_token& stop_token) override {
    const config::Config config = TRY(load_config(config_arguments_));
    const Connection connection = TRY(create_clients(config));
    TRY(metadata_server::remove_stopped_member(*connection.http, config.etcd.endpoints, name_, stop_token));
    std::cout << std::format("{} is no longer a member of etcd.\n", name_);
    return {};
  }

 private:
  ConfigArguments config_arguments_;
  std::string name_;
};

const CommandRegistration<RemoveMemberCommand> remove_member_registration(
    "metadata remove-member", "Remove a metadata node that is gone for good from etcd's voters");
const CommandRegistration<RecoverCommand> recover_registration(
    "metadata recover", "Go on without etcd members or copies of the anchor that are missing");

}  // namespace
}  // namespace sparsefs::cli
