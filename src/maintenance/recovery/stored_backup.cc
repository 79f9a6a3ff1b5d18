#include "maintenance/recovery/stored_backup.h"

#include "maintenance/backup/metadata_image.h"
#include "metadata/keys.h"
#include "store/cluster/placement_query.h"

namespace sparsefs::maintenance {

Result<metadata::BackupContents> read_stored_backup(store::ChunkStore& store,
                                                    const std::vector<metadata::ImageRoot>& backups,
                                                    std::optional<etcd::Sequence> id, const ContextFactory& contexts) {
  if (backups.empty()) return make_error(ErrorCode::kNotFound, "the chunk store lists no backup");
  const auto root = std::ranges::find(backups, id.value_or(backups.back().sequence), &metadata::ImageRoot::sequence);
  if (root == backups.end()) {
    return make_error(ErrorCode::kNotFound,
                      "the chunk store lists no backup {}; `sparsefs metadata backups --from-store` shows the list",
                      id.value_or(0));
  }
  metadata::BackupContents backup{root->sequence};
  const auto add_key = [&](const etcd::Put& key) {
    backup.keys.push_back(key);
    return Status();
  };
  if (const Status status = read_image(store, root->image.value(), add_key, contexts); !status) {
    return make_error(status.error().code, "nothing was restored, because backup {} is unreadable: {}", root->sequence,
                      status.error().message);
  }
  return backup;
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

void adopt_s3_prefix(const RestoreEnvironment& environment) {
  constexpr Duration kTimeout = std::chrono::seconds(30);
  if (!environment.store.s3) return;
  store::StoreOptions store_options = environment.store;
  store_options.adopts_prefix = true;
  // Unlike the client of the restore, this one writes log records.
  etcd::EtcdClient etcd(environment.http, {environment.etcd.endpoints});
  std::ignore = store::open_chunk_store(store_options, environment.http, etcd,
                                        environment.contexts.make_context().with_timeout(kTimeout));
}

}  // namespace sparsefs::maintenance
