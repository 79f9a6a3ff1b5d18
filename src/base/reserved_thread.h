#pragma once

#include <functional>
#include <thread>

#include "base/mutex.h"

namespace sparsefs {

// A thread for a task that starts late, or more than once, when its owner could not report that the system refuses a
// thread. The constructor creates the thread, and throws as that of std::jthread does. Thread-safe.
class ReservedThread {
 public:
  using Task = std::function<void(const std::stop_token&)>;

  ReservedThread();
  ~ReservedThread();

  // Does nothing while a task is running.
  void start_task(Task task) EXCLUDES(mutex_);
  // Stops the token of the running task, and waits until that returns. Returns false if no task was running.
  bool stop_task() EXCLUDES(mutex_);

 private:
  void run_tasks() EXCLUDES(mutex_);

  Mutex mutex_;
  ConditionVariable state_changed_;
  Task task_ GUARDED_BY(mutex_);
  std::stop_source stop_source_ GUARDED_BY(mutex_);
  bool is_exiting_ GUARDED_BY(mutex_) = false;
  std::jthread thread_;
};

}  // namespace sparsefs
