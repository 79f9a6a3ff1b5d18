#include "store_server/synced_file.h"

#include <unistd.h>

namespace sparsefs::store_server {

Status SyncedFile::sync() {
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
    status_ = std::move(status);
    ++finished_count_;
    sync_finished_.notify_all();
  }
  return status_;
}

}  // namespace sparsefs::store_server
