#include "metadata/missing_checksums.h"

#include "base/context_factory.h"
#include "etcd/compaction_hold.h"
#include "etcd/log_record.h"
#include "etcd/record_checksum.h"
#include "metadata/backup/backup.h"
#include "metadata/keys.h"

namespace sparsefs::metadata {
namespace {

// Empty. It is in no backup, so a restore into a new etcd repeats the pass.
constexpr const char* kCompletionKey = "sparsefs-checksums-complete";
constexpr size_t kMaxBatchSize = 512 * kKiB;

// One read tests the whole batch. A key that has changed since the scan has got its checksum by that.
Status rewrite_batch(etcd::KeyValueStore& etcd, const std::vector<etcd::KeyValue>& batch,
                     const ContextFactory& contexts) {
  etcd::Transaction test;
  for (const etcd::KeyValue& key : batch) test.conditions.push_back(etcd::require_checksum(key.key, key.value));
  if (batch.empty() || TRY(etcd.execute(test, contexts.make_context())).succeeded) return {};
  for (const etcd::KeyValue& key : batch) {
    etcd::Compare has_no_checksum = etcd::require_checksum(key.key, key.value);
    has_no_checksum.comparison = etcd::Compare::Operator::kGreater;
    TRY(etcd.execute({{etcd::require_mod_revision(key.key, key.mod_revision), has_no_checksum},
                      {etcd::Put{key.key, TRY(get_portable_value(key))}}},
                     contexts.make_context()));
  }
  return {};
}

Status rewrite_records(etcd::KeyValueStore& etcd, const CallContext& context) {
  const ContextFactory contexts(context);
  std::vector<etcd::KeyValue> batch;
  size_t batch_size = 0;
  const auto add_key = [&](const etcd::KeyValue& key) -> Status {
    if (!etcd::is_durable_key(key.key) || !etcd::needs_record_checksum(key.key, key.value)) return {};
    batch.push_back(key);
    batch_size += key.key.size() + key.value.size();
    if (batch.size() < etcd::kMaxOperationCount && batch_size < kMaxBatchSize) return {};
    batch_size = 0;
    return rewrite_batch(etcd, std::exchange(batch, {}), contexts);
  };
  TRY(etcd.scan(keys::kAll, 0, add_key, context));
  TRY(rewrite_batch(etcd, batch, contexts));
  TRY(etcd.execute({.on_success = {etcd::Put{kCompletionKey}}}, contexts.make_context()));
  return {};
}

}  // namespace

Status add_missing_checksums(etcd::KeyValueStore& etcd, const CallContext& context) {
  if (etcd.get_format_version() < etcd::kMinLogFormatVersion || TRY(etcd.get(kCompletionKey, context))) return {};
  return etcd::retry_with_compaction_hold(etcd, context,
                                          [&](const CallContext& attempt) { return rewrite_records(etcd, attempt); });
}

}  // namespace sparsefs::metadata
