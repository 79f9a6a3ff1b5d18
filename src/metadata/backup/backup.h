#pragma once

#include <filesystem>

#include "etcd/etcd_client.h"

// Copies the metadata out of etcd and back. What retains the file data of a backup is in metadata/backup/image_roots.h.
namespace sparsefs::metadata {

struct BackupSummary {
  etcd::Sequence sequence = 0;  // The backup is the metadata as of this sequence.
  uint64_t key_count = 0;
  std::vector<etcd::Sequence> newer_backup_ids;  // After a restore: the backups in etcd that are newer than `sequence`.
};

struct BackupContents {
  etcd::Sequence sequence = 0;
  std::vector<etcd::Put> keys;
  std::optional<std::string> root_key;           // The key of its image root, if etcd had one before `keys` were read.
  std::optional<etcd::Sequence> start_sequence;  // The target cluster's sequence before `keys` were read.
  bool has_backup_list = false;                  // `keys` includes the chunk store's whole list of backups.
  etcd::Sequence store_sequence = 0;             // The highest that the chunk store has recorded.
  std::optional<bool> is_listed;                 // Whether the chunk store's list has this backup, if it was read.
};

using BackupKeyVisitor = std::function<Status(const etcd::Put&)>;

// Returns the value for a copy of `key`, in which a sequence that its mod_revision implies is written out.
Result<std::string> get_portable_value(const etcd::KeyValue& key);

// Whether scan_backup_keys() visits `key`.
bool is_backup_key(std::string_view key);

// Visits, in key order, the names, attributes, heads, histories and store membership as of `sequence`. It leaves out
// the keys of running processes and the list of backups.
Status scan_backup_keys(etcd::KeyValueStore& etcd, etcd::Sequence sequence, const BackupKeyVisitor& visitor,
                        const CallContext& context);

// Writes those keys to `path`, atomically. A `sequence` of 0 is the current one.
Result<BackupSummary> write_backup(etcd::KeyValueStore& etcd, const std::filesystem::path& path,
                                   const CallContext& context, etcd::Sequence sequence = 0);
Result<BackupContents> read_backup(const std::filesystem::path& path);

// Returns a string that is equal for two sets of keys if they describe the same chunk store.
Result<std::string> get_store_identity(std::span<const etcd::Put> keys);

// For a cluster without a metadata log, or a copy that must leave the log alone; see maintenance/recovery/ otherwise.
// Replaces the metadata by `backup`, which fences every host, and starts a new restore generation. If etcd describes
// the same chunk store as `backup`, the store's membership and the list of backups stay. An automatic backup that is
// newer than `backup` becomes manual. Clients wait until the restore is complete; after a failure, run it again.
//
// Fails with kExists if etcd holds a filesystem, unless `overwrite`. Fails with kConflict if `backup.root_key` has been
// deleted, or once another restore has begun after `backup.start_sequence` or during this call.
Result<BackupSummary> restore_contents(net::HttpClient& http, etcd::EtcdOptions options, BackupContents backup,
                                       bool overwrite, const CallContext& context);
// Restores the backup file at `path`.
Result<BackupSummary> restore_backup(net::HttpClient& http, etcd::EtcdOptions options,
                                     const std::filesystem::path& path, bool overwrite, const CallContext& context);

}  // namespace sparsefs::metadata
