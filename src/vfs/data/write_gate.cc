#include "vfs/data/write_gate.h"

namespace sparsefs::vfs {

Result<WriteGate::Admission> WriteGate::admit_write(const Caller& caller) {
  constexpr Duration kStopPollInterval{100};
  MutexLock lock(mutex_);
  while (closure_count_ > 0) {
    if (caller.stop_token.stop_requested()) {
      return make_error(ErrorCode::kCancelled, "a write was cancelled while it waited for an msync");
    }
    opened_.wait_until(mutex_, make_deadline(kStopPollInterval));
  }
  writer_id_ = writer_id_.value_or(caller.thread_id) == caller.thread_id ? caller.thread_id : kUnknownThread;
  ++write_count_;
  return Admission(this, [](WriteGate* gate) { ++gate->finished_write_count_; });
}

void WriteGate::record_untracked_write() {
  MutexLock lock(mutex_);
  has_untracked_write_ = true;
}

void WriteGate::record_inode_lock() {
  MutexLock lock(mutex_);
  close_for_waiters();
}

bool WriteGate::may_have_partial_write() {
  MutexLock lock(mutex_);
  return writer_id_.has_value();
}

Result<WriteGate::Closure> WriteGate::close_between_writes(ThreadId thread_id, const PassBarrier& pass_barrier) {
  MutexLock lock(mutex_);
  if (!writer_id_ || (writer_id_ == thread_id && thread_id != kUnknownThread)) {
    ++closure_count_;
  } else {
    const auto waiter = waiters_.emplace(waiters_.end());
    const std::stop_token closure_token = waiter->get_token();
    mutex_.unlock();
    const Status status = pass_barrier(closure_token);
    mutex_.lock();
    waiters_.erase(waiter);
    CHECK(closure_token.stop_requested() || !status);
    if (!closure_token.stop_requested()) return std::unexpected(status.error());
  }
  return Closure(this, [](WriteGate* gate) { gate->open_gate(); });
}

std::optional<uint64_t> WriteGate::count_writes_if_idle() {
  MutexLock lock(mutex_);
  return finished_write_count_ == write_count_ ? std::optional(write_count_) : std::nullopt;
}

bool WriteGate::try_close_idle_gate(uint64_t write_count) {
  MutexLock lock(mutex_);
  if (write_count_ != write_count || has_untracked_write_) return false;
  close_for_waiters();
  return true;
}

std::optional<ThreadId> WriteGate::export_state() {
  MutexLock lock(mutex_);
  return writer_id_;
}

void WriteGate::import_state(std::optional<ThreadId> writer_id) {
  MutexLock lock(mutex_);
  writer_id_ = writer_id;
  has_untracked_write_ = writer_id.has_value();
}

void WriteGate::close_for_waiters() {
  writer_id_.reset();
  has_untracked_write_ = false;
  for (std::stop_source& waiter : waiters_) {
    if (waiter.request_stop()) ++closure_count_;
  }
}

void WriteGate::open_gate() {
  MutexLock lock(mutex_);
  --closure_count_;
  opened_.notify_all();
}

}  // namespace sparsefs::vfs
