#include "model/suspended_call.h"

namespace sparsefs::model {
namespace {

thread_local SuspendedCall* current_call = nullptr;

}  // namespace

SuspendedCall::SuspendedCall(std::function<Status()> call, size_t point_index) : remaining_point_count_(point_index) {
  thread_ = std::jthread([this, call = std::move(call)] {
    current_call = this;
    Status status = call();
    const MutexLock lock(mutex_);
    result_ = std::move(status);
    state_changed_.notify_all();
  });
  const MutexLock lock(mutex_);
  while (!point_ && !result_) state_changed_.wait(mutex_);
}

std::optional<SuspensionPoint> SuspendedCall::get_point() {
  const MutexLock lock(mutex_);
  return point_;
}

Status SuspendedCall::finish_call() {
  const MutexLock lock(mutex_);
  point_.reset();
  state_changed_.notify_all();
  while (!result_) state_changed_.wait(mutex_);
  return *result_;
}

void SuspendedCall::pass_point(SuspensionPoint point) {
  SuspendedCall* const call = current_call;
  if (call == nullptr) return;
  const MutexLock lock(call->mutex_);
  if (call->remaining_point_count_-- > 0) return;
  current_call = nullptr;
  call->point_ = point;
  call->state_changed_.notify_all();
  while (call->point_) call->state_changed_.wait(call->mutex_);
}

}  // namespace sparsefs::model
