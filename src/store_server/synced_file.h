#pragma once

#include <atomic>

#include "base/file.h"
#include "base/mutex.h"

namespace sparsefs::store_server {

// A file whose concurrent writers share their fdatasync calls. Thread-safe.
class SyncedFile {
 public:
  explicit SyncedFile(File file) : file_(std::move(file)) {}

  const File& file() const { return file_; }
  // The number of syncs that have failed with kNoSpace.
  uint64_t get_failure_count() const { return failure_count_; }
  // Returns once the writes are durable that began after get_failure_count() returned `failure_count` and finished
  // before this call. A failed sync may drop any thread's dirty pages, and the kernel would report success next time.
  // So kNoSpace fails every write that began before it, and any other error is permanent.
  Status sync(uint64_t failure_count) EXCLUDES(mutex_);

 private:
  const File file_;
  Mutex mutex_;
  ConditionVariable sync_finished_;
  uint64_t started_count_ GUARDED_BY(mutex_) = 0;
  uint64_t finished_count_ GUARDED_BY(mutex_) = 0;
  Status status_ GUARDED_BY(mutex_);
  std::atomic<uint64_t> failure_count_ = 0;  // Changes under `mutex_`.
};

}  // namespace sparsefs::store_server
