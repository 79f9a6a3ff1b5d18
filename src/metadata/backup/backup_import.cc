#include "metadata/backup/backup_import.h"

#include "etcd/etcd_gateway.h"
#include "metadata/keys.h"

namespace sparsefs::metadata {

etcd::Put make_pending_import_put(etcd::Sequence restored_sequence) {
  return {keys::kBackupImport, etcd::Json{{"restored_sequence", restored_sequence}}.dump()};
}

Result<PendingImport> decode_pending_import(const etcd::KeyValue& key) {
  return etcd::decode_json(key.value, key.key, [&](const etcd::Json& json) {
    return PendingImport{json.at("restored_sequence"), key.mod_revision};
  });
}

std::optional<ImageRoot> convert_newer_automatic_backup(std::span<const ImageRoot> backups,
                                                        etcd::Sequence restored_sequence) {
  std::optional<ImageRoot> newest;
  for (const ImageRoot& backup : backups) {
    if (backup.is_automatic && backup.image && backup.sequence > restored_sequence) newest = backup;
  }
  if (newest) newest->was_automatic = std::exchange(newest->is_automatic, false);
  return newest;
}

Result<bool> import_backups(etcd::KeyValueStore& etcd, const PendingImport& pending,
                            std::span<const ImageRoot> stored_backups, const CallContext& context) {
  const etcd::Compare is_pending = etcd::require_mod_revision(keys::kBackupImport, pending.mod_revision);
  if (const auto converted = convert_newer_automatic_backup(stored_backups, pending.restored_sequence)) {
    TRY(etcd.execute({{is_pending}, {make_image_root_put(*converted)}}, context));
  }
  for (const ImageRoot& backup : stored_backups) {
    // A root that etcd has may have been converted.
    const etcd::Put root = make_image_root_put(backup);
    TRY(etcd.execute({{is_pending, etcd::require_absent(root.key)}, {root}}, context));
  }
  const etcd::Transaction completion{
      {is_pending}, {etcd::Delete{keys::kBackupImport}, etcd::make_prefix_delete(keys::kBackupReports)}};
  return TRY(etcd.execute(completion, context)).succeeded;
}

}  // namespace sparsefs::metadata
