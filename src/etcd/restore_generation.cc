#include "etcd/restore_generation.h"

#include <format>

#include "etcd/etcd_gateway.h"

namespace sparsefs::etcd {

// A process of format version 1 knows no `min_format_version`, but prints the token at which its JSON parser fails. So
// later versions start the value with one line that is an unterminated JSON string.
std::string encode_restore_generation(const RestoreGeneration& generation) {
  Json json = {{"sequence_offset", generation.sequence_offset}, {"is_restoring", generation.is_restoring}};
  if (!generation.random_id.empty()) json["random_id"] = generation.random_id;
  if (generation.min_format_version == 1) return json.dump();
  json["min_format_version"] = generation.min_format_version;
  return std::format("\"the metadata has format version {}, and this sparsefs supports up to 1: upgrade it\n{}",
                     generation.min_format_version, json.dump());
}

Result<RestoreGeneration> decode_restore_generation(std::string_view value) {
  if (value.empty()) return RestoreGeneration();
  if (value.starts_with('"')) value.remove_prefix(value.find('\n') + 1);
  return decode_json(value, kRestoreGenerationKey, [](const Json& json) {
    return RestoreGeneration{json.at("sequence_offset"), json.at("is_restoring"),
                             json.value("min_format_version", uint64_t{1}), json.value("random_id", "")};
  });
}

Status check_format_version(uint64_t version) {
  if (version <= kSupportedFormatVersion) return {};
  return make_error(ErrorCode::kUnsupported,
                    "the metadata has format version {}, and this sparsefs supports up to {}: upgrade it", version,
                    kSupportedFormatVersion);
}

}  // namespace sparsefs::etcd
