#include "etcd/restore_generation.h"

#include "etcd/etcd_gateway.h"

namespace sparsefs::etcd {

std::string encode_restore_generation(const RestoreGeneration& generation) {
  Json json = {{"sequence_offset", generation.sequence_offset},
               {"is_restoring", generation.is_restoring},
               {"min_format_version", generation.min_format_version}};
  if (!generation.random_id.empty()) json["random_id"] = generation.random_id;
  return json.dump();
}

Result<RestoreGeneration> decode_restore_generation(std::string_view value) {
  if (value.empty()) return RestoreGeneration();
  // Release 0.2.0 stored a line of text before the JSON object.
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
