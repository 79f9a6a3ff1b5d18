#include "base/call_context.h"

#include <condition_variable>
#include <mutex>

namespace sparsefs {

bool sleep_unless_stopped(SteadyClock::duration duration, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::condition_variable_any condition;
  std::unique_lock lock(mutex);
  condition.wait_for(lock, stop_token, duration, [] { return false; });
  return !stop_token.stop_requested();
}

}  // namespace sparsefs
