#pragma once

#include <mutex>

#include "base/call_context.h"
#include "base/mutex.h"
#include "base/result.h"

namespace sparsefs {

// A mutex that may be held across network requests. A waiter polls it, and so can give up at its own deadline:
//
//   auto ownership = TRY(mutex_.lock(context));
//   const TimedMutexLock lock(mutex_, std::move(ownership));
class THREAD_ANNOTATION(capability("mutex")) TimedMutex {
 public:
  // Unlocks at its destruction. It can be moved, and suffices for a mutex that guards no field.
  using Ownership = std::unique_lock<std::timed_mutex>;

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

  // ThreadSanitizer does not intercept the wait on a steady clock.
  Ownership try_lock_briefly() { return {mutex_, std::chrono::system_clock::now() + kPollInterval}; }
  Ownership lock_without_deadline() { return Ownership(mutex_); }

 private:
  static constexpr Duration kPollInterval{50};

  std::timed_mutex mutex_;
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
