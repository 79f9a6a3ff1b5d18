#include "metadata/history/unsynced_writes.h"

#include <ranges>

#include "etcd/etcd_gateway.h"
#include "metadata/keys.h"

namespace sparsefs::metadata {
namespace {

// The commits of an older release would not delete the keys.
constexpr uint64_t kMinFormatVersion = 4;
constexpr uint64_t kMinUnconfirmedHeadFormatVersion = 5;
constexpr std::string_view kUnsyncedWrites = "sparsefs/unsynced/";

std::string format_file_prefix(InodeId inode_id) { return keys::format_prefix(kUnsyncedWrites, inode_id); }

Result<UnsyncedWrite> decode_unsynced_write(const etcd::KeyValue& key) {
  const InodeId inode_id = TRY(keys::parse_number(key.key, kUnsyncedWrites));
  return etcd::decode_json(key.value, key.key, [&](const etcd::Json& json) {
    return UnsyncedWrite{inode_id,
                         key.key.substr(format_file_prefix(inode_id).size()),
                         json.at("directory").get<InodeId>(),
                         json.value("base_sequence", key.mod_revision),
                         json.value("is_reported", false),
                         json.value("is_closed", false),
                         key.create_revision,
                         json.value("cause", UnsyncedCause::kPolicy),
                         key.mod_revision != key.create_revision,
                         Timestamp(Duration(json.value("publication_deadline_ms", int64_t{0}))),
                         json.value("rollback_sequence", etcd::Sequence{0})};
  });
}

}  // namespace

bool has_unsynced_write_keys(etcd::KeyValueStore& etcd) { return etcd.get_format_version() >= kMinFormatVersion; }

bool can_store_unconfirmed_head(etcd::KeyValueStore& etcd) {
  return etcd.get_format_version() >= kMinUnconfirmedHeadFormatVersion;
}

bool is_unpublished_first_save(const UnsyncedWrite& write, const Head& head) {
  return write.cause == UnsyncedCause::kPolicy && write.base_sequence == head.sequence && head.revision.size == 0;
}

etcd::Get make_unsynced_write_get(InodeId inode_id, etcd::Sequence sequence) {
  etcd::Get get = etcd::make_prefix_get(format_file_prefix(inode_id));
  get.revision = sequence;
  return get;
}

Result<std::optional<UnsyncedWrite>> try_decode_unsynced_write(const etcd::KeyValue& key) {
  if (!key.key.starts_with(kUnsyncedWrites)) return std::nullopt;
  return decode_unsynced_write(key);
}

etcd::Put make_unsynced_write_put(const UnsyncedWrite& write) {
  etcd::Json value{{"directory", write.directory_id},
                   {"base_sequence", write.base_sequence},
                   {"is_reported", write.is_reported},
                   {"is_closed", write.is_closed},
                   {"cause", write.cause}};
  if (write.publication_deadline != Timestamp())
    value["publication_deadline_ms"] =
        std::chrono::floor<Duration>(write.publication_deadline.time_since_epoch()).count();
  if (write.rollback_sequence != 0) value["rollback_sequence"] = write.rollback_sequence;
  return {format_file_prefix(write.inode_id) + write.host_name, value.dump()};
}

Status put_unsynced_write(etcd::KeyValueStore& etcd, const UnsyncedWrite& write, const CallContext& context) {
  if (!has_unsynced_write_keys(etcd)) return {};
  TRY(etcd.execute({{etcd::require_present(keys::format_head(write.inode_id))}, {make_unsynced_write_put(write)}},
                   context));
  return {};
}

Result<bool> has_unsynced_writes(etcd::KeyValueStore& etcd, const CallContext& context) {
  if (!has_unsynced_write_keys(etcd)) return false;
  etcd::Get first_key = etcd::make_prefix_get(std::string(kUnsyncedWrites));
  first_key.limit = 1;
  etcd::Transaction read;
  const auto stored_keys = read.add_get(first_key);
  return !TRY(etcd.execute(read, context)).get_keys(stored_keys).empty();
}

Result<std::vector<UnsyncedWrite>> list_unsynced_writes(etcd::KeyValueStore& etcd, const std::set<InodeId>& inode_ids,
                                                        const CallContext& context) {
  std::vector<UnsyncedWrite> writes;
  if (!has_unsynced_write_keys(etcd)) return writes;
  for (const auto batch : inode_ids | std::views::chunk(etcd::kMaxOperationCount)) {
    etcd::Transaction read;
    std::vector<etcd::ResultHandle> handles;
    for (const InodeId inode_id : batch) handles.push_back(read.add_get(make_unsynced_write_get(inode_id)));
    const auto result = TRY(etcd.execute(read, context));
    for (const etcd::ResultHandle& handle : handles) {
      for (const etcd::KeyValue& key : result.get_keys(handle)) writes.push_back(TRY(decode_unsynced_write(key)));
    }
  }
  return writes;
}

Result<std::vector<UnsyncedWrite>> list_all_unsynced_writes(etcd::KeyValueStore& etcd, const CallContext& context) {
  std::vector<UnsyncedWrite> writes;
  if (!has_unsynced_write_keys(etcd)) return writes;
  const auto add_write = [&](const etcd::KeyValue& key) -> Status {
    writes.push_back(TRY(decode_unsynced_write(key)));
    return {};
  };
  TRY(etcd.scan(std::string(kUnsyncedWrites), 0, add_write, context));
  return writes;
}

Status delete_unsynced_writes(etcd::KeyValueStore& etcd, InodeId inode_id, std::optional<std::string> host_name,
                              const CallContext& context) {
  if (!has_unsynced_write_keys(etcd)) return {};
  const std::string prefix = format_file_prefix(inode_id);
  etcd::Transaction read;
  const auto stored_keys = read.add_get(host_name ? etcd::Get{prefix + *host_name} : etcd::make_prefix_get(prefix));
  const auto result = TRY(etcd.execute(read, context));
  // The condition keeps a delayed copy from deleting the key of a later write.
  for (const etcd::KeyValue& key : result.get_keys(stored_keys)) {
    if (key.key == prefix) continue;  // The key of an unconfirmed head belongs to no host.
    TRY(etcd.execute({{etcd::require_mod_revision(key.key, key.mod_revision)}, {etcd::Delete{key.key}}}, context));
  }
  return {};
}

void add_unsynced_write_deletion(etcd::KeyValueStore& etcd, InodeId inode_id, std::vector<etcd::Operation>& writes) {
  if (has_unsynced_write_keys(etcd)) writes.emplace_back(etcd::make_prefix_delete(format_file_prefix(inode_id)));
}

// etcd refuses a put within a range that the same transaction deletes, so the key is the prefix itself. It has no
// `base_sequence`, which is that of this transaction.
void add_unconfirmed_head_writes(InodeId inode_id, InodeId directory_id, std::vector<etcd::Operation>& writes) {
  const std::string prefix = format_file_prefix(inode_id);
  const etcd::Json value{{"directory", directory_id}, {"cause", UnsyncedCause::kUnconfirmedHead}};
  writes.emplace_back(etcd::Put{prefix, value.dump()});
  writes.emplace_back(etcd::Delete{prefix + '\0', etcd::get_prefix_end(prefix)});
}

// A delayed copy can confirm a later head, which only protects it earlier.
Status confirm_heads(etcd::KeyValueStore& etcd, std::span<const UnsyncedWrite> writes, const CallContext& context) {
  const auto is_unconfirmed = [](const UnsyncedWrite& write) { return write.cause == UnsyncedCause::kUnconfirmedHead; };
  for (auto batch : writes | std::views::filter(is_unconfirmed) | std::views::chunk(etcd::kMaxOperationCount)) {
    etcd::Transaction deletion;
    for (const UnsyncedWrite& write : batch)
      deletion.on_success.emplace_back(etcd::Delete{format_file_prefix(write.inode_id)});
    TRY(etcd.execute(deletion, context));
  }
  return {};
}

}  // namespace sparsefs::metadata
