#include "store/s3/s3_owner_counter.h"

#include "base/word_reader.h"
#include "metadata/keys.h"
#include "net/retry.h"

namespace sparsefs::store {
namespace {

constexpr uint64_t kMaxObjectSize = 32;

// Each owner has its own object, so that a delayed put of the previous one has no effect.
std::string format_counter_key(const std::string& etcd_id) { return "owners/" + etcd_id; }

struct StoredCounter {
  uint64_t value = 0;
  etcd::Sequence mod_revision = 0;
};

Result<StoredCounter> read_etcd_counter(etcd::KeyValueStore& etcd, const CallContext& context) {
  const std::optional<etcd::KeyValue> key = TRY(etcd.get(metadata::keys::kS3OwnerCounter, context));
  return key ? StoredCounter{parse_integer<uint64_t>(key->value).value_or(0), key->mod_revision} : StoredCounter();
}

}  // namespace

Status check_owner_counter(S3Bucket& bucket, etcd::KeyValueStore& etcd, const std::string& etcd_id,
                           const CallContext& context) {
  // The bucket is read first, so that a concurrent increment cannot put it ahead of etcd.
  const std::string key = format_counter_key(etcd_id);
  auto body =
      net::retry_while_unavailable(context, [&] { return bucket.get_object(key, {0, kMaxObjectSize}, context); });
  if (has_error_code(body, ErrorCode::kNotFound)) return {};
  // An empty object gives kCorrupt, because it has no byte of the range.
  std::optional<uint64_t> bucket_counter;
  if (!has_error_code(body, ErrorCode::kCorrupt))
    bucket_counter = parse_integer<uint64_t>(as_string_view(TRY(std::move(body)).span()));
  if (!bucket_counter) {
    return make_error(ErrorCode::kConflict,
                      "nothing was deleted, because the object {} is corrupt. If no other etcd cluster uses s3.prefix, "
                      "run `sparsefs metadata claim-bucket`",
                      key);
  }
  const uint64_t etcd_counter = TRY(read_etcd_counter(etcd, context)).value;
  if (etcd_counter >= *bucket_counter) return {};
  return make_error(
      ErrorCode::kConflict,
      "nothing was deleted, because etcd runs from an outdated copy of its disk: its owner counter is {}, "
      "and that in s3.prefix is {}. Start it from its current disk, or restore a newer backup from "
      "`sparsefs metadata backups --from-store`. Then, or to discard the later commits, run `sparsefs "
      "metadata claim-bucket`",
      etcd_counter, *bucket_counter);
}

Status increment_owner_counter(S3Bucket& bucket, etcd::KeyValueStore& etcd, const std::string& etcd_id,
                               const CallContext& context) {
  const StoredCounter counter = TRY(read_etcd_counter(etcd, context));
  // The condition keeps a delayed call from lowering the counter.
  TRY(etcd.execute({{etcd::require_mod_revision(metadata::keys::kS3OwnerCounter, counter.mod_revision)},
                    {etcd::Put{metadata::keys::kS3OwnerCounter, std::to_string(counter.value + 1)}}},
                   context));
  const std::string value = std::to_string(TRY(read_etcd_counter(etcd, context)).value);
  const Buffer body = Buffer::copy_from(as_byte_span(value));
  return net::retry_while_unavailable(
      context, [&] { return bucket.put_object(format_counter_key(etcd_id), body, /*only_if_absent=*/false, context); });
}

}  // namespace sparsefs::store
