#include "store/s3/s3_location.h"

#include <spdlog/spdlog.h>

#include "base/context_factory.h"
#include "etcd/etcd_gateway.h"
#include "etcd/record_checksum.h"
#include "metadata/collection_roots.h"
#include "metadata/keys.h"
#include "net/retry.h"
#include "store/s3/s3_missing_chunks.h"
#include "store/s3/s3_move_notice.h"
#include "store/s3/s3_object.h"

namespace sparsefs::store {
namespace {

constexpr int kMaxSnapshotCount = 3;
constexpr size_t kMaxAliasCount = 64;

std::string format_name(const S3Options& options) {
  return options.format_location() + (options.endpoint.empty() ? "" : " at " + options.endpoint);
}

// Returns `options` with the bucket and the prefix of `name`, a result of format_name().
S3Options replace_location(S3Options options, std::string_view name) {
  name = name.substr(0, name.find(' '));
  name.remove_prefix(std::min(name.size(), std::string_view("s3://").size()));
  options.bucket = name.substr(0, name.find('/'));
  options.prefix = name.substr(std::min(name.size(), options.bucket.size() + 1));
  return options;
}

// Returns the root nodes of the last commit and of the last upload.
std::vector<format::ChunkRef> list_newest_root_nodes(const metadata::RootSnapshot& snapshot) {
  std::vector<std::pair<etcd::Sequence, format::ChunkRef>> nodes;
  const auto add_revision = [&](etcd::Sequence sequence, const format::Revision& revision) {
    if (revision.root) nodes.emplace_back(sequence, *revision.root);
  };
  for (const metadata::CollectionRoot& root : snapshot.roots) add_revision(root.head.sequence, root.head.revision);
  for (const metadata::ImageRoot& root : snapshot.image_roots) add_revision(root.sequence, root.image.value());
  if (nodes.empty()) return {};
  return {std::ranges::max(nodes, {}, [](const auto& node) { return std::pair(node.first, node.second.key); }).second,
          std::ranges::max(nodes, {}, [](const auto& node) {
            return std::pair(node.second.key.upload_id, node.second.key);
          }).second};
}

}  // namespace

S3Location::S3Location(S3Bucket& bucket, const S3Options& options, etcd::KeyValueStore& etcd)
    : bucket_(bucket), etcd_(etcd), options_(options), name_(format_name(options)) {}

std::string S3Location::Record::encode() const {
  etcd::Json json{{"name", name}, {"object_key", object_key}};
  if (!aliases.empty()) json["aliases"] = aliases;
  return json.dump();
}

Status S3Location::check_current(const CallContext& context) {
  TRY(read_verified_record(context));
  return {};
}

Status S3Location::check_current_at(etcd::Sequence sequence, const CallContext& context) {
  if (is_adoption_pending_) TRY(finish_adoption(context));
  TRY(verify_since(sequence, context));
  return {};
}

Result<etcd::Sequence> S3Location::verify_since(etcd::Sequence sequence, const CallContext& context) {
  if (const MutexLock lock(mutex_); sequence <= verified_sequence_) return verified_sequence_;
  TRY(check_current(context));
  const MutexLock lock(mutex_);
  return verified_sequence_;
}

Status S3Location::adopt_prefix(const CallContext& context) {
  is_adoption_pending_ = true;
  Status status = finish_adoption(context);
  // Only a running mount and maintenance can free a full bucket.
  const bool is_put_refused =
      has_error_code(status, ErrorCode::kNoSpace) || has_error_code(status, ErrorCode::kPermissionDenied);
  if (!is_put_refused) return status;
  status = check_newest_revisions(ContextFactory(context).make_context());
  return has_error_code(status, ErrorCode::kConflict) ? status : Status();
}

Status S3Location::finish_adoption(const CallContext& context) {
  const MutexLock lock(adoption_mutex_);
  if (!is_adoption_pending_) return {};
  const ContextFactory contexts(context);
  if (const Record record = TRY(read_verified_record(context)); record.name != name_) {
    Record next{name_, TRY(create_object(context))};
    // Hosts with different endpoints replace the record at each start, and must not list the prefix each time.
    if (record.mod_revision != 0 && format_name(replace_location(options_, record.name)) == name_) {
      next.aliases = record.aliases;
      next.aliases.push_back(record.name);
    }
    const bool is_known_alias = std::erase(next.aliases, name_) > 0;
    if (next.aliases.size() > kMaxAliasCount) next.aliases.erase(next.aliases.begin());
    TRY(check_newest_revisions(contexts.make_context()));
    if (record.mod_revision != 0 && !is_known_alias) TRY(check_all_revisions(contexts.make_context()));
    const Record stored = TRY(replace_record(record.mod_revision, next, contexts.make_context()));
    // A commit to the previous prefix may have preceded the new record, and none can follow it.
    if (Status status = check_newest_revisions(contexts.make_context()); !status) {
      TRY(revert_record(record, next, contexts.make_context()));
      return status;
    }
    if (record.mod_revision != 0) {
      spdlog::info("the cluster now uses {}, and last used {}", name_, record.name);
      notify_previous_prefix(record.name, stored, contexts.make_context());
    }
  }
  is_adoption_pending_ = false;
  return {};
}

Status S3Location::force_prefix(const CallContext& context) {
  const std::string object_key = TRY(create_object(context));
  const auto key = TRY(etcd_.get(metadata::keys::kS3Location, context));
  TRY(replace_record(key ? key->mod_revision : 0, {name_, object_key}, context));
  return {};
}

void S3Location::notify_previous_prefix(const std::string& previous_name, const Record& record,
                                        const CallContext& context) {
  const S3Options previous = replace_location(options_, previous_name);
  if (format_name(previous) != previous_name) return;
  if (const auto bucket = open_s3_bucket(previous, context)) {
    write_move_notice(**bucket, etcd_, {record.name, record.mod_revision}, context);
  }
}

Result<S3Location::Record> S3Location::read_verified_record(const CallContext& context) {
  etcd::Transaction read;
  const etcd::ResultHandle handle = read.add_get({metadata::keys::kS3Location});
  const etcd::TransactionResult result = TRY(etcd_.execute(read, context));
  Record record;
  if (const etcd::KeyValue* key = result.find_key(handle)) {
    record = TRY(etcd::decode_json(key->value, key->key, [&](const etcd::Json& json) {
      return Record{json.at("name"), json.at("object_key"), json.value("aliases", std::vector<std::string>()),
                    key->mod_revision};
    }));
  }
  bool is_verified = record.mod_revision == 0;
  if (const MutexLock lock(mutex_); record.object_key == verified_object_key_) is_verified = true;
  if (!is_verified && !TRY(has_object(record.object_key, 0, record.name, context))) {
    if (notified_sequence_.exchange(record.mod_revision) != record.mod_revision) {
      write_move_notice(bucket_, etcd_, {record.name, record.mod_revision}, context);
    }
    return make_error(ErrorCode::kConflict,
                      "{} is an outdated copy, because the cluster has moved to {}: check s3.endpoint, s3.bucket and "
                      "s3.prefix",
                      name_, record.name);
  }
  const MutexLock lock(mutex_);
  verified_sequence_ = std::max(verified_sequence_, result.revision);
  verified_object_key_ = record.object_key;
  return record;
}

// No object is ever deleted, since a metadata restore may bring its key back.
Result<std::string> S3Location::create_object(const CallContext& context) {
  std::string object_key = "locations/" + generate_random_id();
  const Buffer body = Buffer::copy_from(as_byte_span(name_));
  TRY(net::retry_while_unavailable(
      context, [&] { return bucket_.put_object(object_key, body, /*only_if_absent=*/false, context); }));
  return object_key;
}

Result<S3Location::Record> S3Location::replace_record(etcd::Sequence mod_revision, const Record& record,
                                                      const CallContext& context) {
  TRY(etcd_.execute({{etcd::require_mod_revision(metadata::keys::kS3Location, mod_revision)},
                     {etcd::Put{metadata::keys::kS3Location, record.encode()}}},
                    context));
  // The object of a concurrent writer serves as well, if this prefix has it.
  return read_verified_record(context);
}

Status S3Location::revert_record(const Record& previous, const Record& record, const CallContext& context) {
  const std::string key = metadata::keys::kS3Location;
  const auto conditions = etcd::require_record(key, record.encode());
  etcd::Operation operation = etcd::Put{key, previous.encode()};
  if (previous.mod_revision == 0) operation = etcd::Delete{key};
  TRY(etcd_.execute({{conditions.begin(), conditions.end()}, {operation}}, context));
  return {};
}

// Collection may delete a node of an older snapshot, so a missing one is looked up again in a new snapshot.
Status S3Location::check_newest_revisions(const CallContext& context) {
  const ContextFactory contexts(context);
  std::string missing_key;
  for (int count = 0; count < kMaxSnapshotCount; ++count) {
    auto snapshot = metadata::read_root_snapshot(etcd_, contexts.make_context());
    if (has_error_code(snapshot, ErrorCode::kNotFound)) return {};  // There is no filesystem yet.
    missing_key.clear();
    for (const format::ChunkRef& node : list_newest_root_nodes(TRY(std::move(snapshot)))) {
      const std::string key = format_object_key(node.key);
      if (!TRY(has_object(key, compute_first_table_offset(node.length), kObjectMagic, contexts.make_context())))
        missing_key = key;
    }
    if (missing_key.empty()) return {};
  }
  return make_error(ErrorCode::kConflict,
                    "{} is an outdated copy, because it lacks the object {} of the newest revision: stop every client, "
                    "and copy the prefix again. If that object is lost, run `sparsefs metadata claim-bucket`",
                    name_, missing_key);
}

// Through an alias, collection may delete chunks meanwhile. One that a later snapshot still references was not garbage.
Status S3Location::check_all_revisions(const CallContext& context) {
  const ContextFactory contexts(context);
  std::set<format::ChunkKey> earlier_missing_keys;
  for (int count = 0; count < kMaxSnapshotCount; ++count) {
    auto snapshot = metadata::read_root_snapshot(etcd_, contexts.make_context());
    if (has_error_code(snapshot, ErrorCode::kNotFound)) return {};
    if (!snapshot) return std::unexpected(snapshot.error());
    std::vector<format::Revision> revisions;
    for (const metadata::CollectionRoot& root : snapshot->roots) {
      if (root.kind != metadata::CollectionRoot::Kind::kBasePin) revisions.push_back(root.head.revision);
    }
    for (const metadata::ImageRoot& root : snapshot->image_roots) revisions.push_back(root.image.value());
    const std::set<format::ChunkKey> missing_keys = TRY(find_missing_chunks(bucket_, revisions, contexts));
    if (missing_keys.empty()) return {};
    for (const format::ChunkKey& key : missing_keys) {
      if (earlier_missing_keys.insert(key).second) continue;
      return make_error(
          ErrorCode::kConflict,
          "{} is an incomplete or outdated copy, because it lacks the object {} of a retained revision: stop every "
          "client, and copy the prefix again. If that object is lost, run `sparsefs metadata claim-bucket`",
          name_, format_object_key(key));
    }
  }
  return {};
}

Result<bool> S3Location::has_object(const std::string& key, uint64_t offset, std::string_view expected,
                                    const CallContext& context) {
  const Status status = net::retry_while_unavailable(context, [&]() -> Status {
    const Buffer body = TRY(bucket_.get_object(key, {offset, expected.size()}, context));
    if (as_string_view(body.span()) == expected) return {};
    return make_error(ErrorCode::kUnavailable,
                      "the reply of {} is not the object {}: check s3.endpoint. If that object is damaged, run "
                      "`sparsefs metadata claim-bucket`",
                      name_, key);
  });
  if (status || has_error_code(status, ErrorCode::kNotFound)) return status.has_value();
  return std::unexpected(status.error());
}

}  // namespace sparsefs::store
