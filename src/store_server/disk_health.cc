#include "store_server/disk_health.h"

namespace sparsefs::store_server {

void DiskHealth::OperationFinisher::operator()(DiskHealth* health) const {
  const MutexLock lock(health->mutex_);
  start_times->erase(start_time);
}

DiskHealth::Operation DiskHealth::begin_operation() {
  const MutexLock lock(mutex_);
  return {this, OperationFinisher{&start_times_, start_times_.insert(start_times_.end(), clock_.now())}};
}

DiskHealth::Operation DiskHealth::begin_read() {
  const MutexLock lock(mutex_);
  return {this, OperationFinisher{&read_start_times_, read_start_times_.insert(read_start_times_.end(), clock_.now())}};
}

void DiskHealth::record_error(const Error& error) {
  if (error.code == ErrorCode::kNoSpace || has_failed_) return;
  {
    const MutexLock lock(mutex_);
    error_times_.push_back(clock_.now());
    while (error_times_.back() - error_times_.front() > kErrorWindow) error_times_.pop_front();
    if (error_times_.size() < kMaxErrorCount) return;
  }
  record_failure("the disk has failed: " + error.message);
}

void DiskHealth::record_failure(std::string reason) {
  const MutexLock lock(mutex_);
  if (has_failed_) return;
  failure_reason_ = std::move(reason);
  has_failed_ = true;
}

bool DiskHealth::is_hung() const {
  const MutexLock lock(mutex_);
  return exceeds_timeout(start_times_) || exceeds_timeout(read_start_times_);
}

bool DiskHealth::has_hung_read() const {
  const MutexLock lock(mutex_);
  return exceeds_timeout(read_start_times_);
}

bool DiskHealth::exceeds_timeout(const std::list<SteadyClock::time_point>& start_times) const {
  return !start_times.empty() && clock_.now() - start_times.front() >= timeout_;
}

Status DiskHealth::check_not_failed() const {
  if (!has_failed_) return {};
  const MutexLock lock(mutex_);
  return make_error(ErrorCode::kIo, "{}", failure_reason_);
}

Status DiskHealth::check_usable() const {
  TRY(check_not_failed());
  if (!is_hung()) return {};
  return make_error(ErrorCode::kIo, "the disk is hung: an operation has exceeded store_node.disk_timeout ({:g} s)",
                    std::chrono::duration<double>(timeout_).count());
}

}  // namespace sparsefs::store_server
