#pragma once

#include <mutex>

#include "base/mutex.h"

namespace sparsefs {

// A mutex that may be held across network requests. A waiter polls it, and so can give up at its own deadline:
//
//   while (!mutex_.try_lock_briefly()) TRY(check_deadline());
//   const TimedMutexLock lock(mutex_, std::adopt_lock);
class THREAD_ANNOTATION(capability("mutex")) TimedMutex {
 public:
  bool try_lock_briefly() THREAD_ANNOTATION(try_acquire_capability(true)) { return mutex_.try_lock_for(kPollInterval); }
  void unlock() RELEASE() { mutex_.unlock(); }

 private:
  static constexpr Duration kPollInterval{50};

  std::timed_mutex mutex_;
};

class THREAD_ANNOTATION(scoped_lockable) TimedMutexLock {
 public:
  TimedMutexLock(TimedMutex& mutex, std::adopt_lock_t) REQUIRES(mutex) : mutex_(mutex) {}
  ~TimedMutexLock() RELEASE() { mutex_.unlock(); }
  TimedMutexLock(const TimedMutexLock&) = delete;
  TimedMutexLock& operator=(const TimedMutexLock&) = delete;

 private:
  TimedMutex& mutex_;
};

}  // namespace sparsefs
