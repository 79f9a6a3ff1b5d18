#include "store/s3/s3_binding.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "etcd/log_record.h"
#include "etcd/restore_generation.h"
#include "metadata/keys.h"
#include "net/retry.h"
#include "store/s3/s3_object.h"
#include "store/s3/s3_owner_counter.h"

namespace sparsefs::store {
namespace {

constexpr const char* kMarkerObjectKey = "cluster.json";
constexpr const char* kOwnerObjectKey = "owner.json";
constexpr uint64_t kMaxMarkerSize = 4 * kKiB;
constexpr Duration kOwnerUpdateTimeout = std::chrono::seconds(5);

// Returns the value that `key` has afterwards.
Result<std::string> put_if_absent(etcd::KeyValueStore& etcd, const std::string& key, const std::string& value,
                                  const CallContext& context) {
  const auto result = TRY(etcd.execute({.conditions = {etcd::require_absent(key)},
                                        .on_success = {etcd::Put{key, value}},
                                        .on_failure = {etcd::Get{key}}},
                                       context));
  return result.succeeded ? value : result.results.at(0).at(0).value;
}

Result<std::optional<std::string>> read_marker(S3Bucket& bucket, const CallContext& context,
                                               const char* key = kMarkerObjectKey) {
  auto body =
      net::retry_while_unavailable(context, [&] { return bucket.get_object(key, {0, kMaxMarkerSize}, context); });
  if (has_error_code(body, ErrorCode::kNotFound)) return std::nullopt;
  return std::string(as_string_view(TRY(std::move(body)).span()));
}

Result<std::string> parse_cluster_id(const std::string& marker, const std::string& location) {
  auto document = nlohmann::json::parse(marker, nullptr, /*allow_exceptions=*/false);
  if (document.is_object() && document["version"].is_number_unsigned() && document["version"] > kS3FormatVersion) {
    return make_error(ErrorCode::kUnsupported, "{} has format version {}, and this program supports only {}", location,
                      document["version"].dump(), kS3FormatVersion);
  }
  if (!document.is_object() || document["version"] != kS3FormatVersion || !document["cluster_id"].is_string()) {
    return make_error(ErrorCode::kCorrupt, "{} in {} is not a sparsefs marker", kMarkerObjectKey, location);
  }
  return document["cluster_id"].get<std::string>();
}

// Every host of a cluster writes the same bytes, so they agree even if the server ignores or refuses the condition.
Status create_marker(S3Bucket& bucket, const char* key, const nlohmann::json& marker, const CallContext& context) {
  const Buffer body = Buffer::copy_from(as_byte_span(marker.dump()));
  const auto put_marker = [&](bool only_if_absent) {
    return net::retry_while_unavailable(context, [&] { return bucket.put_object(key, body, only_if_absent, context); });
  };
  const Status status = put_marker(/*only_if_absent=*/true);
  if (has_error_code(status, ErrorCode::kUnsupported)) return put_marker(/*only_if_absent=*/false);
  return has_error_code(status, ErrorCode::kExists) ? Status() : status;
}

Result<std::string> get_etcd_id(etcd::KeyValueStore& etcd, const CallContext& context) {
  return put_if_absent(etcd, metadata::keys::kEtcdId, generate_random_id(), context);
}

nlohmann::json make_owner_claim(const std::string& etcd_id) {
  return nlohmann::json{{"version", kS3FormatVersion}, {"etcd_id", etcd_id}};
}

// Every copy of the metadata comes from a restore, so only an etcd cluster that had none takes a prefix with no owner.
Status check_owner(S3Bucket& bucket, etcd::KeyValueStore& etcd, const std::string& etcd_id,
                   const CallContext& context) {
  const nlohmann::json claim = make_owner_claim(etcd_id);
  std::optional<std::string> owner = TRY(read_marker(bucket, context, kOwnerObjectKey));
  if (!owner && TRY(etcd::read_restore_generation(etcd, context)).sequence_offset == 0) {
    TRY(create_marker(bucket, kOwnerObjectKey, claim, context));
    owner = TRY(read_marker(bucket, context, kOwnerObjectKey));
  }
  if (owner == claim.dump()) return {};
  return make_error(ErrorCode::kConflict,
                    "nothing was deleted, because {} s3.prefix. If this restored copy has replaced the original for "
                    "good, run `sparsefs metadata claim-bucket`",
                    owner ? "another etcd cluster owns" : "another etcd cluster may own");
}

// A collector of release 0.4.0 on an old etcd disk knows no metadata log, but refuses a prefix that has another owner.
// After a failure, as with read-only credentials, the next client tries again.
void retire_owner(S3Bucket& bucket, const CallContext& context) {
  const CallContext attempt = context.with_timeout(kOwnerUpdateTimeout);
  const std::string claim = make_owner_claim("metadata-log").dump();
  const auto owner = bucket.get_object(kOwnerObjectKey, {0, kMaxMarkerSize}, attempt);
  if (!owner || as_string_view(owner->span()) == claim) return;
  std::ignore = bucket.put_object(kOwnerObjectKey, Buffer::copy_from(as_byte_span(claim)), false, attempt);
}

bool has_log(etcd::KeyValueStore& etcd) { return etcd.get_format_version() >= etcd::kMinLogFormatVersion; }

std::unexpected<Error> make_other_prefix_error(const std::string& location, const std::string& binding) {
  return make_error(ErrorCode::kConflict,
                    "{} does not hold this cluster's marker {}: check s3.endpoint, s3.bucket and s3.prefix", location,
                    binding);
}

}  // namespace

Result<std::optional<std::string>> read_s3_binding(etcd::KeyValueStore& etcd, const CallContext& context) {
  return TRY(etcd.get(metadata::keys::kS3Binding, context)).transform([](const etcd::KeyValue& entry) {
    return entry.value;
  });
}

Result<std::string> bind_s3_prefix(S3Bucket& bucket, const std::string& location, etcd::KeyValueStore& etcd,
                                   const CallContext& context) {
  if (const auto binding = TRY(read_s3_binding(etcd, context))) {
    TRY(parse_cluster_id(*binding, location));
    if (TRY(read_marker(bucket, context)) != binding) return make_other_prefix_error(location, *binding);
    if (has_log(etcd)) retire_owner(bucket, context);
    return *binding;
  }
  const std::string cluster_id = TRY(put_if_absent(etcd, metadata::keys::kS3ClusterId, generate_random_id(), context));
  // The marker is written before any chunk, so it is read after the listing.
  const ObjectPage page = TRY(net::retry_while_unavailable(
      context, [&] { return bucket.list_objects(std::string(kChunkKeyPrefix), "", context); }));
  std::optional<std::string> marker = TRY(read_marker(bucket, context));
  if (!marker && page.objects.empty() && page.continuation_token.empty()) {
    TRY(create_marker(bucket, kMarkerObjectKey,
                      {{"version", kS3FormatVersion}, {"cluster_id", cluster_id}, {"origin", location}}, context));
    marker = TRY(read_marker(bucket, context));
  }
  if (!marker || TRY(parse_cluster_id(*marker, location)) != cluster_id) {
    return make_error(ErrorCode::kConflict,
                      "{} belongs to another cluster: choose another s3.prefix, or restore that cluster's metadata",
                      location);
  }
  std::string binding = TRY(put_if_absent(etcd, metadata::keys::kS3Binding, *marker, context));
  if (binding != *marker) return make_other_prefix_error(location, binding);
  TRY(check_owner(bucket, etcd, TRY(get_etcd_id(etcd, context)), context));
  return binding;
}

Status check_s3_binding(S3Bucket& bucket, etcd::KeyValueStore& etcd, const std::string& marker,
                        const CallContext& context) {
  if (TRY(read_s3_binding(etcd, context)) != marker) {
    return make_error(ErrorCode::kConflict, "etcd no longer holds the S3 marker {}: the metadata was replaced", marker);
  }
  if (TRY(read_marker(bucket, context)) != marker) return make_other_prefix_error("the bucket", marker);
  if (has_log(etcd)) {
    retire_owner(bucket, context);
    return {};
  }
  const std::string etcd_id = TRY(get_etcd_id(etcd, context));
  TRY(check_owner(bucket, etcd, etcd_id, context));
  TRY(check_owner_counter(bucket, etcd, etcd_id, context));
  // A failure is tolerated, because only a sweep can free a full bucket.
  const Status status = increment_owner_counter(bucket, etcd, etcd_id, context.with_timeout(kOwnerUpdateTimeout));
  if (!status && !context.stop_token.stop_requested())
    spdlog::warn("cannot increment the owner counter of s3.prefix: {}", status.error().message);
  return {};
}

Status increment_s3_owner_counter(S3Bucket& bucket, etcd::KeyValueStore& etcd, const CallContext& context) {
  return increment_owner_counter(bucket, etcd, TRY(get_etcd_id(etcd, context)), context);
}

Result<std::string> read_prefix_marker(S3Bucket& bucket, const std::string& location, const CallContext& context) {
  if (auto marker = TRY(read_marker(bucket, context))) return *std::move(marker);
  return make_error(ErrorCode::kNotFound, "{} has no object {}: check s3.endpoint, s3.bucket and s3.prefix", location,
                    kMarkerObjectKey);
}

Status claim_s3_prefix(S3Bucket& bucket, const std::string& location, etcd::KeyValueStore& etcd,
                       const CallContext& context) {
  const std::optional<std::string> binding = TRY(read_s3_binding(etcd, context));
  if (!binding) return make_error(ErrorCode::kConflict, "etcd is bound to no bucket: restore its metadata first");
  if (TRY(read_marker(bucket, context)) != binding) return make_other_prefix_error(location, *binding);
  if (has_log(etcd)) return {};
  // An outdated copy takes a new ID, so that the original no longer owns the prefix.
  const Status is_current = check_owner_counter(bucket, etcd, TRY(get_etcd_id(etcd, context)), context);
  if (has_error_code(is_current, ErrorCode::kConflict)) {
    TRY(etcd.execute({.on_success = {etcd::Delete{metadata::keys::kEtcdId}}}, context));
  } else {
    TRY(is_current);
  }
  const Buffer claim = Buffer::copy_from(as_byte_span(make_owner_claim(TRY(get_etcd_id(etcd, context))).dump()));
  return net::retry_while_unavailable(
      context, [&] { return bucket.put_object(kOwnerObjectKey, claim, /*only_if_absent=*/false, context); });
}

}  // namespace sparsefs::store
