#include "vfs/data/write_gate.h"

namespace sparsefs::vfs {

Status WriteGate::admit_write(const Caller& caller) {
  constexpr Duration kStopPollInterval{100};
  MutexLock lock(mutex_);
  while (is_closed_) {
    if (caller.stop_token.stop_requested()) {
      return make_error(ErrorCode::kCancelled, "a write was cancelled while it waited for an msync");
    }
    opened_.wait_until(mutex_, make_deadline(kStopPollInterval));
  }
  writer_id_ = writer_id_.value_or(caller.thread_id) == caller.thread_id ? caller.thread_id : kUnknownThread;
  return {};
}

void WriteGate::record_inode_lock() {
  MutexLock lock(mutex_);
  writer_id_.reset();
  if (!waiter_) return;
  is_closed_ = true;
  waiter_->request_stop();
}

bool WriteGate::may_have_partial_write() {
  MutexLock lock(mutex_);
  return writer_id_.has_value();
}

Result<WriteGate::Closure> WriteGate::close_between_writes(ThreadId thread_id, const PassBarrier& pass_barrier) {
  MutexLock lock(mutex_);
  if (!writer_id_ || (writer_id_ == thread_id && thread_id != kUnknownThread)) {
    is_closed_ = true;
  } else {
    const std::stop_token closure_token = waiter_.emplace().get_token();
    mutex_.unlock();
    const Status status = pass_barrier(closure_token);
    mutex_.lock();
    waiter_.reset();
    CHECK(is_closed_ || !status);
    if (!is_closed_) return std::unexpected(status.error());
  }
  return Closure(this, [](WriteGate* gate) { gate->open_gate(); });
}

std::optional<ThreadId> WriteGate::export_state() {
  MutexLock lock(mutex_);
  return writer_id_;
}

void WriteGate::import_state(std::optional<ThreadId> writer_id) {
  MutexLock lock(mutex_);
  writer_id_ = writer_id;
}

void WriteGate::open_gate() {
  MutexLock lock(mutex_);
  is_closed_ = false;
  opened_.notify_all();
}

}  // namespace sparsefs::vfs
