#pragma once

#include "base/mutex.h"

namespace sparsefs::store {

// Limits the keys in a sweep's running deletion requests. S3 counts each key as a write against the rate of its
// partition, which the hosts need for their chunks. The limit halves after a failure, and grows by an eighth for each
// window of successes. Thread-safe.
class DeletionWindow {
 public:
  static constexpr size_t kInitialKeyCount = 2000;
  static constexpr size_t kMinKeyCount = 500;
  static constexpr size_t kMaxKeyCount = 32'000;

  explicit DeletionWindow(size_t max_batch_size) : max_batch_size_(max_batch_size) {}

  // Waits until the window has room for a batch of 1 to `key_count` keys, and returns its size.
  size_t acquire_batch(size_t key_count) EXCLUDES(mutex_);
  void release_batch(size_t batch_size) EXCLUDES(mutex_);
  void record_success(size_t key_count) EXCLUDES(mutex_);
  void record_failure() EXCLUDES(mutex_);

 private:
  const size_t max_batch_size_;
  Mutex mutex_;
  ConditionVariable released_;
  size_t limit_ GUARDED_BY(mutex_) = kInitialKeyCount;
  size_t running_key_count_ GUARDED_BY(mutex_) = 0;
};

}  // namespace sparsefs::store
