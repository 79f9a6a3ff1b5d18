#include <iostream>

#include "cli/connection.h"
#include "metadata/backup.h"

namespace sparsefs::cli {
namespace {

// A backup reads at one etcd revision, so it must end within meta_node.compaction_retention.
constexpr Duration kTransferTimeout = std::chrono::minutes(30);

CallContext make_transfer_context(const std::stop_token& stop_token) {
  return {make_deadline(kTransferTimeout), Priority::kMaintenance, stop_token};
}

class BackupCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    config_arguments_.define(arguments);
    arguments.add_required("FILE", &path_, "The backup file to write");
  }

  Status run(const std::stop_token& stop_token) override {
    const Connection connection = TRY(connect_to_metadata(TRY(load_config(config_arguments_)), stop_token));
    const metadata::BackupSummary summary =
        TRY(metadata::write_backup(*connection.etcd, path_, make_transfer_context(stop_token)));
    std::cout << std::format("Wrote {} keys, as of sequence {}, to {}\n", summary.key_count, summary.sequence,
                             path_.string());
    return {};
  }

 private:
  ConfigArguments config_arguments_;
  std::filesystem::path path_;
};

class RestoreBackupCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    config_arguments_.define(arguments);
    arguments.add_required("FILE", &path_, "A file from `sparsefs metadata backup`");
    arguments.add_optional("--overwrite", &overwrite_, "Discard the filesystem that the cluster holds now");
  }

  Status run(const std::stop_token& stop_token) override {
    config::Config config = TRY(load_config(config_arguments_));
    config.etcd.is_restorer = true;
    const Connection connection = TRY(connect_to_metadata(config, stop_token));
    const auto summary =
        metadata::restore_backup(*connection.http, config.etcd, path_, overwrite_, make_transfer_context(stop_token));
    if (has_error_code(summary, ErrorCode::kExists)) {
      return make_error(ErrorCode::kExists, "{}; --overwrite discards it", summary.error().message);
    }
    if (!summary) return std::unexpected(summary.error());
    std::cout << std::format(
        "Restored {} keys, as of sequence {}. Restart the store nodes and mounts, and run `sparsefs fsck`.\n",
        summary->key_count, summary->sequence);
    return {};
  }

 private:
  ConfigArguments config_arguments_;
  std::filesystem::path path_;
  bool overwrite_ = false;
};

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
    const metadata_server::MetadataServerOptions options = TRY(load_config(config_arguments_)).meta_node;
    TRY(metadata_server::request_recovery(options, trusts_disk_ ? metadata_server::RecoveryMode::kTrustDisk
                                                                : metadata_server::RecoveryMode::kNewCluster));
    std::cout << std::format("{} will recover now if it is running, and otherwise when it next starts.\n",
                             options.name);
    return {};
  }

 private:
  ConfigArguments config_arguments_;
  bool trusts_disk_ = false;
  bool starts_new_cluster_ = false;
};

const CommandRegistration<BackupCommand> backup_registration("metadata backup", "Write all metadata to a file");
const CommandRegistration<RestoreBackupCommand> restore_registration("metadata restore",
                                                                     "Replace all metadata by a backup");
const CommandRegistration<RecoverCommand> recover_registration(
    "metadata recover", "Let this machine's metadata node start although members are missing");

}  // namespace
}  // namespace sparsefs::cli
