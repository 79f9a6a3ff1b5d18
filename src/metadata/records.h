#pragma once

#include <nlohmann/json_fwd.hpp>

#include "metadata/session/etcd_session.h"

// The values stored under the keys of metadata/keys.h.
namespace sparsefs::metadata {

// Escapes a file name for a message.
std::string quote_name(std::string_view name);

// Random IDs need no shared counter.
InodeId generate_inode_id();

nlohmann::json encode_revision(const format::Revision& revision);
// Throws on a malformed value, so call it within etcd::decode_json().
format::Revision decode_revision(const nlohmann::json& json);

// Leaves out what is unknown.
nlohmann::json encode_author(const Author& author);

nlohmann::json encode_permissions(const Permissions& permissions);
// Decodes the optional field "permissions" of `record`. Throws on a malformed value.
std::optional<Permissions> decode_permissions(const nlohmann::json& record);

struct EntryRecord {
  InodeId id = 0;
  bool is_directory = false;
};
std::string encode_entry(const EntryRecord& entry);
Result<EntryRecord> decode_entry(const etcd::KeyValue& key);

// The value of a head key, of a history entry and of a pin's last commit. A sequence of 0 is stored as absent, and is
// decoded as the sequence of the transaction that wrote the key.
struct CommitRecord {
  InodeId inode_id = 0;
  std::string commit_id;  // Empty in the head of a new file.
  HistoryEntry entry;     // Without inode_id. Only a copy has replaced_sequence.
};
std::string encode_commit(const CommitRecord& commit);
Result<CommitRecord> decode_commit(const etcd::KeyValue& key);

struct BasePinRecord {
  InodeId inode_id = 0;
  std::optional<Head> head;  // If absent, the pin is unresolved: it pins the head as of the key's creation.
};
std::string encode_base_pin(const BasePinRecord& pin);
Result<BasePinRecord> decode_base_pin(const etcd::KeyValue& key);

std::string encode_host(const HostInfo& host);
Result<HostInfo> decode_host(const etcd::KeyValue& key);
// A host record with the supported format version, and the current time. That is only displayed: fencing trusts no
// clock.
std::string encode_heartbeat(const HostInfo& host, uint64_t format_version);
struct Heartbeat {
  Timestamp time;
  Role role = Role::kMount;
  std::vector<std::string> problems;  // From list_problems().
  std::optional<uint64_t> parity_count;
};
Result<Heartbeat> decode_heartbeat(const etcd::KeyValue& key);

etcd::Put make_attributes_put(const Inode& inode);
// Commits and directory updates write this key unconditionally, so they conflict neither with chmod nor each other.
etcd::Put make_mtime_put(InodeId id, Timestamp mtime, Timestamp ctime);

struct StoredInode {
  Inode inode;
  etcd::Sequence attributes_revision = 0;
  std::string head_commit_id;  // Empty for a file without a commit.
};
// Decodes the keys under one inode's prefix; no keys is kNotFound.
Result<StoredInode> decode_inode(InodeId id, std::span<const etcd::KeyValue> inode_keys, uint64_t subdirectory_count);
etcd::Get make_inode_get(InodeId id, etcd::Sequence revision = 0);
etcd::Get make_subdirectory_count(InodeId id, etcd::Sequence revision = 0);
Result<StoredInode> read_inode(etcd::KeyValueStore& etcd, InodeId id, etcd::Sequence revision,
                               const CallContext& context);

}  // namespace sparsefs::metadata
