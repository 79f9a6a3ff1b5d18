#pragma once

#include "metadata/backup/backup.h"
#include "metadata/backup/image_roots.h"

// The etcd side of directory snapshots. A snapshot is an image root with an `origin`, and its ID is its sequence.
namespace sparsefs::metadata {

inline constexpr uint64_t kMinSnapshotFormatVersion = 3;

// The name comes first, so that a lookup reads only the snapshots of that name.
std::string format_snapshot_root_name(std::string_view name, InodeId directory_id);
std::string get_snapshot_name(const ImageRoot& root);
InodeId get_snapshot_directory_id(const ImageRoot& root);

// Returns the snapshots called `name`, or all if that is empty: oldest first, pending ones included.
Result<std::vector<ImageRoot>> list_snapshot_roots(etcd::KeyValueStore& etcd, std::string_view name,
                                                   const CallContext& context);

// Returns the directories from below the filesystem's root down to `id`.
Result<std::vector<PathComponent>> read_directory_path(etcd::KeyValueStore& etcd, InodeId id,
                                                       const CallContext& context);

// For a directory on the original path of a snapshot: itself, or the one that edits have put in its place, or 0.
Result<InodeId> find_present_directory(etcd::KeyValueStore& etcd, InodeId id, const CallContext& context);

// A snapshot follows its directory through renames and edits. Once that is removed, the snapshot is detached, and keeps
// its original path below the deepest of its original ancestors that still exists.
struct LocatedSnapshot {
  ImageRoot root;
  std::string path;                    // The snapshot's directory, relative to the base; empty for the base itself.
  size_t removed_directory_count = 0;  // At the end of its original path. Above 0 if it is detached.
};

// Returns those of `roots` whose path is at or below the directory `base_id`.
Result<std::vector<LocatedSnapshot>> locate_snapshots(etcd::KeyValueStore& etcd, std::span<const ImageRoot> roots,
                                                      InodeId base_id, const CallContext& context);

// Visits the entry and inode keys of the tree of `id` as of `sequence`. The keys of one inode are visited once, and
// consecutively, followed by those of its writes that wait for an fsync. Each request has the whole timeout of
// `context`.
Status scan_tree_keys(etcd::KeyValueStore& etcd, InodeId id, etcd::Sequence sequence, const BackupKeyVisitor& visitor,
                      const CallContext& context);

}  // namespace sparsefs::metadata
