#include <iostream>

#include "cli/connection.h"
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
        "The other members' data is lost: make this member's data the cluster's. May lose the last commits");
  }

  Status run(const std::stop_token& /*stop_token*/) override {
    if (trusts_disk_ == starts_new_cluster_) {
      return make_error(ErrorCode::kInvalidArgument, "expected exactly one of --trust-disk and --new-cluster");
    }
    const config::Config config = TRY(load_config(config_arguments_));
    const metadata_server::MetadataServerOptions& options = config.meta_node;
    TRY(metadata_server::request_recovery(options, trusts_disk_ ? metadata_server::RecoveryMode::kTrustDisk
                                                                : metadata_server::RecoveryMode::kNewCluster));
    std::cout << std::format("{} will recover now if it is running, and otherwise when it next starts.\n",
                             options.name);
    if (starts_new_cluster_) {
      std::cout << "If this member was behind, a backup may be newer than its data. Once the members run, check with "
                   "`sparsefs fsck` and `sparsefs metadata backups --from-store`.\n";
      if (config.store.s3) {
        std::cout << "Then run `sparsefs metadata claim-bucket`: until then the cluster neither collects nor takes "
                     "backups.\n";
      }
    }
    return {};
  }

 private:
  ConfigArguments config_arguments_;
  bool trusts_disk_ = false;
  bool starts_new_cluster_ = false;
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
    "metadata recover", "Let this machine's metadata node start although members are missing");

}  // namespace
}  // namespace sparsefs::cli
