#include "etcd/restore_generation.h"

#include "base/checksum.h"
#include "etcd/etcd_gateway.h"

namespace sparsefs::etcd {

// Release 0.1.0 knows no `min_format_version`, but prints the token at which its JSON parser fails. So the value starts
// with one line that is an unterminated JSON string.
std::string encode_restore_generation(const RestoreGeneration& generation) {
  Json json = {{"sequence_offset", generation.sequence_offset},
               {"is_restoring", generation.is_restoring},
               {"min_format_version", generation.min_format_version}};
  if (!generation.random_id.empty()) json["random_id"] = generation.random_id;
  if (generation.min_format_version == 1) return json.dump();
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

Result<RestoreGeneration> read_restore_generation(KeyValueStore& etcd, const CallContext& context) {
  const std::optional<KeyValue> key = TRY(etcd.get(kRestoreGenerationKey, context));
  return decode_restore_generation(key ? key->value : "");
}

Result<uint32_t> read_generation_tag(KeyValueStore& etcd, const CallContext& context) {
  const RestoreGeneration generation = TRY(read_restore_generation(etcd, context));
  return compute_crc32c(as_byte_span(std::format("{}/{}", generation.sequence_offset, generation.random_id))) | 1;
}

Status check_format_version(uint64_t version) {
  if (version <= kSupportedFormatVersion) return {};
  return make_error(ErrorCode::kUnsupported,
                    "the metadata has format version {}, and this sparsefs supports up to {}: upgrade it", version,
                    kSupportedFormatVersion);
}

}  // namespace sparsefs::etcd
