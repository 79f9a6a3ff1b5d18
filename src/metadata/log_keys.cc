#include "metadata/log_keys.h"

#include "etcd/log_record.h"
#include "metadata/keys.h"

namespace sparsefs::metadata {

Result<etcd::Sequence> confirm_updates(etcd::KeyValueStore& etcd, const CallContext& context) {
  if (etcd.get_format_version() < etcd::kMinLogFormatVersion) return 0;
  return TRY(etcd.execute({.confirmed_branch = etcd::Branch::kBoth}, context)).revision;
}

Status refuse_etcd_without_log(etcd::KeyValueStore& etcd, const CallContext& context) {
  const std::optional<etcd::KeyValue> format = TRY(etcd.get(keys::kFormat, context));
  if (!format || etcd.get_format_version() >= etcd::kMinLogFormatVersion) return {};
  TRY(etcd.execute(
      {{etcd::require_mod_revision(keys::kFormat, format->mod_revision), etcd::require_absent(keys::kLogRefusal)},
       {etcd::Put{keys::kLogRefusal,
                  "etcd is from before the metadata log in the chunk store began. Run `sparsefs metadata "
                  "restore --from-store --overwrite`"}}},
      context));
  return {};
}

Status check_no_log_refusal(etcd::KeyValueStore& etcd, const CallContext& context) {
  const std::optional<etcd::KeyValue> refusal = TRY(etcd.get(keys::kLogRefusal, context));
  if (!refusal) return {};
  return make_error(ErrorCode::kConflict, "{}", refusal->value);
}

}  // namespace sparsefs::metadata
