#include "maintenance/recovery/rollback_plan.h"

#include <ranges>

#include "etcd/log_record.h"
#include "maintenance/backup/metadata_image.h"
#include "maintenance/recovery/salvage.h"
#include "metadata/format_version.h"
#include "metadata/history/rollback_marks.h"
#include "metadata/keys.h"

namespace sparsefs::maintenance {
namespace {

namespace keys = metadata::keys;
using metadata::ImageRoot;

bool describes_store(const etcd::Put& key) { return key.key.starts_with(keys::kStore); }

Result<ImageRoot> store_preserved_backup(store::ChunkStore& store, std::span<const etcd::Put> present,
                                         etcd::Sequence sequence, format::UploadId upload_id,
                                         const ContextFactory& contexts) {
  ImageRoot root{.name = std::format("{}{:016x}", metadata::kBackupRootPrefix, sequence - 1),
                 .upload_id = upload_id,
                 .sequence = sequence,
                 .time = get_wall_time(),
                 .was_automatic = true};
  ImageWriter writer(store, upload_id, contexts);
  for (const etcd::Put& key : present) {
    if (!metadata::is_backup_key(key.key)) continue;
    TRY(writer.add_key(key));
    ++root.key_count;
  }
  root.image = TRY(writer.finish_image());
  return root;
}

// Sorts `durable_keys`. Of two equal keys, the earlier one stays.
void remove_duplicate_keys(std::vector<etcd::Put>& durable_keys) {
  std::ranges::stable_sort(durable_keys, {}, &etcd::Put::key);
  durable_keys.erase(std::ranges::unique(durable_keys, {}, &etcd::Put::key).begin(), durable_keys.end());
}

}  // namespace

Result<std::vector<ImageRoot>> decode_backup_roots(std::span<const etcd::Put> keys) {
  const std::string prefix = metadata::format_image_root_key(metadata::kBackupRootPrefix);
  std::vector<ImageRoot> roots;
  for (const etcd::Put& key : keys) {
    if (!key.key.starts_with(prefix)) continue;
    ImageRoot root = TRY(metadata::decode_image_root({key.key, key.value}));
    if (root.image) roots.push_back(std::move(root));
  }
  std::ranges::sort(roots, {}, &ImageRoot::sequence);
  return roots;
}

Result<RollbackPlan> plan_rollback(store::ChunkStore& store, std::vector<etcd::Put> present,
                                   metadata::BackupContents backup, etcd::Sequence sequence_offset,
                                   format::UploadId upload_id, const ContextFactory& contexts) {
  std::vector<ImageRoot> backups = TRY(decode_backup_roots(present));
  const bool is_listed = std::ranges::contains(backups, backup.sequence, &ImageRoot::sequence);
  RollbackPlan plan;
  if (const auto format = std::ranges::find(present, keys::kFormat, &etcd::Put::key); format != present.end()) {
    plan.keys.push_back(*format);
    backups.push_back(TRY(store_preserved_backup(store, present, sequence_offset, upload_id, contexts)));
    plan.keys.push_back(metadata::make_image_root_put(backups.back()));
  }
  plan.keys.push_back({keys::kFormat, metadata::encode_format_version(etcd::kMinLogFormatVersion)});
  for (const ImageRoot& root : backups) {
    if (!root.is_automatic && root.sequence > backup.sequence) plan.newer_backup_ids.push_back(root.sequence);
  }

  std::erase_if(backup.keys, [](const etcd::Put& key) { return !etcd::is_durable_key(key.key); });
  if (!is_listed) plan.damaged_files = TRY(salvage_keys(store, backups, upload_id, backup.keys, contexts));
  std::ranges::move(TRY(metadata::make_rollback_marks(present, backup.keys, backup.sequence, sequence_offset - 1)),
                    std::back_inserter(plan.keys));
  for (etcd::Put& key : present) {
    if (describes_store(key) || !metadata::is_backup_key(key.key)) plan.keys.push_back(std::move(key));
  }
  std::ranges::move(backup.keys, std::back_inserter(plan.keys));
  remove_duplicate_keys(plan.keys);
  return plan;
}

}  // namespace sparsefs::maintenance
