#pragma once

#include <list>
#include <string>
#include <vector>

#include "base/mutex.h"

namespace sparsefs::cache {

// Bounds the concurrency and the rate of uploads to peers. Uploads start in FIFO order, except that one requester gets
// at most half of the slots, so a stalled one does not block the others. Thread-safe.
class UploadLimiter {
 public:
  static constexpr size_t kSlotCount = 8;

  // A `bytes_per_second` of 0 is unlimited.
  explicit UploadLimiter(uint64_t bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  // Returns false if no slot was granted by `deadline`.
  bool acquire_slot(const std::string& requester, uint64_t byte_count, Deadline deadline) EXCLUDES(mutex_);
  void release_slot(const std::string& requester) EXCLUDES(mutex_);
  // The uploads that hold a slot or wait for one.
  size_t count_uploads() EXCLUDES(mutex_);

 private:
  struct Waiter {
    const std::string& requester;
    ConditionVariable is_next;
  };

  Waiter* find_next_waiter() REQUIRES(mutex_);
  void notify_next_waiter() REQUIRES(mutex_);

  const uint64_t bytes_per_second_;
  Mutex mutex_;
  std::list<Waiter> waiters_ GUARDED_BY(mutex_);
  std::vector<std::string> slot_owners_ GUARDED_BY(mutex_);
  Deadline next_start_time_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::cache
