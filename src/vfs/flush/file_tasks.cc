#include "vfs/flush/file_tasks.h"

namespace sparsefs::vfs {

void FileTasks::start_task(std::shared_ptr<void> owner, Kind kind, std::move_only_function<void()> task) {
  inodes_.copy_reference(node_);
  {
    MutexLock lock(mutex_);
    last_start_time_ = SteadyClock::now();
    ++task_count_;
    if (kind == Kind::kResolution) ++resolution_count_;
  }
  pool_.submit([this, owner = std::move(owner), kind, task = std::move(task)]() mutable {
    std::exchange(task, nullptr)();
    inodes_.remove_reference(node_);
    std::vector<std::function<void()>> callbacks;
    {
      MutexLock lock(mutex_);
      if (kind == Kind::kResolution) --resolution_count_;
      if (--task_count_ == 0) callbacks.swap(idle_callbacks_);
      task_ended_.notify_all();
    }
    for (const auto& callback : callbacks) callback();
  });
}

void FileTasks::run_when_idle(std::function<void()> callback) {
  {
    MutexLock lock(mutex_);
    if (task_count_ > 0) {
      idle_callbacks_.push_back(std::move(callback));
      return;
    }
  }
  callback();
}

bool FileTasks::is_idle() {
  MutexLock lock(mutex_);
  return task_count_ == 0;
}

void FileTasks::wait_until_idle(Deadline deadline) {
  MutexLock lock(mutex_);
  while (task_count_ > 0 && task_ended_.wait_until(mutex_, deadline)) {
  }
}

bool FileTasks::wait_for_resolutions(const CallContext& context) {
  MutexLock lock(mutex_);
  while (resolution_count_ > 0 && !context.is_expired()) {
    task_ended_.wait_until(mutex_, context.with_timeout(kStopPollInterval).deadline);
  }
  return resolution_count_ == 0;
}

}  // namespace sparsefs::vfs
