#pragma once

#include <pthread.h>
#include <xmmintrin.h>

#include <cerrno>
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
// Built for glibc before 2.30, std::condition_variable waits on the wall clock, whose backward steps delay timeouts.
class ConditionVariable {
 public:
  ConditionVariable() {
    pthread_condattr_t attributes;
    pthread_condattr_init(&attributes);
    pthread_condattr_setclock(&attributes, CLOCK_MONOTONIC);  // The clock of Deadline.
    pthread_cond_init(&condition_, &attributes);
    pthread_condattr_destroy(&attributes);
  }
  ~ConditionVariable() { pthread_cond_destroy(&condition_); }
  ConditionVariable(const ConditionVariable&) = delete;
  ConditionVariable& operator=(const ConditionVariable&) = delete;

  void wait(Mutex& mutex) REQUIRES(mutex) { pthread_cond_wait(&condition_, mutex.mutex_.native_handle()); }

  // Returns false if `deadline` passed.
  bool wait_until(Mutex& mutex, Deadline deadline) REQUIRES(mutex) {
    const std::chrono::nanoseconds time = std::max(deadline, Deadline()).time_since_epoch();
    const timespec absolute_time{time.count() / std::nano::den, time.count() % std::nano::den};
    return pthread_cond_timedwait(&condition_, mutex.mutex_.native_handle(), &absolute_time) != ETIMEDOUT;
  }

  void notify_one() { pthread_cond_signal(&condition_); }
  void notify_all() { pthread_cond_broadcast(&condition_); }

 private:
  pthread_cond_t condition_{};
};

}  // namespace sparsefs
