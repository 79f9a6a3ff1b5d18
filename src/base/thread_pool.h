#pragma once

#include <pthread.h>

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "base/result.h"

namespace sparsefs {

// Runs blocking tasks in FIFO order. It starts one thread at once and the others on demand; those exit when they are
// idle. If the system refuses a thread, the tasks wait for the threads that exist. Each submitter bounds its own
// queued tasks.
class ThreadPool {
 public:
  static constexpr Duration kDefaultIdleTimeout = std::chrono::seconds(30);

  // `name` is the thread name, at most 15 characters.
  ThreadPool(std::string name, size_t max_thread_count, Duration idle_timeout = kDefaultIdleTimeout);
  // Runs every queued task, including those that tasks submit meanwhile.
  ~ThreadPool();
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;

  // Waits only while the pool has no thread at all and cannot start one.
  void submit(std::move_only_function<void()> task) EXCLUDES(mutex_);

  // Runs function(0) to function(count - 1), at most `concurrency` at once, and returns the first error; indexes not
  // yet started are then skipped. The caller takes part, so nested calls cannot deadlock on a full pool.
  Status run_parallel(size_t count, size_t concurrency, const std::function<Status(size_t)>& function);

  // True if a task is waiting because every thread is busy.
  bool is_saturated() EXCLUDES(mutex_);
  size_t get_thread_count() EXCLUDES(mutex_);

 private:
  // Returns false, and leaves `task`, if the pool has no thread and cannot start one.
  bool try_submit(std::move_only_function<void()>& task) EXCLUDES(mutex_);
  // Returns false if the system refuses the thread.
  bool create_thread();
  // For a thread that the caller has counted as starting.
  void start_additional_thread() EXCLUDES(mutex_);
  void run_worker() EXCLUDES(mutex_);
  // Returns false if the calling worker must exit.
  bool wait_for_task(const std::shared_ptr<ConditionVariable>& wakeup) REQUIRES(mutex_);
  size_t count_needed_threads() const REQUIRES(mutex_) { return tasks_.size() + running_task_count_; }

  const std::string name_;
  const size_t max_thread_count_;
  const Duration idle_timeout_;
  Mutex mutex_;
  ConditionVariable worker_finished_;  // A worker is idle or has exited.
  std::deque<std::move_only_function<void()>> tasks_ GUARDED_BY(mutex_);
  // The last to become idle is woken first, so that the others reach the idle timeout.
  std::vector<std::shared_ptr<ConditionVariable>> idle_workers_ GUARDED_BY(mutex_);
  size_t thread_count_ GUARDED_BY(mutex_) = 0;
  size_t starting_thread_count_ GUARDED_BY(mutex_) = 0;  // Counted in `thread_count_`, but may still be refused.
  size_t running_task_count_ GUARDED_BY(mutex_) = 0;
  std::optional<pthread_t> exited_thread_ GUARDED_BY(mutex_);  // The next thread to exit joins it.
  bool is_stopping_ GUARDED_BY(mutex_) = false;
};

}  // namespace sparsefs
