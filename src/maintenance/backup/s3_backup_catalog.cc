#include "maintenance/backup/s3_backup_catalog.h"

#include <set>

#include "etcd/etcd_gateway.h"
#include "metadata/keys.h"
#include "net/retry.h"
#include "store/s3/s3_binding.h"
#include "store/s3/s3_deletion.h"
#include "store/s3/s3_store.h"

namespace sparsefs::maintenance {
namespace {

constexpr std::string_view kObjectPrefix = "backups/";
constexpr std::string_view kObjectSuffix = ".json";
constexpr uint64_t kObjectVersion = 1;
constexpr uint64_t kMaxObjectSize = 64 * kKiB;

std::string format_backup_key(etcd::Sequence sequence) {
  return std::format("{}{}{}", kObjectPrefix, sequence, kObjectSuffix);
}

class S3BackupCatalog final : public BackupCatalog {
 public:
  S3BackupCatalog(store::S3Options options, std::unique_ptr<store::S3Bucket> bucket, etcd::KeyValueStore& etcd)
      : options_(std::move(options)), bucket_(std::move(bucket)), etcd_(etcd) {}

  Status check_ownership(const CallContext& context) override {
    // A copy of the metadata in another etcd cluster must not replace the owner's backups.
    const std::optional<std::string> marker = TRY(store::read_s3_binding(etcd_, context));
    if (!marker) return make_error(ErrorCode::kConflict, "etcd is not bound to {}", options_.format_location());
    return store::check_s3_binding(*bucket_, etcd_, *marker, context);
  }

  Status publish_backups(const metadata::ImageRootList& backups, const CallContext& context) override {
    TRY(check_ownership(context));
    std::set<etcd::Sequence> unlisted = TRY(list_sequences(context));
    for (const metadata::ImageRoot& backup : backups.roots) {
      const bool is_stored = unlisted.erase(backup.sequence) != 0;
      // An earlier copy of etcd would delete this backup. A full bucket refuses the put of the backup as well.
      if (backup.image && !is_stored) TRY(store::increment_s3_owner_counter(*bucket_, etcd_, context));
      if (backup.image && (!is_stored || TRY(was_converted(backup, context)))) TRY(put_backup(backup, context));
    }
    for (const etcd::Sequence sequence : unlisted) {
      if (sequence > backups.sequence) break;                                // Begun after `backups` was read.
      std::ignore = store::mark_backup_as_listed(etcd_, sequence, context);  // A failure only makes `fsck` wait.
      std::vector<std::string> keys{format_backup_key(sequence)};
      TRY(net::retry_while_unavailable(context, [&] { return bucket_->delete_objects(keys, context); }));
    }
    return {};
  }

  Result<std::vector<metadata::ImageRoot>> read_backups(const CallContext& context) override {
    std::vector<metadata::ImageRoot> backups;
    for (const etcd::Sequence sequence : TRY(list_sequences(context))) {
      Result<metadata::ImageRoot> backup = read_backup(sequence, context);
      if (!has_error_code(backup, ErrorCode::kNotFound)) backups.push_back(TRY(std::move(backup)));
    }
    return backups;
  }

  Result<RecoverySource> read_recovery_source(Duration /*node_timeout*/, const CallContext& context) override {
    RecoverySource source{.store = TRY(store::open_unbound_s3_store(options_, etcd_, context))};
    // Not inside the braces: when TRY returns there, GCC does not destroy the elements before it.
    const std::string marker = TRY(store::read_prefix_marker(*bucket_, options_.format_location(), context));
    source.store_keys = {{metadata::keys::kS3Binding, marker}};
    source.backups = TRY(read_backups(context));
    // The prefix may be the copy that a move has left. Only an intact etcd has a list to fall back on.
    source.is_complete = TRY(etcd_.get(metadata::keys::kFormat, context)).has_value();
    return source;
  }

 private:
  Result<std::set<etcd::Sequence>> list_sequences(const CallContext& context) {
    return store::list_numbered_objects(*bucket_, std::string(kObjectPrefix), kObjectSuffix, context);
  }

  // Whether a restore has made `backup` manual after its object was stored.
  Result<bool> was_converted(const metadata::ImageRoot& backup, const CallContext& context) {
    if (!backup.was_automatic) return false;
    const Result<metadata::ImageRoot> stored = read_backup(backup.sequence, context);
    return !has_error_code(stored, ErrorCode::kNotFound) && TRY(stored).is_automatic;
  }

  Status put_backup(const metadata::ImageRoot& backup, const CallContext& context) {
    const etcd::Put root = metadata::make_image_root_put(backup);
    const Buffer body = Buffer::copy_from(
        as_byte_span(etcd::Json{{"version", kObjectVersion}, {"key", root.key}, {"value", root.value}}.dump()));
    return net::retry_while_unavailable(context, [&] {
      return bucket_->put_object(format_backup_key(backup.sequence), body, /*only_if_absent=*/false, context);
    });
  }

  Result<metadata::ImageRoot> read_backup(etcd::Sequence sequence, const CallContext& context) {
    const std::string key = format_backup_key(sequence);
    const Buffer body = TRY(
        net::retry_while_unavailable(context, [&] { return bucket_->get_object(key, {0, kMaxObjectSize}, context); }));
    const std::optional<etcd::KeyValue> root =
        TRY(etcd::decode_json(as_string_view(body.span()), key, [](const etcd::Json& json) {
          return json.at("version") == kObjectVersion ? std::optional(etcd::KeyValue{json.at("key"), json.at("value")})
                                                      : std::nullopt;
        }));
    if (!root) return make_error(ErrorCode::kUnsupported, "the object {} has a version above {}", key, kObjectVersion);
    return metadata::decode_image_root(*root);
  }

  const store::S3Options options_;
  const std::unique_ptr<store::S3Bucket> bucket_;
  etcd::KeyValueStore& etcd_;
};

}  // namespace

Result<std::unique_ptr<BackupCatalog>> open_s3_backup_catalog(const store::S3Options& options,
                                                              etcd::KeyValueStore& etcd, const CallContext& context) {
  return std::make_unique<S3BackupCatalog>(options, TRY(store::open_s3_bucket(options, context)), etcd);
}

}  // namespace sparsefs::maintenance
