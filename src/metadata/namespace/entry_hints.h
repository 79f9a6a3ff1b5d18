#pragma once

#include <sys/stat.h>

#include <map>
#include <optional>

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
    const auto hint = hints_.find(name);
    return hint == hints_.end() ? std::nullopt : std::optional(hint->second);
  }

  void set_hint(const EntryName& name, const Inode& inode) EXCLUDES(mutex_) {
    set_hint(name, EntryHint{{inode.id, S_ISDIR(inode.mode)}, S_ISREG(inode.mode)});
  }

  void set_hint(const EntryName& name, const EntryHint& hint) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    if (hints_.size() == kMaxHintCount) hints_.clear();
    hints_[name] = hint;
  }

  void remove_hint(const EntryName& name) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    hints_.erase(name);
  }

  // The count of directory `id` while its mtime key has `mtime_revision`.
  std::optional<uint64_t> find_subdirectory_count(InodeId id, etcd::Sequence mtime_revision) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    const auto count = subdirectory_counts_.find({id, mtime_revision});
    return count == subdirectory_counts_.end() ? std::nullopt : std::optional(count->second);
  }

  void set_subdirectory_count(InodeId id, etcd::Sequence mtime_revision, uint64_t count) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    if (subdirectory_counts_.size() == kMaxHintCount) subdirectory_counts_.clear();
    subdirectory_counts_[{id, mtime_revision}] = count;
  }

  // Only the attributes of the result are meaningful, and not its head, mtime or count of subdirectories.
  std::optional<StoredInode> find_attributes(InodeId id) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    const auto stored = attributes_.find(id);
    return stored == attributes_.end() ? std::nullopt : std::optional(stored->second);
  }

  void set_attributes(const StoredInode& stored) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    if (attributes_.size() == kMaxAttributesCount) attributes_.clear();
    attributes_[stored.inode.id] = stored;
  }

 private:
  static constexpr size_t kMaxAttributesCount = 1024;
  static constexpr size_t kMaxHintCount = 16384;

  Mutex mutex_;
  std::map<EntryName, EntryHint> hints_ GUARDED_BY(mutex_);
  std::map<std::pair<InodeId, etcd::Sequence>, uint64_t> subdirectory_counts_ GUARDED_BY(mutex_);
  std::map<InodeId, StoredInode> attributes_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::metadata
