#pragma once

#include <optional>
#include <string>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/result.h"

namespace sparsefs::maintenance {

// Reports a periodic task to `sparsefs status` while all its passes have failed for kMaxFailureDuration, or while one
// does not end. Thread-safe.
class TaskHealth {
 public:
  static constexpr Duration kMaxFailureDuration = std::chrono::minutes(5);
  // A pass is overdue after this time, or after three times as long as the longest one that succeeded.
  static constexpr Duration kMinPassTimeout = std::chrono::minutes(20);

  TaskHealth(std::string task_name, Clock& clock) : task_name_(std::move(task_name)), clock_(clock) {}

  void record_start() EXCLUDES(mutex_);
  void record_success() EXCLUDES(mutex_);
  void record_failure(const Error& error) EXCLUDES(mutex_);
  // For another thread than the task's.
  void check_running_pass() EXCLUDES(mutex_);

 private:
  const std::string task_name_;
  Clock& clock_;
  Mutex mutex_;
  std::optional<SteadyClock::time_point> first_failure_time_ GUARDED_BY(mutex_);
  std::optional<SteadyClock::time_point> pass_start_ GUARDED_BY(mutex_);
  SteadyClock::duration pass_timeout_ GUARDED_BY(mutex_) = kMinPassTimeout;
};

}  // namespace sparsefs::maintenance
