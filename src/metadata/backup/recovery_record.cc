#include "metadata/backup/recovery_record.h"

#include "base/checksum.h"
#include "etcd/etcd_gateway.h"

namespace sparsefs::metadata {
namespace {

constexpr uint64_t kRecordVersion = 1;
constexpr const char* kChecksumField = "checksum";  // Release 0.3.0 neither writes nor reads it.

uint32_t compute_checksum(etcd::Json json) {
  json.erase(kChecksumField);
  return compute_crc32c(as_byte_span(json.dump()));
}

}  // namespace

std::string encode_recovery_record(const RecoveryRecord& record) {
  etcd::Json backups = etcd::Json::object();
  for (const ImageRoot& backup : record.backups) {
    const etcd::Put root = make_image_root_put(backup);
    backups[root.key] = root.value;
  }
  etcd::Json json{{"version", kRecordVersion},
                  {"sequence", record.sequence},
                  {"placement_map", record.placement_map},
                  {"backups", std::move(backups)}};
  if (record.has_log) json["has_log"] = true;
  json[kChecksumField] = compute_checksum(json);
  return json.dump();
}

Result<RecoveryRecord> decode_recovery_record(std::string_view text, std::string_view description,
                                              bool verifies_checksum) {
  RecoveryRecord record;
  std::map<std::string, std::string> roots;
  bool is_intact = true;
  const uint64_t version = TRY(etcd::decode_json(text, description, [&](const etcd::Json& json) {
    if (json.at("version") == kRecordVersion) {
      is_intact = !json.contains(kChecksumField) || json.at(kChecksumField) == compute_checksum(json);
      record = {json.at("sequence"), json.at("placement_map"), {}, json.value("has_log", false)};
      json.at("backups").get_to(roots);
    }
    return json.at("version").get<uint64_t>();
  }));
  if (version != kRecordVersion) {
    return make_error(ErrorCode::kUnsupported, "{} has version {}, and this sparsefs supports up to {}", description,
                      version, kRecordVersion);
  }
  if (verifies_checksum && !is_intact)
    return make_error(ErrorCode::kCorrupt, "{} does not match its checksum", description);
  for (const auto& [key, value] : roots) record.backups.push_back(TRY(decode_image_root({key, value})));
  std::ranges::sort(record.backups, {}, &ImageRoot::sequence);
  return record;
}

}  // namespace sparsefs::metadata
