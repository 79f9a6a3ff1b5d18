#include "maintenance/task_health.h"

#include "base/problem_registry.h"

namespace sparsefs::maintenance {

void TaskHealth::record_start() {
  const MutexLock lock(mutex_);
  pass_start_ = clock_.now();
}

void TaskHealth::record_success() {
  const MutexLock lock(mutex_);
  if (pass_start_) pass_timeout_ = std::max(pass_timeout_, 3 * (clock_.now() - *pass_start_));
  pass_start_.reset();
  first_failure_time_.reset();
  clear_problem(task_name_);
}

void TaskHealth::check_running_pass() {
  const MutexLock lock(mutex_);
  if (!pass_start_ || clock_.now() - *pass_start_ < pass_timeout_) return;
  set_problem(task_name_, std::format("a pass of the task \"{}\" has not ended after {} minutes", task_name_,
                                      std::chrono::floor<std::chrono::minutes>(clock_.now() - *pass_start_).count()));
}

void TaskHealth::record_failure(const Error& error) {
  const MutexLock lock(mutex_);
  pass_start_.reset();
  if (!first_failure_time_) first_failure_time_ = clock_.now();
  if (clock_.now() - *first_failure_time_ < kMaxFailureDuration) return;
  set_problem(task_name_, std::format("the task \"{}\" keeps failing: {}", task_name_, error.message));
}

}  // namespace sparsefs::maintenance
