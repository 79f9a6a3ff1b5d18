#include "metadata/backup/image_roots.h"

#include "etcd/compaction_retry.h"
#include "etcd/etcd_gateway.h"
#include "metadata/backup/backup_import.h"
#include "metadata/keys.h"
#include "metadata/records.h"

namespace sparsefs::metadata {
namespace {

etcd::Json encode_origin(const SnapshotOrigin& origin) {
  etcd::Json path = etcd::Json::array();
  for (const auto& [id, name] : origin.path) path.push_back({{"inode", id}, {"name", etcd::encode_base64(name)}});
  return {{"owner_uid", origin.owner_uid},
          {"directory_uid", origin.directory_uid},
          {"path", path},
          {"entry_count", origin.entry_count},
          {"byte_count", origin.byte_count}};
}

SnapshotOrigin decode_origin(const etcd::Json& json) {
  SnapshotOrigin origin{.owner_uid = json.at("owner_uid"),
                        .directory_uid = json.at("directory_uid"),
                        .entry_count = json.at("entry_count"),
                        .byte_count = json.at("byte_count")};
  for (const etcd::Json& component : json.at("path")) {
    origin.path.push_back({component.at("inode"), etcd::decode_base64(component.at("name").get<std::string>())});
  }
  return origin;
}

// With `is_paged` it makes several requests, which fail with kConflict if etcd compacts in between.
Result<ImageRootList> read_image_roots(etcd::KeyValueStore& etcd, const std::string& prefix, bool is_paged,
                                       const CallContext& context) {
  etcd::Transaction read;
  const auto import_key = read.add_get({keys::kBackupImport});
  const auto stored = is_paged ? etcd::ResultHandle() : read.add_get(etcd::make_prefix_get(prefix));
  const auto result = TRY(etcd.execute(read, context));
  ImageRootList list{result.revision};
  if (const etcd::KeyValue* key = result.find_key(import_key)) list.pending_import = TRY(decode_pending_import(*key));
  const auto add_root = [&](const etcd::KeyValue& key) -> Status {
    list.roots.push_back(TRY(decode_image_root(key)));
    return {};
  };
  if (is_paged) {
    TRY(etcd.scan(prefix, result.revision, add_root, context));
  } else {
    for (const etcd::KeyValue& key : result.get_keys(stored)) TRY(add_root(key));
  }
  std::ranges::sort(list.roots, {}, &ImageRoot::sequence);
  return list;
}

// Returns the key as it is afterwards, if it exists.
Result<std::optional<ImageRoot>> put_root(etcd::KeyValueStore& etcd, const ImageRoot& root,
                                          std::vector<etcd::Compare> conditions, etcd::Sequence expected_mod_revision,
                                          const CallContext& context) {
  const etcd::Put put = make_image_root_put(root);
  conditions.push_back(etcd::require_mod_revision(put.key, expected_mod_revision));
  etcd::Transaction transaction{std::move(conditions), {put}};
  if (root.image) transaction.confirmed_branch = etcd::Branch::kSuccess;
  const auto stored = transaction.add_get({put.key}, etcd::Branch::kBoth);
  auto result = TRY(etcd.execute(transaction, context));
  if (const etcd::KeyValue* key = result.find_key(stored);
      root.image && !result.succeeded && key != nullptr && key->value == put.value) {
    // An earlier copy has applied. Its record is covered by one that is written together with this read.
    transaction.confirmed_branch = etcd::Branch::kBoth;
    result = TRY(etcd.execute(transaction, context));
  }
  if (result.find_key(stored) == nullptr) return std::nullopt;
  return TRY(decode_image_root(*result.find_key(stored)));
}

std::unexpected<Error> make_fenced_error(const ImageRoot& root) {
  return make_error(ErrorCode::kFenced,
                    "{} was deleted, this process was fenced, or the S3 location changed, before its image was stored",
                    root.name);
}

}  // namespace

std::string format_image_root_key(std::string_view name) { return std::format("{}{}", keys::kImageRoots, name); }

etcd::Put make_image_root_put(const ImageRoot& root) {
  etcd::Json json = {{"upload_id", root.upload_id},
                     {"time", root.time.time_since_epoch().count()},
                     {"label", etcd::encode_base64(root.label)},
                     {"is_automatic", root.is_automatic},
                     {"key_count", root.key_count}};
  if (root.was_automatic) json["was_automatic"] = true;
  if (root.sequence != 0) json["sequence"] = root.sequence;
  if (root.image) json["image"] = encode_revision(*root.image);
  if (root.origin) json["origin"] = encode_origin(*root.origin);
  return {format_image_root_key(root.name), json.dump()};
}

Result<ImageRoot> decode_image_root(const etcd::KeyValue& key) {
  if (!key.key.starts_with(keys::kImageRoots)) return make_error(ErrorCode::kCorrupt, "{} is no image root", key.key);
  return etcd::decode_json(key.value, key.key, [&](const etcd::Json& json) {
    ImageRoot root{.name = key.key.substr(keys::kImageRoots.size()),
                   .upload_id = json.at("upload_id"),
                   .sequence = json.value("sequence", key.create_revision),
                   .time = Timestamp(std::chrono::nanoseconds(json.at("time").get<int64_t>())),
                   .label = etcd::decode_base64(json.at("label").get<std::string>()),
                   .is_automatic = json.at("is_automatic"),
                   .was_automatic = json.value("was_automatic", false),
                   .key_count = json.at("key_count")};
    if (json.contains("image")) root.image = decode_revision(json.at("image"));
    if (json.contains("origin")) root.origin = decode_origin(json.at("origin"));
    return root;
  });
}

Result<ImageRootList> list_image_roots(etcd::KeyValueStore& etcd, std::string_view name_prefix,
                                       const CallContext& context) {
  const std::string prefix = format_image_root_key(name_prefix);
  auto list = read_image_roots(etcd, prefix, /*is_paged=*/false, context);
  if (!has_error_code(list, ErrorCode::kTooLarge)) return list;
  return etcd::retry_while_compacted(context,
                                     [&] { return read_image_roots(etcd, prefix, /*is_paged=*/true, context); });
}

Result<ImageRoot> begin_image_root(etcd::KeyValueStore& etcd, ImageRoot root, const UploadPin& pin,
                                   const CallContext& context) {
  CHECK(root.sequence == 0 && !root.image);
  root.upload_id = pin.get_upload_id();
  const std::optional<ImageRoot> stored = TRY(put_root(etcd, root, {pin.make_condition()}, 0, context));
  if (!stored) return make_fenced_error(root);
  if (stored->upload_id != root.upload_id) return make_error(ErrorCode::kExists, "{} already exists", root.name);
  return *stored;
}

Status finish_image_root(etcd::KeyValueStore& etcd, const ImageRoot& root, const UploadPin& pin,
                         std::optional<etcd::Sequence> location_sequence, const CallContext& context) {
  CHECK(root.image.has_value());
  std::vector<etcd::Compare> conditions{pin.make_condition()};
  if (location_sequence) conditions.push_back(etcd::require_unchanged_since(keys::kS3Location, *location_sequence));
  if (TRY(put_root(etcd, root, std::move(conditions), root.sequence, context)) != root) return make_fenced_error(root);
  return {};
}

Status delete_image_root(etcd::KeyValueStore& etcd, const ImageRoot& root, const CallContext& context) {
  const std::string key = format_image_root_key(root.name);
  const std::optional<etcd::KeyValue> stored = TRY(etcd.get(key, context));
  if (!stored) return {};
  const ImageRoot current = TRY(decode_image_root(*stored));
  if (current.upload_id != root.upload_id || current.is_automatic != root.is_automatic) return {};
  // The condition keeps a delayed copy from deleting a root that has changed, or a later one of the same name.
  const etcd::Compare condition =
      etcd::require_mod_revision(key, root.image ? stored->mod_revision : stored->create_revision);
  etcd::Transaction deletion{.conditions = {condition}, .on_success = {etcd::Delete{key}}, .is_removal = true};
  if (root.image) deletion.confirmed_branch = etcd::Branch::kBoth;
  TRY(etcd.execute(deletion, context));
  return {};
}

}  // namespace sparsefs::metadata
