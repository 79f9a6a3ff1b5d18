#include "store_server/synced_file.h"

#include <unistd.h>

namespace sparsefs::store_server {

Status SyncedFile::sync(uint64_t failure_count) {
  MutexLock lock(mutex_);
  const uint64_t required_count = started_count_ + 1;  // A running sync may have missed the caller's write.
  while (status_ && finished_count_ < required_count) {
    if (started_count_ > finished_count_) {
      sync_finished_.wait(mutex_);
      continue;
    }
    ++started_count_;
    mutex_.unlock();
    Status status = ::fdatasync(file_.descriptor()) == 0 ? Status() : make_system_error("fdatasync");
    mutex_.lock();
    if (has_error_code(status, ErrorCode::kNoSpace)) {
      ++failure_count_;
    } else {
      status_ = std::move(status);
    }
    ++finished_count_;
    sync_finished_.notify_all();
  }
  if (!status_ || failure_count_ == failure_count) return status_;
  return make_error(ErrorCode::kNoSpace, "fdatasync: no space left on the device");
}

}  // namespace sparsefs::store_server
