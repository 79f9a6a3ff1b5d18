#include "metadata/session/restore_grace.h"

#include "etcd/restore_generation.h"

namespace sparsefs::metadata {
namespace {

// The sequence offset of the last restore that a collection has followed.
constexpr const char* kCollectedGenerationKey = "sparsefs-collected-generation";

}  // namespace

Result<std::optional<RestoreGrace>> find_restore_grace(etcd::KeyValueStore& etcd, const CallContext& context) {
  const etcd::Sequence sequence_offset = TRY(etcd::read_restore_generation(etcd, context)).sequence_offset;
  if (sequence_offset == 0) return std::nullopt;
  const std::optional<etcd::KeyValue> key = TRY(etcd.get(kCollectedGenerationKey, context));
  if (key && key->value == std::to_string(sequence_offset)) return std::nullopt;
  return RestoreGrace{sequence_offset,
                      etcd::require_mod_revision(kCollectedGenerationKey, key ? key->mod_revision : 0)};
}

Status end_restore_grace(etcd::KeyValueStore& etcd, const CallContext& context) {
  if (const std::optional<RestoreGrace> grace = TRY(find_restore_grace(etcd, context))) {
    TRY(etcd.execute({.on_success = {etcd::Put{kCollectedGenerationKey, std::to_string(grace->sequence_offset)}}},
                     context));
  }
  return {};
}

}  // namespace sparsefs::metadata
