#pragma once

#include <mutex>
#include <utility>

#include "base/call_context.h"
#include "base/mutex.h"
#include "base/result.h"

namespace sparsefs {

// A mutex that may be held across network requests. A waiter polls it, and so can give up at its own deadline:
//
//   auto ownership = TRY(mutex_.lock(context));
//   const TimedMutexLock lock(mutex_, std::move(ownership));
class THREAD_ANNOTATION(capability("mutex")) TimedMutex {
  // In place of std::timed_mutex, which waits on the wall clock.
  class Lockable {
   public:
    bool try_lock_until(Deadline deadline) EXCLUDES(mutex_) {
      const MutexLock lock(mutex_);
      while (is_locked_ && unlocked_.wait_until(mutex_, deadline)) {
      }
      return !std::exchange(is_locked_, true);
    }
    void unlock() EXCLUDES(mutex_) {
      const MutexLock lock(mutex_);
      is_locked_ = false;
      unlocked_.notify_one();
    }

   private:
    Mutex mutex_;
    ConditionVariable unlocked_;
    bool is_locked_ GUARDED_BY(mutex_) = false;
  };

 public:
  // Unlocks at its destruction. It can be moved, and suffices for a mutex that guards no field.
  using Ownership = std::unique_lock<Lockable>;

  // Fails with kCancelled or kUnavailable, as CallContext describes.
  Result<Ownership> lock(const CallContext& context) {
    return lock_unless_failed([&]() -> Status {
      if (!context.is_expired()) return {};
      const bool is_cancelled = context.stop_token.stop_requested();
      return make_error(is_cancelled ? ErrorCode::kCancelled : ErrorCode::kUnavailable,
                        "{} while waiting for the mutex of another call", is_cancelled ? "cancelled" : "timeout");
    });
  }

  // Calls `check_progress` while it waits, and fails with its first error.
  Result<Ownership> lock_unless_failed(const auto& check_progress) {
    while (true) {
      if (Ownership ownership = try_lock_briefly()) return ownership;
      TRY(check_progress());
    }
  }

  Ownership try_lock_briefly() { return {mutex_, make_deadline(kPollInterval)}; }
  Ownership lock_without_deadline() { return {mutex_, Deadline::max()}; }

 private:
  static constexpr Duration kPollInterval{50};

  Lockable mutex_;
};

// Shows the ownership of `mutex` to the thread-safety analysis.
class THREAD_ANNOTATION(scoped_lockable) TimedMutexLock {
 public:
  TimedMutexLock([[maybe_unused]] TimedMutex& mutex, TimedMutex::Ownership ownership) ACQUIRE(mutex)
      : ownership_(std::move(ownership)) {}
  ~TimedMutexLock() RELEASE() = default;
  TimedMutexLock(const TimedMutexLock&) = delete;
  TimedMutexLock& operator=(const TimedMutexLock&) = delete;

 private:
  const TimedMutex::Ownership ownership_;
};

}  // namespace sparsefs
