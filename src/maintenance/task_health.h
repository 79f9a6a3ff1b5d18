#pragma once

#include <optional>
#include <string>

#include "base/clock.h"
#include "base/result.h"

namespace sparsefs::maintenance {

// Reports a periodic task to `sparsefs status` while all its passes have failed for kMaxFailureDuration. Not
// thread-safe.
class TaskHealth {
 public:
  static constexpr Duration kMaxFailureDuration = std::chrono::minutes(5);

  TaskHealth(std::string task_name, Clock& clock) : task_name_(std::move(task_name)), clock_(clock) {}

  void record_success();
  void record_failure(const Error& error);

 private:
  const std::string task_name_;
  Clock& clock_;
  std::optional<SteadyClock::time_point> first_failure_time_;
};

}  // namespace sparsefs::maintenance
