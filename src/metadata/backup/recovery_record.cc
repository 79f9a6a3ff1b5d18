#include "metadata/backup/recovery_record.h"

#include "etcd/etcd_gateway.h"

namespace sparsefs::metadata {
namespace {

constexpr uint64_t kRecordVersion = 1;

}  // namespace

std::string encode_recovery_record(const RecoveryRecord& record) {
  etcd::Json backups = etcd::Json::object();
  for (const ImageRoot& backup : record.backups) {
    const etcd::Put root = make_image_root_put(backup);
    backups[root.key] = root.value;
  }
  return etcd::Json{{"version", kRecordVersion},
                    {"sequence", record.sequence},
                    {"placement_map", record.placement_map},
                    {"backups", std::move(backups)}}
      .dump();
}

Result<RecoveryRecord> decode_recovery_record(std::string_view text, std::string_view description) {
  RecoveryRecord record;
  std::map<std::string, std::string> roots;
  const uint64_t version = TRY(etcd::decode_json(text, description, [&](const etcd::Json& json) {
    if (json.at("version") == kRecordVersion) {
      record = {json.at("sequence"), json.at("placement_map")};
      json.at("backups").get_to(roots);
    }
    return json.at("version").get<uint64_t>();
  }));
  if (version != kRecordVersion) {
    return make_error(ErrorCode::kUnsupported, "{} has version {}, and this sparsefs supports up to {}", description,
                      version, kRecordVersion);
  }
  for (const auto& [key, value] : roots) record.backups.push_back(TRY(decode_image_root({key, value})));
  std::ranges::sort(record.backups, {}, &ImageRoot::sequence);
  return record;
}

}  // namespace sparsefs::metadata
