#pragma once

#include <sys/stat.h>

#include <map>
#include <optional>

#include "base/mutex.h"
#include "metadata/records.h"

namespace sparsefs::metadata {

// What each name last referred to. Reading that inode along with the entry saves a round trip if the hint is still
// right, which the reader must check. Likewise for the attributes of a directory, which save a create its read.
// Thread-safe.
class EntryHints {
 public:
  std::optional<EntryRecord> find_hint(const EntryName& name) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    const auto hint = hints_.find(name);
    return hint == hints_.end() ? std::nullopt : std::optional(hint->second);
  }

  void set_hint(const EntryName& name, const Inode& inode) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    if (hints_.size() == kMaxHintCount) hints_.clear();
    hints_[name] = {inode.id, S_ISDIR(inode.mode)};
  }

  std::optional<StoredInode> find_directory(InodeId id) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    const auto directory = directories_.find(id);
    return directory == directories_.end() ? std::nullopt : std::optional(directory->second);
  }

  void set_directory(const StoredInode& directory) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    if (directories_.size() == kMaxDirectoryCount) directories_.clear();
    directories_[directory.inode.id] = directory;
  }

 private:
  static constexpr size_t kMaxDirectoryCount = 1024;
  static constexpr size_t kMaxHintCount = 16384;

  Mutex mutex_;
  std::map<EntryName, EntryRecord> hints_ GUARDED_BY(mutex_);
  std::map<InodeId, StoredInode> directories_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::metadata
