#include "store/s3/s3_owner_counter.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/word_reader.h"
#include "metadata/keys.h"
#include "net/retry.h"

namespace sparsefs::store {
namespace {

// A listing is no snapshot, so one that overlaps an increment may miss the new object. It then finds the previous one.
constexpr size_t kRetainedValueCount = 2;
constexpr Duration kDeletionTimeout = std::chrono::seconds(5);

// Each owner has its own objects, so that a delayed put of the previous one has no effect.
std::string format_owner_prefix(const std::string& etcd_id) { return "owners/" + etcd_id + "/"; }

std::string format_counter_key(const std::string& etcd_id, uint64_t value) {
  return format_owner_prefix(etcd_id) + std::to_string(value);
}

struct StoredCounter {
  uint64_t value = 0;
  etcd::Sequence mod_revision = 0;
};

Result<StoredCounter> read_etcd_counter(etcd::KeyValueStore& etcd, const CallContext& context) {
  const std::optional<etcd::KeyValue> key = TRY(etcd.get(metadata::keys::kS3OwnerCounter, context));
  return key ? StoredCounter{parse_integer<uint64_t>(key->value).value_or(0), key->mod_revision} : StoredCounter();
}

Result<std::set<uint64_t>> list_counter_values(S3Bucket& bucket, const std::string& etcd_id,
                                               const CallContext& context) {
  return list_numbered_objects(bucket, format_owner_prefix(etcd_id), "", context);
}

// Deletes at most one batch. Each of its values is below a stored one, so a delayed request cannot lower the counter.
Status delete_old_values(S3Bucket& bucket, const std::string& etcd_id, const CallContext& context) {
  const std::set<uint64_t> values = TRY(list_counter_values(bucket, etcd_id, context));
  std::vector<std::string> keys;
  for (const uint64_t value : values | std::views::reverse | std::views::drop(kRetainedValueCount) |
                                  std::views::take(S3Bucket::kMaxDeleteCount)) {
    keys.push_back(format_counter_key(etcd_id, value));
  }
  return keys.empty() ? Status() : bucket.delete_objects(keys, context);
}

}  // namespace

Status check_owner_counter(S3Bucket& bucket, etcd::KeyValueStore& etcd, const std::string& etcd_id,
                           const CallContext& context) {
  // The bucket is read first, so that a concurrent increment cannot put it ahead of etcd.
  const std::set<uint64_t> values = TRY(list_counter_values(bucket, etcd_id, context));
  if (values.empty()) return {};
  const uint64_t bucket_counter = *values.rbegin();
  const uint64_t etcd_counter = TRY(read_etcd_counter(etcd, context)).value;
  if (etcd_counter >= bucket_counter) return {};
  return make_error(
      ErrorCode::kConflict,
      "nothing was deleted, because etcd runs from an outdated copy of its disk: its owner counter is {}, "
      "and that in s3.prefix is {}. Start it from its current disk, or restore a newer backup from "
      "`sparsefs metadata backups --from-store`. Then, or to discard the later commits, run `sparsefs "
      "metadata claim-bucket`",
      etcd_counter, bucket_counter);
}

Status increment_owner_counter(S3Bucket& bucket, etcd::KeyValueStore& etcd, const std::string& etcd_id,
                               const CallContext& context) {
  const StoredCounter counter = TRY(read_etcd_counter(etcd, context));
  // The condition keeps a delayed call from lowering the counter.
  TRY(etcd.execute({{etcd::require_mod_revision(metadata::keys::kS3OwnerCounter, counter.mod_revision)},
                    {etcd::Put{metadata::keys::kS3OwnerCounter, std::to_string(counter.value + 1)}}},
                   context));
  const uint64_t value = TRY(read_etcd_counter(etcd, context)).value;
  const std::string key = format_counter_key(etcd_id, value);
  // put_object() cannot read an empty body back.
  const Buffer body = Buffer::copy_from(as_byte_span(std::to_string(value)));
  TRY(net::retry_while_unavailable(context,
                                   [&] { return bucket.put_object(key, body, /*only_if_absent=*/false, context); }));
  const Status status = delete_old_values(bucket, etcd_id, context.with_timeout(kDeletionTimeout));
  if (!status)
    spdlog::debug("old values of the owner counter stay until the next increment: {}", status.error().message);
  return {};
}

}  // namespace sparsefs::store
