#include "store/s3/deletion_window.h"

#include <algorithm>

namespace sparsefs::store {
namespace {

constexpr size_t kBatchesPerWindow = 4;  // A batch has the keys of one shard, so several spread the load.
constexpr size_t kGrowthDivisor = 8;

}  // namespace

size_t DeletionWindow::acquire_batch(size_t key_count) {
  MutexLock lock(mutex_);
  while (true) {
    const size_t batch_size =
        std::min({key_count, max_batch_size_, std::max(kMinKeyCount, limit_ / kBatchesPerWindow)});
    if (running_key_count_ + batch_size <= limit_) {
      running_key_count_ += batch_size;
      return batch_size;
    }
    released_.wait(mutex_);
  }
}

void DeletionWindow::release_batch(size_t batch_size) {
  const MutexLock lock(mutex_);
  running_key_count_ -= batch_size;
  released_.notify_all();
}

void DeletionWindow::record_success(size_t key_count) {
  const MutexLock lock(mutex_);
  limit_ = std::min(kMaxKeyCount, limit_ + key_count / kGrowthDivisor);
}

void DeletionWindow::record_failure() {
  const MutexLock lock(mutex_);
  limit_ = std::max(kMinKeyCount, limit_ / 2);
}

}  // namespace sparsefs::store
