#include "metadata/backup/backup.h"

#include <ranges>
#include <set>

#include "base/file.h"
#include "base/hash.h"
#include "etcd/compaction_hold.h"
#include "etcd/etcd_gateway.h"
#include "etcd/log_record.h"
#include "metadata/backup/backup_import.h"
#include "metadata/backup/image_roots.h"
#include "metadata/backup/restore_steps.h"
#include "metadata/format_version.h"
#include "metadata/keys.h"
#include "metadata/records.h"

namespace sparsefs::metadata {
namespace {

// A backup is JSON lines: a header, one [key, value] pair in base64 per key, and the hash of all lines before.
constexpr uint64_t kBackupVersion = 1;

std::string format_checksum_line(std::string_view lines) {
  return etcd::Json{{"blake3", encode_hex(compute_hash({as_byte_span(lines)}).bytes)}}.dump() + '\n';
}

std::string format_backup_root_prefix() { return std::format("{}{}", keys::kImageRoots, kBackupRootPrefix); }

bool is_excluded_key(std::string_view key) {
  if (!key.starts_with(keys::kAll)) return true;
  static const std::string kBackupRoots = format_backup_root_prefix();
  static const auto kPrefixes = std::to_array<std::string_view>(
      {keys::kHosts, keys::kPins, keys::kReaders, keys::kRequestSlots, keys::kCommitWaiters, keys::kChanges,
       keys::kBackupCopies, keys::kBackupReports, keys::kBackupImport, keys::kSpaceRequest, kBackupRoots});
  return std::ranges::any_of(kPrefixes, [&](std::string_view prefix) { return key.starts_with(prefix); });
}

// The prefixes, in order, whose keys describe the present contents of the chunk store rather than the filesystem.
std::vector<std::string> list_store_prefixes() { return {format_backup_root_prefix(), keys::kStore}; }

// Returns the keys under list_store_prefixes(), if they describe the store of `backup`.
Result<std::optional<std::set<std::string>>> list_retained_keys(etcd::KeyValueStore& etcd, const BackupContents& backup,
                                                                const CallContext& context) {
  std::vector<etcd::Put> current;
  const auto add_key = [&](const etcd::KeyValue& key) {
    current.push_back({key.key, key.value});
    return Status();
  };
  for (const std::string& prefix : list_store_prefixes()) TRY(etcd.scan(prefix, 0, add_key, context));
  if (TRY(get_store_identity(current)) != TRY(get_store_identity(backup.keys))) return std::nullopt;
  return current | std::views::transform(&etcd::Put::key) | std::ranges::to<std::set>();
}

// Makes `backup` store a newer automatic backup as a manual one, and returns the IDs of all newer backups. Call it
// after begin_restore(), when the list in etcd can no longer change.
Result<std::vector<etcd::Sequence>> preserve_newer_backups(etcd::KeyValueStore& etcd, BackupContents& backup,
                                                           const CallContext& context) {
  std::vector<ImageRoot> roots = TRY(list_image_roots(etcd, kBackupRootPrefix, context)).roots;
  const std::string prefix = format_backup_root_prefix();
  for (const etcd::Put& key : backup.keys) {
    if (key.key.starts_with(prefix)) roots.push_back(TRY(decode_image_root({key.key, key.value})));
  }
  std::erase_if(roots, [&](const ImageRoot& root) { return !root.image || root.sequence <= backup.sequence; });
  std::ranges::sort(roots, {}, &ImageRoot::sequence);
  if (const auto converted = convert_newer_automatic_backup(roots, backup.sequence)) {
    etcd::Put root = make_image_root_put(*converted);
    std::erase_if(backup.keys, [&](const etcd::Put& key) { return key.key == root.key; });
    backup.keys.push_back(std::move(root));
  }
  return roots | std::views::transform(&ImageRoot::sequence) | std::ranges::to<std::vector>();
}

}  // namespace

bool is_backup_key(std::string_view key) { return !is_excluded_key(key); }

Result<std::string> get_portable_value(const etcd::KeyValue& key) {
  return keys::is_head_or_history_entry(key.key) ? encode_commit(TRY(decode_commit(key))) : key.value;
}

Status scan_backup_keys(etcd::KeyValueStore& etcd, etcd::Sequence sequence, const BackupKeyVisitor& visitor,
                        const CallContext& context) {
  const auto visit_key = [&](const etcd::KeyValue& key) -> Status {
    return is_excluded_key(key.key) ? Status() : visitor({key.key, TRY(get_portable_value(key))});
  };
  return etcd.scan(keys::kAll, sequence, visit_key, context);
}

Result<BackupSummary> write_backup(etcd::KeyValueStore& etcd, const std::filesystem::path& path,
                                   const CallContext& context, etcd::Sequence sequence) {
  TRY(read_format_version(etcd, context));
  if (sequence == 0) {
    return etcd::retry_with_compaction_hold(etcd, context, [&](const CallContext& attempt) -> Result<BackupSummary> {
      const etcd::Sequence current = TRY(etcd.execute({.on_success = {etcd::Get{keys::kFormat}}}, attempt)).revision;
      return write_backup(etcd, path, attempt, current);
    });
  }
  BackupSummary summary{sequence};
  std::string text = etcd::Json{{"sparsefs_backup_version", kBackupVersion}, {"sequence", sequence}}.dump() + '\n';
  const auto append_key = [&](const etcd::Put& key) {
    text += etcd::Json::array({etcd::encode_base64(key.key), etcd::encode_base64(key.value)}).dump() + '\n';
    ++summary.key_count;
    return Status();
  };
  TRY(scan_backup_keys(etcd, sequence, append_key, context));
  text += format_checksum_line(text);
  TRY(write_file(path, text));
  return summary;
}

Result<BackupContents> read_backup(const std::filesystem::path& path) {
  const std::string text = TRY(read_file(path));
  const size_t header_size = text.find('\n') + 1;
  const auto [version, sequence] = TRY(etcd::decode_json(
      text.substr(0, header_size), std::format("the backup header of {}", path.string()), [](const etcd::Json& header) {
        return std::pair<uint64_t, etcd::Sequence>(header.at("sparsefs_backup_version"), header.at("sequence"));
      }));
  if (version > kBackupVersion) {
    return make_error(ErrorCode::kUnsupported, "{} has backup version {}, and this sparsefs supports up to {}",
                      path.string(), version, kBackupVersion);
  }
  const std::string_view lines = std::string_view(text).substr(0, text.rfind('\n', text.size() - 2) + 1);
  if (lines.empty() || text.substr(lines.size()) != format_checksum_line(lines)) {
    return make_error(ErrorCode::kCorrupt, "{} is truncated or corrupt: its checksum does not match", path.string());
  }
  BackupContents backup{sequence};
  for (const auto line : lines.substr(header_size) | std::views::split('\n')) {
    if (line.empty()) continue;
    backup.keys.push_back(TRY(etcd::decode_json(std::string_view(line), path.string(), [](const etcd::Json& pair) {
      return etcd::Put{etcd::decode_base64(pair.at(0).get<std::string>()),
                       etcd::decode_base64(pair.at(1).get<std::string>())};
    })));
  }
  return backup;
}

Result<std::string> get_store_identity(std::span<const etcd::Put> keys) {
  for (const etcd::Put& key : keys) {
    if (key.key != keys::kStorePlacement && key.key != keys::kS3Binding) continue;
    return etcd::decode_json(key.value, key.key,
                             [](const etcd::Json& json) { return json.at("cluster_id").get<std::string>(); });
  }
  return std::string();
}

Result<BackupSummary> restore_contents(net::HttpClient& http, etcd::EtcdOptions options, BackupContents backup,
                                       bool overwrite, const CallContext& context) {
  const auto backup_format = std::ranges::find(backup.keys, keys::kFormat, &etcd::Put::key);
  if (backup_format == backup.keys.end()) return make_error(ErrorCode::kCorrupt, "the backup holds no filesystem");
  etcd::RestoreGeneration generation{.is_restoring = true,
                                     .min_format_version = TRY(decode_format_version(backup_format->value))};
  options.is_restorer = true;
  etcd::EtcdClient etcd(http, std::move(options));
  etcd::Transaction read;
  const auto format_key = read.add_get({keys::kFormat});
  const auto generation_key = read.add_get({etcd::kRestoreGenerationKey});
  const auto current = TRY(etcd.execute(read, context));
  if (!overwrite && current.find_key(format_key) != nullptr) {
    return make_error(ErrorCode::kExists, "the etcd cluster already holds a filesystem");
  }
  const etcd::KeyValue* previous = current.find_key(generation_key);
  const auto previous_generation = TRY(etcd::decode_restore_generation(previous == nullptr ? "" : previous->value));
  if (backup.start_sequence && *backup.start_sequence <= previous_generation.sequence_offset) {
    return make_superseded_error();
  }
  // The chunk store and the backups that stay may have the newer format.
  generation.min_format_version = std::max(generation.min_format_version, previous_generation.min_format_version);
  generation.sequence_offset =
      choose_sequence_offset(std::max({backup.sequence, backup.store_sequence, current.revision}));
  generation.random_id = generate_random_id();

  BackupSummary summary{backup.sequence, backup.keys.size()};
  const auto retained_keys = TRY(list_retained_keys(etcd, backup, context));
  // The list of an intact cluster is newer than the one in `backup`, which may have a root that was deleted since.
  if (retained_keys && current.find_key(format_key) != nullptr && !previous_generation.is_restoring) {
    std::erase_if(backup.keys,
                  [prefix = format_backup_root_prefix()](const etcd::Put& key) { return key.key.starts_with(prefix); });
  }
  if (!backup.has_backup_list && generation.min_format_version < etcd::kMinLogFormatVersion) {
    backup.keys.push_back(make_pending_import_put(backup.sequence));
  }
  if (retained_keys) std::erase_if(backup.keys, [&](const etcd::Put& key) { return retained_keys->contains(key.key); });
  TRY(begin_restore(etcd, previous == nullptr ? 0 : previous->mod_revision, generation,
                    make_filesystem_deletions(retained_keys ? list_store_prefixes() : std::vector<std::string>()),
                    backup.root_key, context));
  summary.newer_backup_ids = TRY(preserve_newer_backups(etcd, backup, context));
  TRY(put_restored_keys(etcd, generation, std::move(backup.keys), context));
  TRY(finish_restore(etcd, generation, context));
  return summary;
}

Result<BackupSummary> restore_backup(net::HttpClient& http, etcd::EtcdOptions options,
                                     const std::filesystem::path& path, bool overwrite, const CallContext& context) {
  return restore_contents(http, std::move(options), TRY(read_backup(path)), overwrite, context);
}

}  // namespace sparsefs::metadata
