#include "maintenance/backup/recovery.h"

#include "maintenance/backup/metadata_image.h"
#include "metadata/keys.h"
#include "store/cluster/placement_query.h"

namespace sparsefs::maintenance {
namespace {

Result<uint64_t> get_placement_version(std::span<const etcd::Put> keys) {
  const auto key = std::ranges::find(keys, metadata::keys::kStorePlacement, &etcd::Put::key);
  return key == keys.end() ? 0 : TRY(store::PlacementMap::parse(key->value)).version();
}

}  // namespace

Result<metadata::BackupContents> read_stored_backup(const RecoverySource& source, std::optional<etcd::Sequence> id,
                                                    const ContextFactory& contexts) {
  if (source.backups.empty()) return make_error(ErrorCode::kNotFound, "the chunk store lists no backup");
  const auto root =
      std::ranges::find(source.backups, id.value_or(source.backups.back().sequence), &metadata::ImageRoot::sequence);
  if (root == source.backups.end()) {
    return make_error(ErrorCode::kNotFound,
                      "the chunk store lists no backup {}; `sparsefs metadata backups --from-store` shows the list",
                      id.value_or(0));
  }
  metadata::BackupContents backup{root->sequence};
  const auto add_key = [&](const etcd::Put& key) {
    backup.keys.push_back(key);
    return Status();
  };
  if (const Status status = read_image(*source.store, root->image.value(), add_key, contexts); !status) {
    return make_error(status.error().code, "nothing was restored, because backup {} is unreadable: {}", root->sequence,
                      status.error().message);
  }
  return backup;
}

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

Status adopt_placement_map(net::HttpClient& http, etcd::KeyValueStore& etcd, metadata::BackupContents& backup,
                           const CallContext& context) {
  const auto key = std::ranges::find(backup.keys, metadata::keys::kStorePlacement, &etcd::Put::key);
  if (key == backup.keys.end()) return {};
  const store::PlacementMap map = TRY(store::PlacementMap::parse(key->value));
  const store::PlacementMap newest_map = store::query_newest_placement_map(http, etcd, map, context);
  if (newest_map.version() > map.version()) key->value = newest_map.serialize();
  return {};
}

}  // namespace sparsefs::maintenance
