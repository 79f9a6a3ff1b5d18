#include "metadata/collection_roots.h"

#include "base/context_factory.h"
#include "etcd/compaction_hold.h"
#include "metadata/format_version.h"
#include "metadata/keys.h"

namespace sparsefs::metadata {
namespace {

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
  snapshot.roots.push_back({CollectionRoot::Kind::kBasePin, pin.inode_id, *pin.head, key.mod_revision});
  return {};
}

Status add_pin(etcd::KeyValueStore& etcd, const etcd::KeyValue& key, RootSnapshot& snapshot,
               const CallContext& context) {
  if (key.key.ends_with("/upload")) snapshot.pinned_upload_ids.insert(key.create_revision);
  return key.key.ends_with("/base") ? add_base_pin(etcd, key, snapshot, context) : Status();
}

// Requires the snapshot's pinned upload IDs, whose keys sort before it.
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

Result<RootSnapshot> scan_roots(etcd::KeyValueStore& etcd, const CallContext& context,
                                const SnapshotCallback& on_start) {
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
  snapshot.record_id = result.record_id;
  if (on_start) on_start(snapshot);
  // Only groups and names the roots, so it need not be of the same sequence.
  const std::map<InodeId, InodeId> segment_owners = TRY(read_segment_owners(etcd, contexts.make_context()));
  std::vector<std::pair<InodeId, CollectionRoot>> history_entries;  // With the ID of their segment.
  std::map<InodeId, Head> heads;
  const auto add_key = [&](const etcd::KeyValue& key) -> Status {
    TRY(snapshot.digest.add_key(key));
    if (key.key.starts_with(keys::kPins)) return add_pin(etcd, key, snapshot, contexts.make_context());
    if (key.key.starts_with(keys::kImageRoots)) return add_image_root(key, snapshot);
    if (!keys::is_head_or_history_entry(key.key)) return {};
    const CommitRecord commit = TRY(decode_commit(key));
    if (key.key.starts_with(keys::kInodes)) {
      heads[commit.inode_id] = commit.entry.head;
      snapshot.roots.push_back({CollectionRoot::Kind::kHead, commit.inode_id, commit.entry.head, key.mod_revision});
      return {};
    }
    // A copied entry names the inode that received the commit, and belongs to the file that links its segment.
    const InodeId segment_id = TRY(keys::parse_number(key.key, keys::kHistories));
    const auto owner = segment_owners.find(segment_id);
    history_entries.emplace_back(segment_id, CollectionRoot{CollectionRoot::Kind::kHistory,
                                                            owner != segment_owners.end() ? owner->second : segment_id,
                                                            commit.entry.head, key.mod_revision});
    return {};
  };
  TRY(scan_durable_prefixes(etcd, snapshot.sequence, add_key, contexts.make_context()));
  for (auto& [segment_id, root] : history_entries) {
    const Head& head = heads[segment_id];
    if (head.sequence != root.head.sequence || head.revision != root.head.revision)
      snapshot.roots.push_back(std::move(root));
  }
  std::ranges::stable_sort(snapshot.roots, {}, &CollectionRoot::kind);
  return snapshot;
}

}  // namespace

Result<RootSnapshot> read_root_snapshot(etcd::KeyValueStore& etcd, const CallContext& context,
                                        const SnapshotCallback& on_start) {
  return etcd::retry_with_compaction_hold(
      etcd, context, [&](const CallContext& attempt) { return scan_roots(etcd, attempt, on_start); });
}

}  // namespace sparsefs::metadata
