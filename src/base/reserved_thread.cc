#include "base/reserved_thread.h"

namespace sparsefs {

ReservedThread::ReservedThread() : thread_([this] { run_tasks(); }) {}

ReservedThread::~ReservedThread() {
  stop_task();
  const MutexLock lock(mutex_);
  is_exiting_ = true;
  state_changed_.notify_all();
}

void ReservedThread::start_task(Task task) {
  const MutexLock lock(mutex_);
  if (task_) return;
  task_ = std::move(task);
  stop_source_ = {};
  state_changed_.notify_all();
}

bool ReservedThread::stop_task() {
  const MutexLock lock(mutex_);
  if (!task_) return false;
  stop_source_.request_stop();
  while (task_) state_changed_.wait(mutex_);
  return true;
}

void ReservedThread::run_tasks() {
  const MutexLock lock(mutex_);
  while (true) {
    while (!task_ && !is_exiting_) state_changed_.wait(mutex_);
    if (!task_) return;
    const Task task = task_;
    const std::stop_token stop_token = stop_source_.get_token();
    mutex_.unlock();
    task(stop_token);
    mutex_.lock();
    task_ = nullptr;
    state_changed_.notify_all();
  }
}

}  // namespace sparsefs
