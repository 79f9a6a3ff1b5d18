#pragma once

#include <filesystem>

#include "base/context_factory.h"
#include "maintenance/backup/backup_catalog.h"
#include "maintenance/backup/metadata_image.h"

namespace sparsefs::maintenance {

// Creates and deletes the backups in the chunk store. A backup's ID is its sequence. It keeps no state, so any number
// of processes may use one, and may be killed at any point. Thread-safe.
class BackupManager {
 public:
  // Each one lengthens every collection.
  static constexpr size_t kMaxBackupCount = 256;

  BackupManager(etcd::KeyValueStore& etcd, store::ChunkStore& store, BackupCatalog& catalog, ContextFactory contexts)
      : etcd_(etcd), store_(store), catalog_(catalog), contexts_(std::move(contexts)) {}

  // First completes a pending import of the chunk store's list, as every other method does.
  Result<metadata::ImageRootList> list_backups();

  // Takes a backup that stays until it is deleted, or until a later one has the same nonempty `label`. Unless `path` is
  // empty, it also writes the same keys to that file.
  Result<metadata::ImageRoot> take_manual_backup(metadata::Session& session, const std::string& label,
                                                 const std::filesystem::path& path = {});
  // Takes an automatic backup, and deletes the earlier ones once the chunk store lists it.
  Status replace_automatic_backup(metadata::Session& session);
  // Does so if the newest automatic backup is `interval` old at `now`, or is from before a restore. Returns whether it
  // was.
  Result<bool> replace_automatic_backup_if_due(metadata::Session& session, Duration interval, Timestamp now);
  // Ends the retention of old data by the automatic backup, if there is one: replaces it, or deletes it if the store
  // has no space for another.
  Status release_automatic_backup(metadata::Session& session);
  // Publishes the list of backups, and then deletes those that a newer one replaces. This completes the work of a
  // process that was killed.
  Status delete_replaced_backups();

  // Fails with kNotFound if there is no such backup.
  Status delete_backup(etcd::Sequence id);

 private:
  using BackupPredicate = std::function<bool(const metadata::ImageRoot&)>;

  bool has_log();
  // Returns once the chunk store lists `backups`: in the metadata log, or before format version 5 in the catalog.
  Status publish_backups(const metadata::ImageRootList& backups, const CallContext& context);

  // These set `is_store_full` if the chunk store has no space for the image. kNoSpace may also come from etcd.
  Status take_automatic_backup(metadata::Session& session, bool& is_store_full);
  Result<metadata::ImageRoot> take_backup(metadata::Session& session, const metadata::ImageRoot& prototype,
                                          const std::filesystem::path& path, bool& is_store_full);
  Result<metadata::ImageRoot> create_backup_root(metadata::Session& session, metadata::ImageRoot prototype,
                                                 const std::filesystem::path& path, bool& is_store_full,
                                                 const CallContext& context);

  Result<metadata::ImageRoot> store_image(metadata::ImageRoot root, const metadata::UploadPin& pin, ImageWriter& writer,
                                          const std::filesystem::path& path);
  // Returns how many it deleted.
  Result<size_t> delete_backups(const std::vector<metadata::ImageRoot>& backups, const BackupPredicate& is_selected);

  etcd::KeyValueStore& etcd_;
  store::ChunkStore& store_;
  BackupCatalog& catalog_;
  const ContextFactory contexts_;
};

}  // namespace sparsefs::maintenance
