#pragma once

#include <set>

#include "metadata/backup/image_roots.h"
#include "metadata/durable_keys.h"
#include "metadata/history/history.h"

namespace sparsefs::metadata {

struct CollectionRoot {
  // The last two are the revisions that an image references, and the image itself under inode ID 0.
  enum class Kind { kHead, kHistory, kBasePin, kImage, kAutomaticImage };

  Kind kind = Kind::kHead;
  InodeId inode_id = 0;
  Head head;
  format::UploadId upload_id_limit = UINT64_MAX;  // Every chunk of the revision has a lower upload ID.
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
  std::string record_id;  // Of the write at `sequence` in the metadata log. Empty before format version 5.
  KeyDigest digest;       // Of all durable keys, from the same replies as the roots.
};

using SnapshotCallback = std::function<void(const RootSnapshot&)>;

// Reads all roots at the sequence of a write that it makes. Fails rather than return a partial snapshot; that includes
// an etcd cluster that holds no filesystem (kNotFound). Each request has the whole timeout of `context`.
// `on_start` runs before the scan, when only `sequence` and `record_id` are known.
Result<RootSnapshot> read_root_snapshot(etcd::KeyValueStore& etcd, const CallContext& context,
                                        const SnapshotCallback& on_start = {});

}  // namespace sparsefs::metadata
