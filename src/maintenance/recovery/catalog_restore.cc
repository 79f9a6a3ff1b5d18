#include "maintenance/recovery/catalog_restore.h"

#include <spdlog/spdlog.h>

#include "maintenance/backup/backup_catalog.h"
#include "maintenance/recovery/stored_backup.h"
#include "metadata/keys.h"
#include "store/policy/placement.h"
#include "store/s3/s3_deletion.h"

namespace sparsefs::maintenance {
namespace {

constexpr Duration kRestoreTimeout = std::chrono::minutes(30);
// A running store node notices within a few seconds that etcd has lost its data.
constexpr Duration kNodeReportTimeout = std::chrono::seconds(10);

Result<uint64_t> get_placement_version(std::span<const etcd::Put> keys) {
  const auto key = std::ranges::find(keys, metadata::keys::kStorePlacement, &etcd::Put::key);
  return key == keys.end() ? 0 : TRY(store::PlacementMap::parse(key->value)).version();
}

// Adds the chunk store's list of backups and its membership to `backup`, unless that is of another store.
Status add_store_state(const RecoverySource& source, metadata::BackupContents& backup) {
  if (!source.store_keys.empty() &&
      TRY(metadata::get_store_identity(source.store_keys)) != TRY(metadata::get_store_identity(backup.keys))) {
    return {};
  }
  // The nodes that have reported may all have been down since before the backup.
  const bool is_outdated = TRY(get_placement_version(source.store_keys)) < TRY(get_placement_version(backup.keys));
  for (const etcd::Put& key : is_outdated ? std::vector<etcd::Put>() : source.store_keys) {
    std::erase_if(backup.keys, [&](const etcd::Put& older) { return older.key == key.key; });
    backup.keys.push_back(key);
  }
  backup.store_sequence = source.sequence;
  for (const metadata::ImageRoot& root : source.backups) {
    backup.keys.push_back(metadata::make_image_root_put(root));
    backup.store_sequence = std::max(backup.store_sequence, root.sequence);
  }
  backup.is_listed = std::ranges::contains(source.backups, backup.sequence, &metadata::ImageRoot::sequence);
  backup.has_backup_list = source.is_complete && !is_outdated;
  return {};
}

Result<RecoverySource> read_source(const RestoreEnvironment& environment, etcd::KeyValueStore& etcd,
                                   const CallContext& context) {
  return TRY(open_backup_catalog(environment.store, environment.http, etcd, context))
      ->read_recovery_source(kNodeReportTimeout, context);
}

Result<metadata::BackupContents> read_from_store(const RestoreEnvironment& environment, etcd::KeyValueStore& etcd,
                                                 std::optional<etcd::Sequence> id) {
  const RecoverySource source = TRY(read_source(environment, etcd, environment.contexts.make_context()));
  metadata::BackupContents backup = TRY(read_stored_backup(*source.store, source.backups, id, environment.contexts));
  TRY(add_store_state(source, backup));
  return backup;
}

// A file restores without the chunk store too. Maintenance then imports the store's list of backups.
Result<metadata::BackupContents> read_from_file(const RestoreEnvironment& environment, etcd::KeyValueStore& etcd,
                                                const std::filesystem::path& path) {
  metadata::BackupContents backup = TRY(metadata::read_backup(path));
  const auto source =
      read_source(environment, etcd, environment.contexts.make_context().with_timeout(2 * kNodeReportTimeout));
  if (source) {
    TRY(add_store_state(*source, backup));
  } else {
    spdlog::warn("the restored cluster lists its backups only once maintenance reaches the chunk store: {}",
                 source.error().message);
    TRY(adopt_placement_map(environment.http, etcd, backup, environment.contexts.make_context()));
  }
  return backup;
}

Result<metadata::BackupContents> read_contents(const RestoreEnvironment& environment, etcd::KeyValueStore& etcd,
                                               const RestoreRequest& request) {
  const metadata::ImageRootList listed =
      TRY(metadata::list_image_roots(etcd, metadata::kBackupRootPrefix, environment.contexts.make_context()));
  metadata::BackupContents backup = TRY(request.path.empty() ? read_from_store(environment, etcd, request.backup_id)
                                                             : read_from_file(environment, etcd, request.path));
  backup.start_sequence = listed.sequence;
  const auto root = std::ranges::find(listed.roots, backup.sequence, &metadata::ImageRoot::sequence);
  if (root != listed.roots.end()) backup.root_key = metadata::make_image_root_put(*root).key;
  return backup;
}

}  // namespace

Result<std::vector<metadata::ImageRoot>> list_catalog_backups(const RestoreEnvironment& environment,
                                                              etcd::KeyValueStore& etcd) {
  return TRY(read_source(environment, etcd, environment.contexts.make_context())).backups;
}

Result<RestoreOutcome> restore_from_catalog(const RestoreEnvironment& environment, etcd::KeyValueStore& etcd,
                                            const RestoreRequest& request) {
  const CallContext context{make_deadline(kRestoreTimeout), Priority::kMaintenance,
                            environment.contexts.get_stop_token()};
  metadata::BackupContents backup = TRY(read_contents(environment, etcd, request));
  const bool was_retained = backup.root_key.has_value();
  const std::optional<bool> is_listed = backup.is_listed;
  const etcd::Sequence recorded_id = is_listed.value_or(false) ? store::kListedBackupId : backup.sequence;
  std::vector<etcd::KeyValue> deletion_records;
  if (environment.store.s3) {
    if (!TRY(etcd.get(metadata::keys::kS3Binding, context)))
      TRY(store::record_unknown_deletions(etcd, recorded_id, context));
    deletion_records = TRY(store::list_unknown_deletions(etcd, context));
    // A backup that this etcd took after the previous restore shares its data with the backup of that restore.
    std::erase_if(deletion_records,
                  [&](const etcd::KeyValue& record) { return was_retained && backup.sequence > record.mod_revision; });
  }
  metadata::BackupSummary summary = TRY(
      metadata::restore_contents(environment.http, environment.etcd, std::move(backup), request.overwrite, context));
  TRY(store::update_unknown_deletions(etcd, deletion_records, recorded_id, context));
  adopt_s3_prefix(environment);
  if (!was_retained) {
    // Without the bucket's list, `fsck` waits for the unknown deletions instead.
    const auto is_selected = [&](std::optional<etcd::Sequence> id) { return !id || !is_listed.value_or(true); };
    TRY(store::wait_for_pending_deletions(etcd, is_selected, environment.contexts));
  }
  return RestoreOutcome{RestoreOutcome::Kind::kWithoutLog,
                        {summary.sequence, summary.key_count, std::move(summary.newer_backup_ids)}};
}

}  // namespace sparsefs::maintenance
