#include "base/thread_pool.h"

#include <algorithm>

#include "base/thread_start.h"

namespace sparsefs {
namespace {

constexpr Duration kStartRetryInterval{10};
constexpr Duration kIdleTimeoutNearTaskLimit{100};

// Shared with pool tasks, which may start after the loop has finished and must then leave `function_` alone.
class ParallelLoop {
 public:
  ParallelLoop(size_t count, const std::function<Status(size_t)>& function) : count_(count), function_(function) {}

  void run_iterations() {
    MutexLock lock(mutex_);
    while (status_ && next_index_ < count_) {
      const size_t index = next_index_++;
      ++running_count_;
      mutex_.unlock();
      Status status = function_(index);
      mutex_.lock();
      if (status_ && !status) status_ = std::move(status);
      if (--running_count_ == 0) idle_.notify_all();
    }
  }

  Status wait_for_completion() {
    MutexLock lock(mutex_);
    while (running_count_ > 0) idle_.wait(mutex_);
    return status_;
  }

 private:
  const size_t count_;
  const std::function<Status(size_t)>& function_;
  Mutex mutex_;
  ConditionVariable idle_;
  size_t next_index_ GUARDED_BY(mutex_) = 0;
  size_t running_count_ GUARDED_BY(mutex_) = 0;
  Status status_ GUARDED_BY(mutex_);
};

}  // namespace

ThreadPool::ThreadPool(std::string name, size_t max_thread_count, Duration idle_timeout)
    : name_(std::move(name)), max_thread_count_(max_thread_count), idle_timeout_(idle_timeout) {
  const MutexLock lock(mutex_);
  if (create_thread()) thread_count_ = 1;
}

ThreadPool::~ThreadPool() {
  std::optional<pthread_t> last_thread;
  {
    const MutexLock lock(mutex_);
    while (count_needed_threads() > 0 || starting_thread_count_ > 0) worker_finished_.wait(mutex_);
    is_stopping_ = true;
    for (const auto& wakeup : idle_workers_) wakeup->notify_one();
    while (thread_count_ > 0) worker_finished_.wait(mutex_);
    last_thread = exited_thread_;
  }
  if (last_thread) pthread_join(*last_thread, nullptr);
}

void ThreadPool::submit(std::move_only_function<void()> task) {
  while (!try_submit(task)) std::this_thread::sleep_for(kStartRetryInterval);
}

bool ThreadPool::try_submit(std::move_only_function<void()>& task) {
  std::shared_ptr<ConditionVariable> wakeup;
  bool needs_thread = false;
  {
    const MutexLock lock(mutex_);
    if (thread_count_ == 0) {
      // Starting it under the mutex keeps other submitters from relying on a thread that may be refused.
      if (!create_thread()) return false;
      thread_count_ = 1;
    }
    tasks_.push_back(std::move(task));
    if (count_needed_threads() <= thread_count_ - idle_workers_.size()) return true;
    if (!idle_workers_.empty()) {
      wakeup = std::move(idle_workers_.back());
      idle_workers_.pop_back();
    } else if (thread_count_ < max_thread_count_) {
      ++thread_count_;
      ++starting_thread_count_;
      needs_thread = true;
    }
  }
  // Outside the mutex, which the woken thread needs at once.
  if (wakeup) wakeup->notify_one();
  if (needs_thread) start_additional_thread();
  return true;
}

Status ThreadPool::run_parallel(size_t count, size_t concurrency, const std::function<Status(size_t)>& function) {
  const auto loop = std::make_shared<ParallelLoop>(count, function);
  for (size_t worker = 1; worker < std::min(count, concurrency); ++worker) {
    std::move_only_function<void()> task = [loop] { loop->run_iterations(); };
    if (!try_submit(task)) break;
  }
  loop->run_iterations();
  return loop->wait_for_completion();
}

bool ThreadPool::is_saturated() {
  const MutexLock lock(mutex_);
  return count_needed_threads() > thread_count_;
}

size_t ThreadPool::get_thread_count() {
  const MutexLock lock(mutex_);
  return thread_count_;
}

bool ThreadPool::create_thread() {
  const auto run_thread = [](void* pool) -> void* {
    static_cast<ThreadPool*>(pool)->run_worker();
    return nullptr;
  };
  return try_start_thread(name_, run_thread, this).has_value();
}

void ThreadPool::start_additional_thread() {
  const bool is_started = create_thread();
  const MutexLock lock(mutex_);
  --starting_thread_count_;
  if (!is_started) {
    --thread_count_;
    // A task submitted meanwhile may have counted on this thread.
    if (!idle_workers_.empty()) idle_workers_.back()->notify_one();
  }
  worker_finished_.notify_all();
}

void ThreadPool::run_worker() {
  pthread_setname_np(pthread_self(), name_.c_str());
  const auto wakeup = std::make_shared<ConditionVariable>();
  std::optional<pthread_t> previous_thread;
  {
    const MutexLock lock(mutex_);
    while (wait_for_task(wakeup)) {
      auto task = std::move(tasks_.front());
      tasks_.pop_front();
      ++running_task_count_;
      mutex_.unlock();
      task();
      task = nullptr;  // Captured objects may submit tasks from their destructors.
      mutex_.lock();
      --running_task_count_;
    }
    --thread_count_;
    previous_thread = std::exchange(exited_thread_, pthread_self());
    worker_finished_.notify_all();
  }
  if (previous_thread) pthread_join(*previous_thread, nullptr);
}

bool ThreadPool::wait_for_task(const std::shared_ptr<ConditionVariable>& wakeup) {
  while (tasks_.empty()) {
    if (is_stopping_) return false;
    if (running_task_count_ == 0) worker_finished_.notify_all();
    idle_workers_.push_back(wakeup);
    const Duration timeout = is_near_task_limit() ? std::min(idle_timeout_, kIdleTimeoutNearTaskLimit) : idle_timeout_;
    const bool is_woken = wakeup->wait_until(mutex_, make_deadline(timeout));
    std::erase(idle_workers_, wakeup);
    if (!is_woken && tasks_.empty() && thread_count_ > starting_thread_count_ + 1) return false;
  }
  return true;
}

}  // namespace sparsefs
