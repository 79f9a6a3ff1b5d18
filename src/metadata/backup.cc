#include "metadata/backup.h"

#include <ranges>

#include "base/file.h"
#include "etcd/etcd_gateway.h"
#include "etcd/restore_generation.h"
#include "metadata/format_version.h"
#include "metadata/keys.h"
#include "metadata/records.h"

namespace sparsefs::metadata {
namespace {

// A backup is JSON lines: a header, one [key, value] pair in base64 per key, and the hash of all lines before.
constexpr uint64_t kBackupVersion = 1;
constexpr size_t kMaxBatchSize = 512 * kKiB;

std::string format_checksum_line(std::string_view lines) {
  return etcd::Json{{"blake3", encode_hex(compute_hash({as_byte_span(lines)}).bytes)}}.dump() + '\n';
}

bool is_session_key(std::string_view key) {
  return std::ranges::any_of(std::array{keys::kHosts, keys::kPins, keys::kReaders, keys::kRequestSlots},
                             [&](std::string_view table) { return key.starts_with(table); });
}

// A restored key has a new revision, so a sequence that is implied by the old one has to be written out.
Result<std::string> get_portable_value(const etcd::KeyValue& key) {
  const bool is_commit = (key.key.starts_with(keys::kInodes) && key.key.ends_with("/head")) ||
                         (key.key.starts_with(keys::kHistories) && !keys::is_trimmed_head(key.key));
  return is_commit ? encode_commit(TRY(decode_commit(key))) : key.value;
}

struct Backup {
  etcd::Sequence sequence = 0;
  std::vector<etcd::Put> keys;
};

Result<Backup> read_backup(const std::filesystem::path& path) {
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
  Backup backup{sequence};
  for (const auto line : lines.substr(header_size) | std::views::split('\n')) {
    if (line.empty()) continue;
    const etcd::Put& key = backup.keys.emplace_back(
        TRY(etcd::decode_json(std::string_view(line), path.string(), [](const etcd::Json& pair) {
          return etcd::Put{etcd::decode_base64(pair.at(0).get<std::string>()),
                           etcd::decode_base64(pair.at(1).get<std::string>())};
        })));
    if (key.key == keys::kFormat) TRY(decode_format_version(key.value));
  }
  return backup;
}

// Returns an offset above every sequence issued so far, by a lost cluster too. No cluster makes an update per
// microsecond, so the time in microseconds exceeds the sequences of any generation that began earlier, such as that of
// an earlier restore of the same backup. The margin covers the generation of the backup whatever the clock says.
etcd::Sequence choose_sequence_offset(etcd::Sequence highest_known) {
  constexpr etcd::Sequence kMargin = etcd::Sequence{1} << 32;
  const auto now = std::chrono::duration_cast<std::chrono::microseconds>(get_wall_time().time_since_epoch());
  return std::max(static_cast<etcd::Sequence>(now.count()), highest_known + kMargin);
}

// Stores `generation` and deletes the filesystem, once. `previous` is the generation key as last read, if it exists. A
// resent copy may already carry the new generation, and without its own condition would delete restored keys if it
// arrived late.
Status begin_restore(etcd::KeyValueStore& etcd, const std::vector<etcd::KeyValue>& previous,
                     const etcd::RestoreGeneration& generation, const CallContext& context) {
  const auto result = TRY(etcd.execute(
      {{etcd::require_mod_revision(etcd::kRestoreGenerationKey, previous.empty() ? 0 : previous.front().mod_revision)},
       {etcd::Put{etcd::kRestoreGenerationKey, etcd::encode_restore_generation(generation)},
        etcd::make_prefix_delete(keys::kAll)},
       {etcd::Get{etcd::kRestoreGenerationKey}}},
      context));
  if (result.succeeded || result.results.at(0).at(0).value == etcd::encode_restore_generation(generation)) return {};
  return make_error(ErrorCode::kConflict, "another metadata restore has just started");
}

}  // namespace

Result<BackupSummary> write_backup(etcd::KeyValueStore& etcd, const std::filesystem::path& path,
                                   const CallContext& context) {
  const auto format = TRY(etcd.execute({.on_success = {etcd::Get{keys::kFormat}}}, context));
  if (format.results.at(0).empty()) return make_error(ErrorCode::kNotFound, "the etcd cluster holds no filesystem");
  TRY(decode_format_version(format.results[0].front().value));

  BackupSummary summary{format.revision};
  std::string text =
      etcd::Json{{"sparsefs_backup_version", kBackupVersion}, {"sequence", summary.sequence}}.dump() + '\n';
  const auto append_key = [&](const etcd::KeyValue& key) -> Status {
    if (is_session_key(key.key)) return {};
    text +=
        etcd::Json::array({etcd::encode_base64(key.key), etcd::encode_base64(TRY(get_portable_value(key)))}).dump() +
        '\n';
    ++summary.key_count;
    return {};
  };
  TRY(etcd.scan(keys::kAll, summary.sequence, append_key, context));
  text += format_checksum_line(text);
  TRY(write_file(path, text));
  return summary;
}

Result<BackupSummary> restore_backup(net::HttpClient& http, etcd::EtcdOptions options,
                                     const std::filesystem::path& path, bool overwrite, const CallContext& context) {
  Backup backup = TRY(read_backup(path));
  options.is_restorer = true;
  etcd::EtcdClient etcd(http, std::move(options));
  const auto current =
      TRY(etcd.execute({.on_success = {etcd::Get{keys::kFormat}, etcd::Get{etcd::kRestoreGenerationKey}}}, context));
  if (!overwrite && !current.results.at(0).empty()) {
    return make_error(ErrorCode::kExists, "the etcd cluster already holds a filesystem");
  }

  // Each transaction is conditional on the generation, so no delayed duplicate applies after the generation has
  // changed.
  etcd::RestoreGeneration generation{choose_sequence_offset(std::max(backup.sequence, current.revision)), true};
  TRY(begin_restore(etcd, current.results.at(1), generation, context));
  etcd::Transaction batch;
  size_t batch_size = 0;
  for (etcd::Put& key : backup.keys) {
    batch_size += key.key.size() + key.value.size();
    batch.on_success.emplace_back(std::move(key));
    if (batch.on_success.size() < etcd::kMaxOperationCount && batch_size < kMaxBatchSize) continue;
    TRY(etcd.execute(std::exchange(batch, {}), context));
    batch_size = 0;
  }
  batch.conditions = {{.key = etcd::kRestoreGenerationKey,
                       .target = etcd::Compare::Target::kValue,
                       .value = etcd::encode_restore_generation(generation)}};
  generation.is_restoring = false;
  batch.on_success.emplace_back(etcd::Put{etcd::kRestoreGenerationKey, etcd::encode_restore_generation(generation)});
  TRY(etcd.execute(batch, context));
  return BackupSummary{backup.sequence, backup.keys.size()};
}

}  // namespace sparsefs::metadata
