#include "base/thread_start.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <system_error>

#include "base/metrics.h"

namespace sparsefs {
namespace {

constexpr SteadyClock::time_point kNoFailure = SteadyClock::time_point::min();

std::atomic<SteadyClock::time_point> last_failure_time = kNoFailure;

}  // namespace

std::optional<pthread_t> try_start_thread(std::string_view name, void* (*function)(void*), void* argument) {
  static auto& failure_count = get_counter("thread_start_failures", "Threads that the system refused to start");
  pthread_t thread{};
  const int error = pthread_create(&thread, nullptr, function, argument);
  if (error == 0) return thread;
  if (last_failure_time.exchange(SteadyClock::now()) == kNoFailure) {
    spdlog::warn("cannot start a {:?} thread, and continues with fewer: {}", name,
                 std::system_category().message(error));
  }
  failure_count.Increment();
  return std::nullopt;
}

bool has_thread_start_failed(Duration period) { return last_failure_time.load() > SteadyClock::now() - period; }

bool is_near_task_limit() {
  return last_failure_time.load() != kNoFailure && has_thread_start_failed(std::chrono::seconds(30));
}

Error make_task_limit_error() {
  return {ErrorCode::kUnavailable,
          "the system refuses to start a thread: raise the limit on tasks (TasksMax, pids.max or `ulimit -u`) or on "
          "address space"};
}

Status check_threads_started() {
  if (last_failure_time.load() == kNoFailure) return {};
  return std::unexpected(make_task_limit_error());
}

}  // namespace sparsefs
