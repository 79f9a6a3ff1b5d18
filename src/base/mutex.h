#pragma once

#include <xmmintrin.h>

#include <condition_variable>
#include <mutex>

#include "base/units.h"

#ifdef __clang__
#define THREAD_ANNOTATION(x) __attribute__((x))
#else
#define THREAD_ANNOTATION(x)
#endif
#define GUARDED_BY(x) THREAD_ANNOTATION(guarded_by(x))
#define REQUIRES(...) THREAD_ANNOTATION(requires_capability(__VA_ARGS__))
#define EXCLUDES(...) THREAD_ANNOTATION(locks_excluded(__VA_ARGS__))
#define ACQUIRE(...) THREAD_ANNOTATION(acquire_capability(__VA_ARGS__))
#define RELEASE(...) THREAD_ANNOTATION(release_capability(__VA_ARGS__))

namespace sparsefs {

// std::mutex with Clang's thread-safety annotations. It spins briefly before it sleeps, because a wakeup costs more
// than most critical sections (journal/tiny-writes.md).
class THREAD_ANNOTATION(capability("mutex")) Mutex {
 public:
  void lock() ACQUIRE() {
#ifndef __SANITIZE_THREAD__  // ThreadSanitizer checks the lock order only for calls that can block.
    for (int attempt = 0; attempt < kSpinAttemptCount; ++attempt) {
      if (mutex_.try_lock()) return;
      for (int pause = 0; pause < kPausesPerAttempt; ++pause) _mm_pause();
    }
#endif
    mutex_.lock();
  }
  void unlock() RELEASE() { mutex_.unlock(); }

 private:
  friend class ConditionVariable;
  static constexpr int kSpinAttemptCount = 40;
  static constexpr int kPausesPerAttempt = 8;

  std::mutex mutex_;
};

class THREAD_ANNOTATION(scoped_lockable) MutexLock {
 public:
  explicit MutexLock(Mutex& mutex) ACQUIRE(mutex) : mutex_(mutex) { mutex_.lock(); }
  ~MutexLock() RELEASE() { mutex_.unlock(); }
  MutexLock(const MutexLock&) = delete;
  MutexLock& operator=(const MutexLock&) = delete;

 private:
  Mutex& mutex_;
};

// Has no predicate overloads because the analysis cannot see a held lock inside a lambda: wait in a loop.
class ConditionVariable {
 public:
  void wait(Mutex& mutex) REQUIRES(mutex) {
    std::unique_lock lock(mutex.mutex_, std::adopt_lock);
    condition_.wait(lock);
    lock.release();
  }

  // Returns false if `deadline` passed.
  bool wait_until(Mutex& mutex, Deadline deadline) REQUIRES(mutex) {
    std::unique_lock lock(mutex.mutex_, std::adopt_lock);
    // libstdc++ converts the deadline to the system clock, which overflows for Deadline::max().
    const Deadline bounded_deadline = std::min(deadline, make_deadline(std::chrono::hours(24)));
    const auto status = condition_.wait_until(lock, bounded_deadline);
    lock.release();
    return status == std::cv_status::no_timeout || bounded_deadline < deadline;
  }

  void notify_one() { condition_.notify_one(); }
  void notify_all() { condition_.notify_all(); }

 private:
  std::condition_variable condition_;
};

}  // namespace sparsefs
