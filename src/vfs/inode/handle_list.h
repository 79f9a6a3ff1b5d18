#pragma once

#include "vfs/inode/handle.h"

namespace sparsefs::vfs {

// The unreleased handles of one file, for requests that name none. Thread-safe.
class HandleList {
 public:
  void add_handle(const FileHandlePointer& handle) EXCLUDES(mutex_);
  void remove_handle(const FileHandle& handle) EXCLUDES(mutex_);
  // Oldest first.
  std::vector<FileHandlePointer> list_handles() EXCLUDES(mutex_);
  size_t count_revoked_handles() EXCLUDES(mutex_);
  // Null if `handle` is not in the list.
  FileHandlePointer find_handle(const FileHandle* handle) EXCLUDES(mutex_);
  // The newest usable handle that `thread_id` opened, or null.
  FileHandlePointer find_opened_handle(ThreadId thread_id) EXCLUDES(mutex_);

 private:
  Mutex mutex_;
  std::vector<std::weak_ptr<FileHandle>> handles_ GUARDED_BY(mutex_);  // Oldest first.
};

}  // namespace sparsefs::vfs
