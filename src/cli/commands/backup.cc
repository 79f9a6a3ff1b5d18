#include "metadata/backup/backup.h"

#include <spdlog/fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <climits>
#include <iostream>
#include <nlohmann/json.hpp>
#include <ranges>

#include "cli/connection.h"
#include "cli/output.h"
#include "maintenance/backup/backup_manager.h"
#include "maintenance/backup/recovery.h"
#include "metadata/format_version.h"
#include "metadata/keys.h"
#include "metadata/session/etcd_session.h"
#include "store/s3/s3_deletion.h"

namespace sparsefs::cli {
namespace {

constexpr Duration kRestoreTimeout = std::chrono::minutes(30);
// A running store node notices within a few seconds that etcd has lost its data.
constexpr Duration kNodeReportTimeout = std::chrono::seconds(10);

// The clients that every backup command needs.
struct BackupConnection {
  static Result<BackupConnection> open(const config::Config& config, const std::stop_token& stop_token) {
    BackupConnection result{TRY(connect_to_metadata(config, stop_token)),
                            {config.maintenance.io_timeout, Priority::kMaintenance, stop_token}};
    result.catalog = TRY(maintenance::open_backup_catalog(config.store, *result.cluster.http, *result.cluster.etcd,
                                                          result.contexts.make_context()));
    return result;
  }

  Result<maintenance::BackupManager> open_manager(const config::Config& config) {
    cluster.store = TRY(store::open_chunk_store(config.store, *cluster.http, *cluster.etcd, contexts.make_context()));
    return maintenance::BackupManager(*cluster.etcd, *cluster.store, *catalog, contexts);
  }

  Connection cluster;
  ContextFactory contexts;
  std::unique_ptr<maintenance::BackupCatalog> catalog;
};

std::string format_file_label(const std::filesystem::path& path) {
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  gethostname(host_name.data(), HOST_NAME_MAX);
  std::error_code ignored;
  // The backup with this label is deleted, so a symlink that now points to another directory must change it.
  const std::filesystem::path directory = absolute(path, ignored).parent_path();
  const std::filesystem::path resolved = canonical(directory, ignored);
  return std::format("{}:{}", host_name.data(), ((resolved.empty() ? directory : resolved) / path.filename()).string());
}

std::string get_kind_name(const metadata::ImageRoot& backup) {
  if (backup.is_automatic) return "automatic";
  return backup.was_automatic ? "preserved" : "manual";
}

class BackupCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    config_arguments_.define(arguments);
    arguments.add_optional("FILE", &path_, "Also write it to this file; replaces the backup last written there");
    output_.define(arguments);
  }

  Status run(const std::stop_token& stop_token) override {
    const config::Config config = TRY(load_config(config_arguments_));
    BackupConnection connection = TRY(BackupConnection::open(config, stop_token));
    etcd::KeyValueStore& etcd = *connection.cluster.etcd;
    TRY(metadata::read_format_version(etcd, connection.contexts.make_context()));
    const Result<metadata::ImageRoot> backup = take_backup(config, connection);
    if (!backup) {
      if (path_.empty() || stop_token.stop_requested()) return std::unexpected(backup.error());
      // The metadata alone is still worth having while the chunk store is down or full.
      TRY(metadata::write_backup(etcd, path_, connection.contexts.make_context()));
      return make_error(backup.error().code, "wrote {}, but collection may delete the file data that it references: {}",
                        path_.string(), backup.error().message);
    }
    output_.print({{"id", backup->sequence}, {"keys", backup->key_count}},
                  std::format("Wrote {} keys to {}the chunk store, as backup {}.\nIt retains the data of its files "
                              "until `sparsefs metadata delete-backup {}`.\n",
                              backup->key_count, path_.empty() ? "" : path_.string() + " and ", backup->sequence,
                              backup->sequence));
    return {};
  }

 private:
  Result<metadata::ImageRoot> take_backup(const config::Config& config, BackupConnection& connection) const {
    maintenance::BackupManager manager = TRY(connection.open_manager(config));
    const auto session = TRY(metadata::start_session(
        *connection.cluster.etcd, {.name = "backup", .role = Role::kMaintenance}, connection.contexts.make_context()));
    return manager.take_manual_backup(*session, path_.empty() ? "" : format_file_label(path_), path_);
  }

  ConfigArguments config_arguments_;
  std::filesystem::path path_;
  OutputFormat output_;
};

class ListBackupsCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    config_arguments_.define(arguments);
    arguments.add_optional("--from-store", &is_from_store_, "Read the chunk store's list, if etcd has lost its data");
    output_.define(arguments);
  }

  Status run(const std::stop_token& stop_token) override {
    config::Config config = TRY(load_config(config_arguments_));
    config.etcd.is_restorer = true;
    nlohmann::json entries = nlohmann::json::array();
    TableRows rows{{"ID", "TIME", "KIND", "KEYS", "FILE"}};
    for (const metadata::ImageRoot& backup : TRY(list_backups(config, stop_token)) | std::views::reverse) {
      if (!backup.image) continue;
      const std::string time = std::format("{:%FT%TZ}", std::chrono::floor<std::chrono::seconds>(backup.time));
      const std::string kind = get_kind_name(backup);
      entries.push_back({{"id", backup.sequence},
                         {"time", time},
                         {"kind", kind},
                         {"keys", backup.key_count},
                         {"file", backup.label}});
      rows.push_back({std::to_string(backup.sequence), time, kind, std::to_string(backup.key_count), backup.label});
    }
    output_.print(entries, format_table(rows));
    return {};
  }

 private:
  Result<std::vector<metadata::ImageRoot>> list_backups(const config::Config& config,
                                                        const std::stop_token& stop_token) const {
    const BackupConnection connection = TRY(BackupConnection::open(config, stop_token));
    const CallContext context = connection.contexts.make_context();
    if (is_from_store_) return TRY(connection.catalog->read_recovery_source(kNodeReportTimeout, context)).backups;
    return TRY(metadata::list_image_roots(*connection.cluster.etcd, metadata::kBackupRootPrefix, context)).roots;
  }

  ConfigArguments config_arguments_;
  bool is_from_store_ = false;
  OutputFormat output_;
};

class DeleteBackupCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    config_arguments_.define(arguments);
    arguments.add_required("ID", &id_, "From `sparsefs metadata backups`");
  }

  Status run(const std::stop_token& stop_token) override {
    const config::Config config = TRY(load_config(config_arguments_));
    BackupConnection connection = TRY(BackupConnection::open(config, stop_token));
    TRY(TRY(connection.open_manager(config)).delete_backup(id_));
    std::cout << std::format("Deleted backup {}. Collection frees the data that only it retained.\n", id_);
    return {};
  }

 private:
  ConfigArguments config_arguments_;
  uint64_t id_ = 0;
};

class RestoreBackupCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    config_arguments_.define(arguments);
    arguments.add_optional("FILE", &path_, "A file from `sparsefs metadata backup`");
    arguments.add_optional("--from-store", &is_from_store_, "Restore a backup from the chunk store, in place of FILE");
    arguments.add_optional("--id", &id_, "With --from-store: the backup to restore (default: the newest)");
    arguments.add_optional("--overwrite", &overwrite_, "Discard the filesystem that the cluster holds now");
  }

  Status run(const std::stop_token& stop_token) override {
    if (is_from_store_ != path_.empty() || (id_ && !is_from_store_)) {
      return make_error(ErrorCode::kInvalidArgument, "expected either FILE, or --from-store with an optional --id");
    }
    config::Config config = TRY(load_config(config_arguments_));
    config.etcd.is_restorer = true;
    const BackupConnection connection = TRY(BackupConnection::open(config, stop_token));
    const CallContext context{make_deadline(kRestoreTimeout), Priority::kMaintenance, stop_token};
    metadata::BackupContents backup = TRY(read_contents(connection));
    const bool was_retained = backup.root_key.has_value();
    const std::optional<bool> is_listed = backup.is_listed;
    const etcd::Sequence recorded_id = is_listed.value_or(false) ? store::kListedBackupId : backup.sequence;
    std::vector<etcd::KeyValue> deletion_records;
    if (config.store.s3) {
      if (!TRY(connection.cluster.etcd->get(metadata::keys::kS3Binding, context)))
        TRY(store::record_unknown_deletions(*connection.cluster.etcd, recorded_id, context));
      deletion_records = TRY(store::list_unknown_deletions(*connection.cluster.etcd, context));
      // A backup that this etcd took after the previous restore shares its data with the backup of that restore.
      std::erase_if(deletion_records, [&](const etcd::KeyValue& record) {
        return was_retained && backup.sequence > record.mod_revision;
      });
    }
    const auto summary =
        metadata::restore_contents(*connection.cluster.http, config.etcd, std::move(backup), overwrite_, context);
    if (has_error_code(summary, ErrorCode::kExists)) {
      return make_error(ErrorCode::kExists, "{}; --overwrite discards it", summary.error().message);
    }
    if (summary && config.store.s3) {
      TRY(store::update_unknown_deletions(*connection.cluster.etcd, deletion_records, recorded_id, context));
      // The backup may name the prefix from before a move. After a failure, `claim-bucket` records this one.
      config.store.adopts_prefix = true;
      std::ignore = store::open_chunk_store(config.store, *connection.cluster.http, *connection.cluster.etcd,
                                            connection.contexts.make_context().with_timeout(config.connect_timeout));
    }
    if (summary && !was_retained) {
      // Without the bucket's list, `fsck` waits for the unknown deletions instead.
      const auto is_selected = [&](std::optional<etcd::Sequence> id) { return !id || !is_listed.value_or(true); };
      TRY(store::wait_for_pending_deletions(*connection.cluster.etcd, is_selected, connection.contexts));
    }
    std::cout << std::format("Restored {} keys, as of sequence {}. Check the files with `sparsefs fsck`.\n",
                             TRY(summary).key_count, summary->sequence);
    if (!summary->newer_backup_ids.empty()) {
      std::cout << fmt::format("These newer backups retain their data until `sparsefs metadata delete-backup`: {}.\n",
                               fmt::join(summary->newer_backup_ids, ", "));
    }
    if (config.store.s3) {
      std::cout << "If this etcd cluster replaces a lost one, run `sparsefs metadata claim-bucket`: until then "
                   "it neither collects nor takes backups.\n";
    }
    return {};
  }

 private:
  Result<metadata::BackupContents> read_contents(const BackupConnection& connection) const {
    const metadata::ImageRootList listed = TRY(metadata::list_image_roots(
        *connection.cluster.etcd, metadata::kBackupRootPrefix, connection.contexts.make_context()));
    metadata::BackupContents backup = TRY(is_from_store_ ? read_from_store(connection) : read_from_file(connection));
    backup.start_sequence = listed.sequence;
    const auto root = std::ranges::find(listed.roots, backup.sequence, &metadata::ImageRoot::sequence);
    if (root != listed.roots.end()) backup.root_key = metadata::make_image_root_put(*root).key;
    return backup;
  }

  Result<metadata::BackupContents> read_from_store(const BackupConnection& connection) const {
    const maintenance::RecoverySource source =
        TRY(connection.catalog->read_recovery_source(kNodeReportTimeout, connection.contexts.make_context()));
    metadata::BackupContents backup = TRY(maintenance::read_stored_backup(source, id_, connection.contexts));
    TRY(maintenance::add_store_state(source, backup));
    return backup;
  }

  // A file restores without the chunk store too. Maintenance then imports the store's list of backups.
  Result<metadata::BackupContents> read_from_file(const BackupConnection& connection) const {
    metadata::BackupContents backup = TRY(metadata::read_backup(path_));
    const auto source = connection.catalog->read_recovery_source(
        kNodeReportTimeout, connection.contexts.make_context().with_timeout(2 * kNodeReportTimeout));
    if (source) {
      TRY(maintenance::add_store_state(*source, backup));
    } else {
      spdlog::warn("the restored cluster lists its backups only once maintenance reaches the chunk store: {}",
                   source.error().message);
      TRY(maintenance::adopt_placement_map(*connection.cluster.http, *connection.cluster.etcd, backup,
                                           connection.contexts.make_context()));
    }
    return backup;
  }

  ConfigArguments config_arguments_;
  std::filesystem::path path_;
  bool is_from_store_ = false;
  std::optional<uint64_t> id_;
  bool overwrite_ = false;
};

const CommandRegistration<BackupCommand> backup_registration("metadata backup",
                                                             "Back up all metadata, and retain the data of its files");
const CommandRegistration<ListBackupsCommand> list_registration("metadata backups", "List the backups, newest first");
const CommandRegistration<DeleteBackupCommand> delete_registration("metadata delete-backup",
                                                                   "Delete a backup, and release its file data");
const CommandRegistration<RestoreBackupCommand> restore_registration("metadata restore",
                                                                     "Replace all metadata by a backup");

}  // namespace
}  // namespace sparsefs::cli
