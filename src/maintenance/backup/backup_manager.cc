#include "maintenance/backup/backup_manager.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/metrics.h"
#include "etcd/compaction_hold.h"
#include "etcd/log_record.h"
#include "metadata/backup/backup_import.h"
#include "metadata/format_version.h"
#include "metadata/log_keys.h"

namespace sparsefs::maintenance {
namespace {

using metadata::ImageRoot;

bool is_replaced_by(const ImageRoot& older, const ImageRoot& newer) {
  return older.image && newer.image && older.sequence < newer.sequence && older.is_automatic == newer.is_automatic &&
         (newer.is_automatic || (!newer.label.empty() && older.label == newer.label));
}

void log_newer_backups(const std::vector<ImageRoot>& backups, etcd::Sequence restored_sequence) {
  for (const ImageRoot& backup : backups) {
    if (backup.sequence <= restored_sequence) continue;
    spdlog::warn(
        "backup {0} is newer than the metadata, which was recovered as of sequence {1}: `sparsefs metadata restore "
        "--from-store --id {0} --overwrite` restores it, and `sparsefs metadata delete-backup {0}` releases its data",
        backup.sequence, restored_sequence);
  }
}

}  // namespace

bool BackupManager::has_log() { return etcd_.get_format_version() >= etcd::kMinLogFormatVersion; }

Status BackupManager::publish_backups(const metadata::ImageRootList& backups, const CallContext& context) {
  if (!has_log()) return catalog_.publish_backups(backups, context);
  TRY(metadata::confirm_updates(etcd_, context));
  return {};
}

Result<metadata::ImageRootList> BackupManager::list_backups() {
  for (const CallContext context = contexts_.make_context();;) {
    metadata::ImageRootList list = TRY(metadata::list_image_roots(etcd_, metadata::kBackupRootPrefix, context));
    if (!list.pending_import) return list;
    const std::vector<ImageRoot> stored_backups = TRY(catalog_.read_backups(context));
    if (TRY(metadata::import_backups(etcd_, *list.pending_import, stored_backups, context))) {
      log_newer_backups(stored_backups, list.pending_import->restored_sequence);
    }
  }
}

Result<ImageRoot> BackupManager::take_manual_backup(metadata::Session& session, const std::string& label,
                                                    const std::filesystem::path& path) {
  const auto is_counted = [&](const ImageRoot& backup) {
    return !backup.is_automatic && (label.empty() || backup.label != label);
  };
  if (std::cmp_greater_equal(std::ranges::count_if(TRY(list_backups()).roots, is_counted), kMaxBackupCount)) {
    return make_error(
        ErrorCode::kTooLarge,
        "the cluster has {} backups, which is the limit: remove one with `sparsefs metadata delete-backup`",
        kMaxBackupCount);
  }
  bool is_store_full = false;
  return take_backup(session, {.label = label}, path, is_store_full);
}

Status BackupManager::replace_automatic_backup(metadata::Session& session) {
  bool is_store_full = false;
  return take_automatic_backup(session, is_store_full);
}

Status BackupManager::take_automatic_backup(metadata::Session& session, bool& is_store_full) {
  const ImageRoot backup = TRY(take_backup(session, {.is_automatic = true}, {}, is_store_full));
  get_counter("automatic_backups", "Automatic metadata backups that this process took").Increment();
  spdlog::info("took automatic backup {} of {} keys", backup.sequence, backup.key_count);
  return {};
}

Result<bool> BackupManager::replace_automatic_backup_if_due(metadata::Session& session, Duration interval,
                                                            Timestamp now) {
  std::vector<ImageRoot> backups = TRY(list_backups()).roots;
  std::erase_if(backups, [](const ImageRoot& backup) { return !backup.is_automatic || !backup.image; });
  if (!backups.empty() && std::chrono::abs(now - backups.back().time) < interval) {
    const Status is_current = etcd_.check_sequence(backups.back().sequence, contexts_.make_context());
    if (!has_error_code(is_current, ErrorCode::kConflict)) return is_current.transform([] { return false; });
  }
  TRY(replace_automatic_backup(session));
  return true;
}

Status BackupManager::release_automatic_backup(metadata::Session& session) {
  const std::vector<ImageRoot> backups = TRY(list_backups()).roots;
  if (std::ranges::none_of(backups, &ImageRoot::is_automatic)) return {};
  bool is_store_full = false;
  Status status = take_automatic_backup(session, is_store_full);
  if (!is_store_full) return status;
  spdlog::warn("the store is full, so the automatic backup is deleted before its successor is taken");
  TRY(delete_backups(backups, &ImageRoot::is_automatic));
  return {};
}

Result<ImageRoot> BackupManager::take_backup(metadata::Session& session, const ImageRoot& prototype,
                                             const std::filesystem::path& path, bool& is_store_full) {
  const CallContext context = contexts_.make_context();
  TRY(etcd::retry_with_compaction_hold(
      etcd_, context, [&](const CallContext& attempt) { return metadata::raise_format_version(etcd_, attempt); }));
  // Fails if the store is not this cluster's, or does not list the last backup yet, so that backups cannot pile up.
  const Status publication = publish_backups(TRY(list_backups()), context);
  is_store_full = has_error_code(publication, ErrorCode::kNoSpace);
  if (has_error_code(publication, ErrorCode::kUnavailable)) {
    // A node on a full copy-on-write filesystem cannot record a backup until this store has space again.
    const auto usage = store_.get_usage(contexts_.make_context());
    is_store_full = usage && usage->available_bytes < format::kMaxChunkSize;
  }
  TRY(publication);
  ImageRoot backup = TRY(etcd::retry_with_compaction_hold(etcd_, context, [&](const CallContext& attempt) {
    return create_backup_root(session, prototype, path, is_store_full, attempt);
  }));
  TRY(delete_replaced_backups());
  return backup;
}

Result<ImageRoot> BackupManager::create_backup_root(metadata::Session& session, ImageRoot prototype,
                                                    const std::filesystem::path& path, bool& is_store_full,
                                                    const CallContext& context) {
  const std::shared_ptr<metadata::UploadPin> pin = TRY(session.create_upload_pin(context));
  prototype.name = std::format("{}{:016x}", metadata::kBackupRootPrefix, pin->get_upload_id());
  prototype.time = get_wall_time();
  const ImageRoot pending = TRY(metadata::begin_image_root(etcd_, std::move(prototype), *pin, context));
  ImageWriter writer(store_, pending.upload_id, contexts_);
  Result<ImageRoot> backup = store_image(pending, *pin, writer, path);
  is_store_full = writer.is_store_full();
  // If this fails too, the next collection deletes the root.
  if (!backup) std::ignore = metadata::delete_image_root(etcd_, pending, contexts_.make_context());
  return backup;
}

Result<ImageRoot> BackupManager::store_image(ImageRoot root, const metadata::UploadPin& pin, ImageWriter& writer,
                                             const std::filesystem::path& path) {
  if (!path.empty()) TRY(metadata::write_backup(etcd_, path, contexts_.make_context(), root.sequence));
  const auto add_key = [&](const etcd::Put& key) {
    ++root.key_count;
    return writer.add_key(key);
  };
  TRY(metadata::scan_backup_keys(etcd_, root.sequence, add_key, contexts_.make_context()));
  root.image = TRY(writer.finish_image());
  TRY(publish_image(etcd_, store_, root, pin, contexts_.make_context()));
  return root;
}

Status BackupManager::delete_replaced_backups() {
  const metadata::ImageRootList backups = TRY(list_backups());
  TRY(publish_backups(backups, contexts_.make_context()));
  TRY(delete_backups(backups.roots, [&](const ImageRoot& older) {
    return std::ranges::any_of(backups.roots, [&](const ImageRoot& newer) { return is_replaced_by(older, newer); });
  }));
  return {};
}

Status BackupManager::delete_backup(etcd::Sequence id) {
  const std::vector<ImageRoot> backups = TRY(list_backups()).roots;
  if (!has_log()) TRY(catalog_.check_ownership(contexts_.make_context()));
  if (TRY(delete_backups(backups, [&](const ImageRoot& backup) { return backup.sequence == id; })) > 0) return {};
  return make_error(ErrorCode::kNotFound, "there is no backup {}; `sparsefs metadata backups` lists them", id);
}

Result<size_t> BackupManager::delete_backups(const std::vector<ImageRoot>& backups,
                                             const BackupPredicate& is_selected) {
  size_t count = 0;
  for (const ImageRoot& backup : backups | std::views::filter(is_selected)) {
    TRY(metadata::delete_image_root(etcd_, backup, contexts_.make_context()));
    ++count;
  }
  if (count > 0) TRY(publish_backups(TRY(list_backups()), contexts_.make_context()));
  return count;
}

}  // namespace sparsefs::maintenance
