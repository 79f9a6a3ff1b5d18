#include "metadata/backup/backup.h"

#include <unistd.h>

#include <climits>
#include <iostream>
#include <nlohmann/json.hpp>
#include <ranges>

#include "cli/connection.h"
#include "cli/output.h"
#include "maintenance/backup/backup_manager.h"
#include "maintenance/recovery/metadata_restore.h"
#include "metadata/format_version.h"
#include "metadata/session/etcd_session.h"

namespace sparsefs::cli {
namespace {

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
    const Connection connection = TRY(connect_to_metadata(config, stop_token));
    const ContextFactory contexts{config.maintenance.io_timeout, Priority::kMaintenance, stop_token};
    if (is_from_store_)
      return maintenance::list_stored_backups({config.store, config.etcd, *connection.http, contexts});
    return TRY(metadata::list_image_roots(*connection.etcd, metadata::kBackupRootPrefix, contexts.make_context()))
        .roots;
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

const CommandRegistration<BackupCommand> backup_registration("metadata backup",
                                                             "Back up all metadata, and retain the data of its files");
const CommandRegistration<ListBackupsCommand> list_registration("metadata backups", "List the backups, newest first");
const CommandRegistration<DeleteBackupCommand> delete_registration("metadata delete-backup",
                                                                   "Delete a backup, and release its file data");

}  // namespace
}  // namespace sparsefs::cli
