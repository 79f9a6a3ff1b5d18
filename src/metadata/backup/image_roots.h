#pragma once

#include "metadata/session/session.h"

// An image is a copy of metadata keys as of one sequence, stored as a file in the chunk store. An image root is the
// etcd key that retains an image and every revision that the image's keys reference. Its name starts with its user,
// such as kBackupRootPrefix.
//
// A root is created in two steps. While it is pending, no collector deletes a chunk from before its sequence, so the
// keys can be read at that sequence for as long as needed. A pending root lapses with the upload pin of its image.
namespace sparsefs::metadata {

inline constexpr std::string_view kBackupRootPrefix = "backup/";

struct PathComponent {
  InodeId id = 0;
  std::string name;

  bool operator==(const PathComponent&) const = default;
};

// What a directory snapshot was taken of; see metadata/backup/snapshots.h.
struct SnapshotOrigin {
  uint32_t owner_uid = 0;  // The user who took the image.
  uint32_t directory_uid = 0;
  std::vector<PathComponent> path;  // From below the filesystem's root down to the directory.
  uint64_t entry_count = 0;
  uint64_t byte_count = 0;  // The sum of the files' sizes.

  bool operator==(const SnapshotOrigin&) const = default;
};

struct ImageRoot {
  std::string name;                // The key is keys::kImageRoots + name.
  format::UploadId upload_id = 0;  // The upload that has the image's chunks.
  etcd::Sequence sequence = 0;
  Timestamp time;
  std::string label;           // For display.
  bool is_automatic = false;   // Maintenance may replace it by a newer one at any time.
  bool was_automatic = false;  // A restore of an older state has made it manual.
  uint64_t key_count = 0;
  std::optional<format::Revision> image;  // Absent while the root is pending.
  std::optional<SnapshotOrigin> origin;   // Absent in a backup.

  bool operator==(const ImageRoot&) const = default;
};

std::string format_image_root_key(std::string_view name);
etcd::Put make_image_root_put(const ImageRoot& root);
Result<ImageRoot> decode_image_root(const etcd::KeyValue& key);

// See metadata/backup/backup_import.h.
struct PendingImport {
  etcd::Sequence restored_sequence = 0;
  etcd::Sequence mod_revision = 0;  // The last change of keys::kBackupImport.
};

struct ImageRootList {
  etcd::Sequence sequence = 0;                  // The list was read at this sequence.
  std::vector<ImageRoot> roots;                 // Oldest first, pending ones included.
  std::optional<PendingImport> pending_import;  // If present, the chunk store may list backups that `roots` lacks.
};
Result<ImageRootList> list_image_roots(etcd::KeyValueStore& etcd, std::string_view name_prefix,
                                       const CallContext& context);

// Stores `root` as pending, and returns it with its sequence and the upload ID of `pin`. Fails with kExists if the name
// is in use, and with kFenced if `pin` is invalid.
Result<ImageRoot> begin_image_root(etcd::KeyValueStore& etcd, ImageRoot root, const UploadPin& pin,
                                   const CallContext& context);
// Stores the image of a pending root. Fails with kFenced if `pin` is invalid, the root was deleted, or the record of
// the S3 location has changed since `location_sequence`, which is a result of ChunkStore::verify_location().
Status finish_image_root(etcd::KeyValueStore& etcd, const ImageRoot& root, const UploadPin& pin,
                         std::optional<etcd::Sequence> location_sequence, const CallContext& context);
// If `root` is pending, it stays once it has been finished: another process may have deleted its predecessor by then.
// If `root` is automatic, it stays once a restore has made it manual.
Status delete_image_root(etcd::KeyValueStore& etcd, const ImageRoot& root, const CallContext& context);

}  // namespace sparsefs::metadata
