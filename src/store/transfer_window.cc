#include "store/transfer_window.h"

#include "base/wait_listener.h"

namespace sparsefs::store {
namespace {

constexpr Duration kIdleDelay{100};  // Spans the gaps between the transfers of one flush.

}  // namespace

TransferWindow::Progress::~Progress() {
  if (received_bytes_ == 0) return;
  MutexLock lock(window_.mutex_);
  window_.policy_.add_received_bytes(-static_cast<int64_t>(received_bytes_));
}

void TransferWindow::Progress::add_received_bytes(uint64_t byte_count) {
  // The last bytes end the transfer, and release() admits the next one.
  if (WindowPolicy::is_exempt(size_) || received_bytes_ + byte_count >= size_) return;
  received_bytes_ += byte_count;
  MutexLock lock(window_.mutex_);
  window_.policy_.add_received_bytes(static_cast<int64_t>(byte_count));
  window_.admit_waiters();
}

TransferWindow::TransferWindow(const std::string& direction, size_t min_count)
    : limit_gauge_(
          get_gauge("store_window_bytes", "Adaptive limit on the bytes in flight", {{"direction", direction}})),
      policy_(min_count) {
  limit_gauge_.Set(policy_.limit_bytes());
}

bool TransferWindow::acquire(uint64_t size, const CallContext& context) {
  if (WindowPolicy::is_exempt(size)) return true;
  Waiter waiter{size};
  const std::stop_callback wake_on_stop(context.stop_token, [&] {
    MutexLock lock(mutex_);
    waiter.admitted.notify_one();
  });
  MutexLock lock(mutex_);
  const auto position = waiters_.emplace(context.priority, &waiter);
  admit_waiters();
  if (!waiter.is_admitted) {
    mutex_.unlock();
    report_blocking_wait();
    mutex_.lock();
  }
  while (!waiter.is_admitted && !context.is_expired()) waiter.admitted.wait_until(mutex_, context.deadline);
  if (waiter.is_admitted) return true;
  waiters_.erase(position);
  admit_waiters();
  return false;
}

void TransferWindow::release(uint64_t size, SteadyClock::duration latency, SteadyClock::duration target_latency) {
  if (WindowPolicy::is_exempt(size)) return;
  MutexLock lock(mutex_);
  if (running_bytes_ >= kMinActiveBytes) idle_time_ = make_deadline(kIdleDelay);
  running_bytes_ -= size;
  policy_.finish_transfer({size, latency, target_latency, !waiters_.empty()});
  limit_gauge_.Set(policy_.limit_bytes());
  admit_waiters();
}

void TransferWindow::admit_waiters() {
  while (!waiters_.empty()) {
    Waiter& waiter = *waiters_.begin()->second;
    if (!policy_.try_start_transfer(waiter.size)) break;
    waiters_.erase(waiters_.begin());
    running_bytes_ += waiter.size;
    waiter.is_admitted = true;
    waiter.admitted.notify_one();
  }
  has_backlog_ = waiters_.size() > 1;
}

}  // namespace sparsefs::store
