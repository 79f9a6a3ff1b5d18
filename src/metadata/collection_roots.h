#pragma once

#include <map>
#include <set>

#include "base/role.h"
#include "metadata/backup/image_roots.h"
#include "metadata/history/history.h"

// The metadata side of collection, compaction and fsck. Every function is safe to run concurrently with itself.
// In those that read every file, each request has the whole timeout of `context`.
namespace sparsefs::metadata {

// Deletes old request slots, and reader keys whose pin is gone.
Status prune_abandoned_keys(etcd::KeyValueStore& etcd, const CallContext& context);

struct HostRegistration {
  std::string session_id;
  std::string name;
  std::string peer_address;
  etcd::Sequence heartbeat = 0;  // Changes with every heartbeat, by default every 5 s.
  Timestamp heartbeat_time;      // By that host's clock.
  Role role = Role::kMount;
  std::vector<std::string> problems;
};

Result<std::vector<HostRegistration>> list_hosts(etcd::KeyValueStore& etcd, const CallContext& context);
// Removes the registration and all its pins atomically. Returns false if `host.heartbeat` is no longer current.
Result<bool> fence_host(etcd::KeyValueStore& etcd, const HostRegistration& host, const CallContext& context);
// Deletes and returns the pending image roots of `hosts`, whose finish_image_root() then fails.
Result<std::vector<ImageRoot>> cancel_pending_image_roots(etcd::KeyValueStore& etcd,
                                                          std::span<const HostRegistration> hosts,
                                                          const CallContext& context);

struct CollectionRoot {
  // The last two are the revisions that an image references, and the image itself under inode ID 0.
  enum class Kind { kHead, kHistory, kBasePin, kImage, kAutomaticImage };

  Kind kind = Kind::kHead;
  InodeId inode_id = 0;
  Head head;
};

// A chunk is garbage if no root reaches it, its upload ID is from `min_upload_id` to `sequence`, and that ID is not
// pinned.
struct RootSnapshot {
  etcd::Sequence sequence = 0;
  std::vector<CollectionRoot> roots;  // A head is listed once, as kHead; pins may repeat a revision.
  std::set<format::UploadId> pinned_upload_ids;
  std::vector<ImageRoot> image_roots;            // The finished ones. `roots` lacks what their images reference.
  std::vector<ImageRoot> abandoned_image_roots;  // Pending, with an upload ID that is no longer pinned.
  bool has_pending_image_root = false;
  bool has_pending_import = false;
  bool has_unresolved_pin = false;
  // Above 0 while an image root or an import of backups is pending, or if `roots` lacks a base pin: its host stopped
  // before resolving it, and etcd has compacted that head.
  format::UploadId min_upload_id = 0;
};

// Reads all roots at the sequence of a write that it makes. Fails rather than return a partial snapshot; that includes
// an etcd cluster that holds no filesystem (kNotFound).
Result<RootSnapshot> read_root_snapshot(etcd::KeyValueStore& etcd, const CallContext& context);

// Replaces the revision of the head and of its history entry by `replacement`, which has the same bytes; the sequence
// and the mtime stay. `upload_pins` (at most 100) pin the new chunks and stay pinned. Fails with kConflict if the head
// is no longer `expected` or the file is gone, and with kFenced if a pin is invalid.
Status replace_head_revision(etcd::KeyValueStore& etcd, InodeId id, const Head& expected,
                             const format::Revision& replacement,
                             std::span<const std::shared_ptr<UploadPin>> upload_pins, const CallContext& context);

// Replaces the revision of an entry that is not the head by `replacement`, which has the same bytes, and updates
// `stored`. `replacement` may reference the chunks of both entries and of `upload_pin`. They need no other pin, because
// it fails with kConflict unless both entries are unchanged.
Status replace_history_revision(etcd::KeyValueStore& etcd, StoredHistoryEntry& stored,
                                const format::Revision& replacement, const StoredHistoryEntry& reference,
                                const UploadPin& upload_pin, const CallContext& context);

// Returns one path from the root, such as "/a/b", for each of `ids` that has a name. Reads every directory entry.
Result<std::map<InodeId, std::string>> find_inode_paths(etcd::KeyValueStore& etcd, const std::set<InodeId>& ids,
                                                        const CallContext& context);

}  // namespace sparsefs::metadata
