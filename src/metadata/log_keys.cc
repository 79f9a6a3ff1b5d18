#include "metadata/log_keys.h"

#include "etcd/log_record.h"

namespace sparsefs::metadata {

Result<etcd::Sequence> confirm_updates(etcd::KeyValueStore& etcd, const CallContext& context) {
  if (etcd.get_format_version() < etcd::kMinLogFormatVersion) return 0;
  return TRY(etcd.execute({.confirmed_branch = etcd::Branch::kBoth}, context)).revision;
}

Status check_no_log_refusal(etcd::KeyValueStore& etcd, const CallContext& context) {
  const std::optional<etcd::KeyValue> refusal = TRY(etcd.get(keys::kLogRefusal, context));
  if (!refusal) return {};
  return make_error(ErrorCode::kConflict, "{}", refusal->value);
}

}  // namespace sparsefs::metadata
