#pragma once

#include <sys/stat.h>

#include <optional>

#include "base/lru_map.h"
#include "base/mutex.h"
#include "metadata/records.h"

namespace sparsefs::metadata {

struct EntryHint : EntryRecord {
  bool may_be_regular = false;
};

// What each name last referred to. Reading that inode along with the entry saves a round trip if the hint is still
// right, which the reader must check. Likewise for the attributes of an inode, which save an update its read.
// Thread-safe.
class EntryHints {
 public:
  std::optional<EntryHint> find_hint(const EntryName& name) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    return hints_.find(name);
  }

  void set_hint(const EntryName& name, const Inode& inode) EXCLUDES(mutex_) {
    set_hint(name, EntryHint{{inode.id, S_ISDIR(inode.mode)}, S_ISREG(inode.mode)});
  }

  void set_hint(const EntryName& name, const EntryHint& hint) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    hints_.assign(name, hint);
  }

  void remove_hint(const EntryName& name) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    hints_.erase(name);
  }

  // The count of directory `id` while its mtime key has `mtime_revision`.
  std::optional<uint64_t> find_subdirectory_count(InodeId id, etcd::Sequence mtime_revision) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    return subdirectory_counts_.find({id, mtime_revision});
  }

  void set_subdirectory_count(InodeId id, etcd::Sequence mtime_revision, uint64_t count) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    subdirectory_counts_.assign({id, mtime_revision}, count);
  }

  // Only the attributes of the result are meaningful, and not its head, mtime or count of subdirectories.
  std::optional<StoredInode> find_attributes(InodeId id) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    return attributes_.find(id);
  }

  void set_attributes(const StoredInode& stored) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    attributes_.assign(stored.inode.id, stored);
  }

 private:
  static constexpr size_t kMaxAttributesCount = 1024;
  static constexpr size_t kMaxHintCount = 16384;

  Mutex mutex_;
  LruMap<EntryName, EntryHint> hints_ GUARDED_BY(mutex_){kMaxHintCount};
  LruMap<std::pair<InodeId, etcd::Sequence>, uint64_t> subdirectory_counts_ GUARDED_BY(mutex_){kMaxHintCount};
  LruMap<InodeId, StoredInode> attributes_ GUARDED_BY(mutex_){kMaxAttributesCount};
};

}  // namespace sparsefs::metadata
