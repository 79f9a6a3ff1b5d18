#pragma once

#include <functional>
#include <thread>

#include "base/mutex.h"
#include "base/result.h"

namespace sparsefs::model {

enum class SuspensionPoint { kBeforeBarrier, kAfterBarrier, kBeforeRequest, kAfterRequest };

// A call on its own thread that stops at a chosen point, so that other steps can run in the middle of it. The call
// and the thread that owns this object never run at the same time.
class SuspendedCall {
 public:
  // Returns once `call` has ended, or has reached its suspension point number `point_index`, counted from 0.
  SuspendedCall(std::function<Status()> call, size_t point_index);
  ~SuspendedCall() { std::ignore = finish_call(); }

  // Absent if the call has ended.
  std::optional<SuspensionPoint> get_point() EXCLUDES(mutex_);
  Status finish_call() EXCLUDES(mutex_);

  // Does nothing on the threads of other calls.
  static void pass_point(SuspensionPoint point);

 private:
  Mutex mutex_;
  ConditionVariable state_changed_;
  size_t remaining_point_count_ GUARDED_BY(mutex_);
  std::optional<SuspensionPoint> point_ GUARDED_BY(mutex_);
  std::optional<Status> result_ GUARDED_BY(mutex_);
  std::jthread thread_;
};

}  // namespace sparsefs::model
