#pragma once

#include "base/file.h"
#include "base/mutex.h"

namespace sparsefs::store_server {

// A file whose concurrent writers share their fdatasync calls. Thread-safe.
class SyncedFile {
 public:
  explicit SyncedFile(File file) : file_(std::move(file)) {}

  const File& file() const { return file_; }
  // Returns once every write that finished before the call is durable. A failure is permanent, because the kernel may
  // have dropped the dirty pages and would report success next time.
  Status sync() EXCLUDES(mutex_);

 private:
  const File file_;
  Mutex mutex_;
  ConditionVariable sync_finished_;
  uint64_t started_count_ GUARDED_BY(mutex_) = 0;
  uint64_t finished_count_ GUARDED_BY(mutex_) = 0;
  Status status_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::store_server
