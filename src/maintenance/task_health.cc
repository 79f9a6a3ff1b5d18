#include "maintenance/task_health.h"

#include "base/problem_registry.h"

namespace sparsefs::maintenance {

void TaskHealth::record_success() {
  if (std::exchange(first_failure_time_, std::nullopt)) clear_problem(task_name_);
}

void TaskHealth::record_failure(const Error& error) {
  if (!first_failure_time_) first_failure_time_ = clock_.now();
  if (clock_.now() - *first_failure_time_ < kMaxFailureDuration) return;
  set_problem(task_name_, std::format("the task \"{}\" keeps failing: {}", task_name_, error.message));
}

}  // namespace sparsefs::maintenance
