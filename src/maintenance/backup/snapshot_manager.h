#pragma once

#include <list>

#include "maintenance/backup/snapshot_tree.h"
#include "metadata/backup/snapshots.h"

namespace sparsefs::maintenance {

// Every collection reads every image, and a mount decodes a whole image in memory.
struct SnapshotLimits {
  uint64_t max_snapshot_count = 4096;
  uint64_t max_entry_count = 100'000;
  uint64_t max_total_entry_count = 2'000'000;  // Creations that overlap do not count each other's entries.
  uint64_t max_cached_entry_count = 250'000;
  size_t max_cached_tree_count = 256;
};

// Creates, finds and deletes directory snapshots on behalf of the user `uid`; docs/snapshots.md has the rules. Its only
// state is a cache, so its process may be killed at any point. Thread-safe.
class SnapshotManager {
 public:
  using TreePointer = std::shared_ptr<const SnapshotTree>;

  SnapshotManager(etcd::KeyValueStore& etcd, metadata::Session& session, store::ChunkStore& store,
                  const SnapshotLimits& limits = {})
      : etcd_(etcd), session_(session), store_(store), limits_(limits) {}

  Result<metadata::ImageRoot> create_snapshot(metadata::InodeId directory_id, const std::string& name, uint32_t uid,
                                              const ContextFactory& contexts);
  // `path` is relative to the directory `base`, and need not exist. Also deletes a pending snapshot.
  Status delete_snapshot(const metadata::Inode& base, const std::string& path, const std::string& name, uint32_t uid,
                         const CallContext& context);

  // Returns the snapshots at or below `base` that `uid` may see, oldest first, pending ones included. Unless `name` is
  // empty, only those of that name.
  Result<std::vector<metadata::LocatedSnapshot>> list_snapshots(const metadata::Inode& base, std::string_view name,
                                                                uint32_t uid, const CallContext& context);
  // Finds the snapshot `name`, or else NAME@ID, at `path`. The directory's own snapshot precedes the detached ones, and
  // of those the newest does. The result may be pending.
  Result<metadata::LocatedSnapshot> find_snapshot(const metadata::Inode& base, const std::string& path,
                                                  const std::string& name, uint32_t uid, const CallContext& context);

  // Both fail with kNotFound if the snapshot is pending, or is deleted and not cached.
  Result<TreePointer> load_tree(const metadata::ImageRoot& root, const ContextFactory& contexts) EXCLUDES(mutex_);
  Result<TreePointer> load_tree_by_id(etcd::Sequence id, const ContextFactory& contexts) EXCLUDES(mutex_);

 private:
  Result<metadata::ImageRoot> create_root(const metadata::ImageRoot& prototype, const ContextFactory& contexts);
  Result<metadata::ImageRoot> store_image(metadata::ImageRoot root, const metadata::UploadPin& pin,
                                          const ContextFactory& contexts);
  // Returns how many entries all snapshots have, or fails if `pending` exceeds the limit on their number.
  Result<uint64_t> count_existing_entries(const metadata::ImageRoot& pending, const CallContext& context);
  TreePointer find_cached_tree(etcd::Sequence id) REQUIRES(mutex_);

  etcd::KeyValueStore& etcd_;
  metadata::Session& session_;
  store::ChunkStore& store_;
  const SnapshotLimits limits_;
  Mutex mutex_;
  std::list<TreePointer> cached_trees_ GUARDED_BY(mutex_);  // The most recently used first.
  uint64_t cached_entry_count_ GUARDED_BY(mutex_) = 0;
};

// Returns NAME@ID, which is unique in the cluster. Its name is cut off if the whole would exceed kMaxNameLength.
std::string format_qualified_name(const metadata::ImageRoot& root);
// Returns the argument for list_snapshots() whose result includes the snapshot with that qualified name.
std::string_view get_name_filter(std::string_view qualified_name);

}  // namespace sparsefs::maintenance
