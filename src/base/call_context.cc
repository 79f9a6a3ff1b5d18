#include "base/call_context.h"

#include "base/mutex.h"

namespace sparsefs {

bool sleep_unless_stopped(SteadyClock::duration duration, const std::stop_token& stop_token) {
  const Deadline deadline = SteadyClock::now() + duration;
  Mutex mutex;
  ConditionVariable stopped;
  const std::stop_callback wake_sleeper(stop_token, [&] {
    const MutexLock lock(mutex);
    stopped.notify_one();
  });
  const MutexLock lock(mutex);
  while (!stop_token.stop_requested() && stopped.wait_until(mutex, deadline)) {
  }
  return !stop_token.stop_requested();
}

}  // namespace sparsefs
