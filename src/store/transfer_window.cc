#include "store/transfer_window.h"

namespace sparsefs::store {
namespace {

constexpr uint64_t kInitialLimit = 24 * kMiB;
constexpr uint64_t kMinLimit = 4 * kMiB;
constexpr uint64_t kMaxLimit = 512 * kMiB;
// With fewer, the wait for one straggler halves the throughput of a host while the store has capacity to spare.
constexpr size_t kMinConcurrency = 4;
// A tree node or a single block is bound by latency and adds little load, so it never waits.
constexpr uint64_t kMaxUnlimitedSize = 256 * kKiB;

}  // namespace

TransferWindow::TransferWindow(const std::string& direction)
    : limit_gauge_(
          get_gauge("store_window_bytes", "Adaptive limit on the bytes in flight", {{"direction", direction}})),
      limit_bytes_(kInitialLimit) {
  limit_gauge_.Set(kInitialLimit);
}

bool TransferWindow::acquire(uint64_t size, const CallContext& context) {
  if (size <= kMaxUnlimitedSize) return true;
  Waiter waiter{size};
  const std::stop_callback wake_on_stop(context.stop_token, [&] {
    MutexLock lock(mutex_);
    waiter.admitted.notify_one();
  });
  MutexLock lock(mutex_);
  const auto position = waiters_.emplace(context.priority, &waiter);
  admit_waiters();
  while (!waiter.is_admitted && !context.is_expired()) waiter.admitted.wait_until(mutex_, context.deadline);
  if (waiter.is_admitted) return true;
  waiters_.erase(position);
  admit_waiters();
  return false;
}

void TransferWindow::release(uint64_t size, SteadyClock::duration latency, SteadyClock::duration target_latency) {
  if (size <= kMaxUnlimitedSize) return;
  MutexLock lock(mutex_);
  // Over one window of transfers, the limit halves, grows by an eighth, or doubles.
  if (latency == SteadyClock::duration::zero() || latency > target_latency) {
    limit_bytes_ -= std::min(size / 2, limit_bytes_ - kMinLimit);
  } else if (!waiters_.empty()) {
    limit_bytes_ = std::min(kMaxLimit, limit_bytes_ + (latency > target_latency / 2 ? size / 8 : size));
  }
  limit_gauge_.Set(limit_bytes_);
  running_bytes_ -= size;
  --running_count_;
  admit_waiters();
}

void TransferWindow::admit_waiters() {
  while (!waiters_.empty()) {
    Waiter& waiter = *waiters_.begin()->second;
    if (running_count_ >= kMinConcurrency && running_bytes_ + waiter.size > limit_bytes_) return;
    waiters_.erase(waiters_.begin());
    running_bytes_ += waiter.size;
    ++running_count_;
    waiter.is_admitted = true;
    waiter.admitted.notify_one();
  }
}

}  // namespace sparsefs::store
