#include "metadata/collection_roots.h"

#include "base/context_factory.h"
#include "etcd/compaction_hold.h"
#include "metadata/format_version.h"
#include "metadata/keys.h"
#include "metadata/session/pin_registry.h"

namespace sparsefs::metadata {
namespace {

// A request slot that this many etcd updates have passed is taken to be of a dead process. If it is not, its owner
// makes a new one.
constexpr etcd::Sequence kMaxRequestSlotAge = 1000000;

Status add_base_pin(etcd::KeyValueStore& etcd, const etcd::KeyValue& key, RootSnapshot& snapshot,
                    const CallContext& context) {
  BasePinRecord pin = TRY(decode_base_pin(key));
  if (!pin.head) {
    const auto stored = read_inode(etcd, pin.inode_id, key.create_revision, context);
    // The pinned head was committed before the pin's creation, and so were all its uploads.
    if (has_error_code(stored, ErrorCode::kConflict)) {
      snapshot.has_unresolved_pin = true;
      snapshot.min_upload_id = std::max(snapshot.min_upload_id, key.create_revision);
      return {};
    }
    if (!stored) return make_error(stored.error().code, "cannot resolve pin {}: {}", key.key, stored.error().message);
    pin.head = stored->inode.head;
  }
  snapshot.roots.push_back({CollectionRoot::Kind::kBasePin, pin.inode_id, *pin.head});
  return {};
}

// Requires the snapshot's pinned upload IDs.
Status add_image_root(const etcd::KeyValue& key, RootSnapshot& snapshot) {
  ImageRoot root = TRY(decode_image_root(key));
  if (root.image) {
    snapshot.image_roots.push_back(std::move(root));
  } else if (snapshot.pinned_upload_ids.contains(root.upload_id)) {
    snapshot.has_pending_image_root = true;
    snapshot.min_upload_id = std::max(snapshot.min_upload_id, root.sequence);
  } else {
    snapshot.abandoned_image_roots.push_back(std::move(root));
  }
  return {};
}

Result<RootSnapshot> scan_roots(etcd::KeyValueStore& etcd, const CallContext& context) {
  const ContextFactory contexts(context);
  TRY(read_format_version(etcd, contexts.make_context()));
  etcd::Transaction start{.on_success = {etcd::Put{keys::kCollection}}};
  const auto import_key = start.add_get({keys::kBackupImport});
  const auto result = TRY(etcd.execute(start, contexts.make_context()));
  RootSnapshot snapshot{result.revision};
  if (const etcd::KeyValue* key = result.find_key(import_key)) {
    snapshot.has_pending_import = true;
    snapshot.min_upload_id = key->create_revision;
  }
  std::map<InodeId, Head> heads;
  // Only groups and names the roots, so it need not be of the same sequence.
  const std::map<InodeId, InodeId> segment_owners = TRY(read_segment_owners(etcd, contexts.make_context()));
  const auto add_head = [&](const etcd::KeyValue& key) -> Status {
    if (!key.key.ends_with("/head")) return {};
    const CommitRecord commit = TRY(decode_commit(key));
    heads[commit.inode_id] = commit.entry.head;
    snapshot.roots.push_back({CollectionRoot::Kind::kHead, commit.inode_id, commit.entry.head});
    return {};
  };
  const auto add_history_entry = [&](const etcd::KeyValue& key) -> Status {
    if (keys::is_trimmed_head(key.key)) return {};
    const CommitRecord commit = TRY(decode_commit(key));
    const Head& head = heads[commit.inode_id];
    if (head.sequence != commit.entry.head.sequence || head.revision != commit.entry.head.revision) {
      const auto owner = segment_owners.find(commit.inode_id);
      snapshot.roots.push_back({CollectionRoot::Kind::kHistory,
                                owner != segment_owners.end() ? owner->second : commit.inode_id, commit.entry.head});
    }
    return {};
  };
  const auto add_pin = [&](const etcd::KeyValue& key) -> Status {
    if (key.key.ends_with("/upload")) snapshot.pinned_upload_ids.insert(key.create_revision);
    if (key.key.ends_with("/base")) TRY(add_base_pin(etcd, key, snapshot, contexts.make_context()));
    return {};
  };
  TRY(etcd.scan(std::string(keys::kInodes), snapshot.sequence, add_head, contexts.make_context()));
  TRY(etcd.scan(std::string(keys::kHistories), snapshot.sequence, add_history_entry, contexts.make_context()));
  TRY(etcd.scan(std::string(keys::kPins), snapshot.sequence, add_pin, contexts.make_context()));
  const auto add_image = [&](const etcd::KeyValue& key) { return add_image_root(key, snapshot); };
  TRY(etcd.scan(std::string(keys::kImageRoots), snapshot.sequence, add_image, contexts.make_context()));
  return snapshot;
}

Status delete_abandoned_keys(etcd::KeyValueStore& etcd, const CallContext& context) {
  const ContextFactory contexts(context);
  const etcd::Sequence now =
      TRY(etcd.execute({.on_success = {etcd::Get{keys::kFormat}}}, contexts.make_context())).revision;
  std::set<std::string, std::less<>> pin_ids;
  std::vector<etcd::Operation> deletions;
  const auto add_pin = [&](const etcd::KeyValue& key) {
    pin_ids.emplace(keys::get_pin_id(key.key));
    return Status();
  };
  const auto check_reader = [&](const etcd::KeyValue& key) {
    if (!pin_ids.contains(key.key.substr(keys::kReaders.size() + keys::kNumberLength + 1)))
      deletions.emplace_back(etcd::Delete{key.key});
    return Status();
  };
  const auto check_slot = [&](const etcd::KeyValue& key) -> Status {
    if (key.mod_revision + kMaxRequestSlotAge < now) {
      TRY(etcd.execute({{etcd::require_mod_revision(key.key, key.mod_revision)}, {etcd::Delete{key.key}}},
                       contexts.make_context()));
    }
    return {};
  };
  TRY(etcd.scan(std::string(keys::kPins), now, add_pin, contexts.make_context()));
  TRY(etcd.scan(std::string(keys::kReaders), now, check_reader, contexts.make_context()));
  TRY(etcd.scan(std::string(keys::kRequestSlots), now, check_slot, contexts.make_context()));
  TRY(etcd.execute_in_batches(deletions, contexts.make_context()));
  return {};
}

}  // namespace

Status prune_abandoned_keys(etcd::KeyValueStore& etcd, const CallContext& context) {
  return etcd::retry_with_compaction_hold(
      etcd, context, [&](const CallContext& attempt) { return delete_abandoned_keys(etcd, attempt); });
}

Result<std::vector<HostRegistration>> list_hosts(etcd::KeyValueStore& etcd, const CallContext& context) {
  std::vector<HostRegistration> hosts;
  const auto add_host = [&](const etcd::KeyValue& key) -> Status {
    const HostInfo host = TRY(decode_host(key));
    Heartbeat heartbeat = TRY(decode_heartbeat(key));
    hosts.push_back({key.key.substr(keys::kHosts.size()), host.name, host.peer_address, key.mod_revision,
                     heartbeat.time, heartbeat.role, std::move(heartbeat.problems)});
    return {};
  };
  TRY(etcd.scan(std::string(keys::kHosts), 0, add_host, context));
  return hosts;
}

Result<bool> fence_host(etcd::KeyValueStore& etcd, const HostRegistration& host, const CallContext& context) {
  return delete_registration(etcd, host.session_id,
                             {etcd::require_mod_revision(keys::format_host(host.session_id), host.heartbeat)}, context);
}

Result<std::vector<ImageRoot>> cancel_pending_image_roots(etcd::KeyValueStore& etcd,
                                                          std::span<const HostRegistration> hosts,
                                                          const CallContext& context) {
  std::vector<ImageRoot> cancelled_roots;
  if (hosts.empty()) return cancelled_roots;
  std::vector<ImageRoot> roots = TRY(list_image_roots(etcd, "", context)).roots;
  std::erase_if(roots, [](const ImageRoot& root) { return root.image.has_value(); });
  const auto check_pin = [&](const etcd::KeyValue& key) -> Status {
    const auto root = std::ranges::find(roots, key.create_revision, &ImageRoot::upload_id);
    const auto is_owner = [&](const HostRegistration& host) {
      return key.key.starts_with(keys::format_session_pins(host.session_id));
    };
    if (root == roots.end() || std::ranges::none_of(hosts, is_owner)) return {};
    cancelled_roots.push_back(*root);
    return delete_image_root(etcd, *root, context);
  };
  if (!roots.empty()) TRY(etcd.scan(std::string(keys::kPins), 0, check_pin, context));
  return cancelled_roots;
}

Result<RootSnapshot> read_root_snapshot(etcd::KeyValueStore& etcd, const CallContext& context) {
  return etcd::retry_with_compaction_hold(etcd, context,
                                          [&](const CallContext& attempt) { return scan_roots(etcd, attempt); });
}

Status replace_head_revision(etcd::KeyValueStore& etcd, InodeId id, const Head& expected,
                             const format::Revision& replacement,
                             std::span<const std::shared_ptr<UploadPin>> upload_pins, const CallContext& context) {
  const std::string head_key = keys::format_head(id);
  // A failure may be the success of a resent copy. An attempt is repeated only if the head was marked as synced.
  for (etcd::Sequence attempted_revision = 0;;) {
    const auto stored = TRY(etcd.get(head_key, context));
    if (!stored) break;
    CommitRecord commit = TRY(decode_commit(*stored));
    Head& head = commit.entry.head;
    if (head.sequence == expected.sequence && head.revision == replacement) return {};
    if (head.sequence != expected.sequence || head.revision != expected.revision || commit.commit_id.empty()) break;
    if (std::exchange(attempted_revision, stored->mod_revision) == stored->mod_revision)
      return make_error(ErrorCode::kFenced, "an upload pin of the compaction of inode {} is invalid", id);

    head.revision = replacement;
    const std::string value = encode_commit(commit);
    etcd::Transaction transaction{
        {etcd::require_mod_revision(head_key, stored->mod_revision)},
        {etcd::Put{head_key, value}, etcd::Put{keys::format_history_entry(id, commit.commit_id), value}}};
    for (const auto& pin : upload_pins) transaction.conditions.push_back(pin->make_condition());
    if (TRY(etcd.execute(transaction, context)).succeeded) return {};
  }
  return make_error(ErrorCode::kConflict, "the head of inode {} is no longer commit {}", id, expected.sequence);
}

Status replace_history_revision(etcd::KeyValueStore& etcd, StoredHistoryEntry& stored,
                                const format::Revision& replacement, const StoredHistoryEntry& reference,
                                const UploadPin& upload_pin, const CallContext& context) {
  if (const std::optional<etcd::KeyValue> key = TRY(etcd.get(stored.key, context))) {
    CommitRecord commit = TRY(decode_commit(*key));
    commit.entry.head.revision = replacement;
    const std::string value = encode_commit(commit);
    etcd::Transaction transaction{
        {etcd::require_mod_revision(stored.key, stored.mod_revision),
         etcd::require_mod_revision(reference.key, reference.mod_revision), upload_pin.make_condition()},
        {etcd::Put{stored.key, value}}};
    const auto current = transaction.add_get({stored.key}, etcd::Branch::kBoth);
    const auto result = TRY(etcd.execute(transaction, context));
    if (const etcd::KeyValue* replaced = result.find_key(current); replaced != nullptr && replaced->value == value) {
      stored.entry.head.revision = replacement;
      stored.mod_revision = replaced->mod_revision;
      return {};
    }
  }
  return make_error(ErrorCode::kConflict, "commit {} or {} has changed, or the upload pin is invalid",
                    stored.entry.head.sequence, reference.entry.head.sequence);
}

Result<std::map<InodeId, std::string>> find_inode_paths(etcd::KeyValueStore& etcd, const std::set<InodeId>& ids,
                                                        const CallContext& context) {
  std::map<InodeId, EntryName> names;
  const auto add_entry = [&](const etcd::KeyValue& key) -> Status {
    const EntryRecord entry = TRY(decode_entry(key));
    if (entry.is_directory || ids.contains(entry.id)) {
      names[entry.id] = {TRY(keys::parse_number(key.key, keys::kEntries)),
                         key.key.substr(keys::kEntries.size() + keys::kNumberLength + 1)};
    }
    return {};
  };
  TRY(etcd::retry_with_compaction_hold(etcd, context, [&](const CallContext& attempt) {
    names.clear();
    return etcd.scan(std::string(keys::kEntries), 0, add_entry, attempt);
  }));
  std::map<InodeId, std::string> paths;
  for (const InodeId id : ids) {
    for (auto name = names.find(id); name != names.end(); name = names.find(name->second.parent)) {
      paths[id].insert(0, "/" + name->second.name);
    }
  }
  return paths;
}

}  // namespace sparsefs::metadata
