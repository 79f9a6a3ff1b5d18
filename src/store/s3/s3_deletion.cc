#include "store/s3/s3_deletion.h"

#include <spdlog/spdlog.h>

#include "base/word_reader.h"
#include "etcd/log_record.h"
#include "metadata/keys.h"

namespace sparsefs::store {
namespace {

constexpr Duration kRequestTimeout = std::chrono::minutes(2);
// A request is signed within kRequestTimeout, and S3 refuses a signature after 15 minutes. The rest is for clock skew.
constexpr Duration kRecordLifetime = std::chrono::minutes(20);
constexpr Duration kPollInterval{250};

// The keys sort by their expiry time.
std::string format_record_prefix(Timestamp expiry_time) {
  return std::format("{}{:016x}/", metadata::keys::kS3Deletions, expiry_time.time_since_epoch().count());
}

bool has_expired(const etcd::KeyValue& record) { return record.key <= format_record_prefix(get_wall_time()); }

}  // namespace

Result<Status> delete_unless_restored(S3Bucket& bucket, etcd::KeyValueStore& etcd, etcd::Sequence sequence,
                                      std::vector<std::string>& keys, Duration etcd_timeout,
                                      const CallContext& context) {
  const CallContext request_context = context.with_timeout(kRequestTimeout);
  // The metadata log has confirmed the mark, and a rollback copies any chunk that the log does not retain.
  if (etcd.get_format_version() >= etcd::kMinLogFormatVersion)
    return Result<Status>(std::in_place, bucket.delete_objects(keys, request_context));
  const Timestamp now = get_wall_time();
  const std::string record_key = format_record_prefix(now + kRecordLifetime) + generate_random_id();
  const etcd::Delete expired_records{metadata::keys::kS3Deletions, format_record_prefix(now)};
  TRY(etcd.execute({.on_success = {expired_records, etcd::Put{record_key}}}, context.with_timeout(etcd_timeout)));
  const Status check = etcd.check_sequence(sequence, context.with_timeout(etcd_timeout));
  const Status deletion = check ? bucket.delete_objects(keys, request_context) : Status();
  // After any error of the bucket the record stays until it expires: a proxy may have sent that error, and may still
  // forward the request.
  if (deletion)
    std::ignore = etcd.execute({.on_success = {etcd::Delete{record_key}}}, context.with_timeout(etcd_timeout));
  TRY(check);
  return Result<Status>(std::in_place, deletion);
}

Status record_unknown_deletions(etcd::KeyValueStore& etcd, etcd::Sequence backup_id, const CallContext& context) {
  const std::string key = format_record_prefix(get_wall_time() + kRecordLifetime);
  TRY(etcd.execute({.on_success = {etcd::Put{key, std::to_string(backup_id)}}}, context));
  return {};
}

Result<std::vector<etcd::KeyValue>> list_unknown_deletions(etcd::KeyValueStore& etcd, const CallContext& context) {
  std::vector<etcd::KeyValue> records;
  const auto add_record = [&](const etcd::KeyValue& record) {
    if (!record.value.empty() && !has_expired(record)) records.push_back(record);
    return Status();
  };
  TRY(etcd.scan(metadata::keys::kS3Deletions, 0, add_record, context));
  return records;
}

Status update_unknown_deletions(etcd::KeyValueStore& etcd, const std::vector<etcd::KeyValue>& records,
                                etcd::Sequence backup_id, const CallContext& context) {
  for (const etcd::KeyValue& record : records)
    TRY(etcd.execute({.on_success = {etcd::Put{record.key, std::to_string(backup_id)}}}, context));
  return {};
}

Status mark_backup_as_listed(etcd::KeyValueStore& etcd, etcd::Sequence backup_id, const CallContext& context) {
  std::vector<etcd::KeyValue> records = TRY(list_unknown_deletions(etcd, context));
  std::erase_if(records, [&](const etcd::KeyValue& record) { return record.value != std::to_string(backup_id); });
  return update_unknown_deletions(etcd, records, kListedBackupId, context);
}

Status wait_for_pending_deletions(etcd::KeyValueStore& etcd, const DeletionFilter& is_selected,
                                  const ContextFactory& contexts) {
  const Deadline deadline = make_deadline(kRecordLifetime);
  std::vector<std::string> record_keys;
  const auto add_record = [&](const etcd::KeyValue& record) -> Status {
    if (!has_expired(record) && TRY(is_selected(parse_integer<etcd::Sequence>(record.value))))
      record_keys.push_back(record.key);
    return {};
  };
  TRY(etcd.scan(metadata::keys::kS3Deletions, 0, add_record, contexts.make_context()));
  bool has_logged = false;
  for (const std::string& key : record_keys) {
    while (key > format_record_prefix(get_wall_time()) && SteadyClock::now() < deadline &&
           TRY(etcd.get(key, contexts.make_context()))) {
      if (!std::exchange(has_logged, true)) {
        spdlog::warn(
            "the keys are restored, but S3 has not confirmed a deletion of an earlier sweep, or the records of those "
            "were lost with etcd. One may still "
            "remove data of the restored backup; waiting for up to {}",
            format_duration(kRecordLifetime));
      }
      if (!sleep_unless_stopped(kPollInterval, contexts.get_stop_token())) {
        return make_error(ErrorCode::kCancelled, "the keys are restored; run `sparsefs fsck` in {}",
                          format_duration(kRecordLifetime));
      }
    }
  }
  return {};
}

}  // namespace sparsefs::store
