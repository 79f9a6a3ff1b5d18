#include "cache/peer/download_window.h"

#include "format/chunk.h"

namespace sparsefs::cache {
namespace {

// A fetch has one request at a time, so this many fill the window.
constexpr uint64_t kMinTransferCount = 2;
constexpr uint64_t kMaxTransferCount = 4;
constexpr int kTimeoutFactor = 4;

}  // namespace

std::optional<DownloadWindow::Transfer> DownloadWindow::start_peer_transfer(uint64_t max_size, Order order,
                                                                            const CallContext& context) {
  ConditionVariable is_first;
  const std::stop_callback on_stop(context.stop_token, [&] {
    MutexLock lock(mutex_);
    is_first.notify_one();
  });
  MutexLock lock(mutex_);
  const auto waiter = waiters_.emplace(order, &is_first);
  std::optional<Transfer> transfer;
  while (!transfer && !context.is_expired()) {
    const uint64_t size =
        std::min(max_size, divide_window(std::clamp(fetch_count_.load(), kMinTransferCount, kMaxTransferCount)));
    if (waiter == waiters_.begin() && requested_bytes_ + size <= estimator_.get_window_size()) {
      requested_bytes_ += size;
      transfer = estimator_.start_transfer(size, SteadyClock::now());
    } else {
      is_first.wait_until(mutex_, context.deadline);
    }
  }
  waiters_.erase(waiter);
  notify_first_waiter();
  return transfer;
}

DownloadEstimator::Verdict DownloadWindow::finish_peer_transfer(const Transfer& transfer, uint64_t received_bytes,
                                                                const std::string& source, uint64_t backlog_bytes,
                                                                uint64_t source_rate) {
  MutexLock lock(mutex_);
  requested_bytes_ -= transfer.size;
  notify_first_waiter();
  return estimator_.finish_peer_transfer(transfer, received_bytes, source, backlog_bytes, source_rate,
                                         SteadyClock::now());
}

DownloadWindow::Transfer DownloadWindow::start_store_transfer(uint64_t size) {
  MutexLock lock(mutex_);
  return estimator_.start_transfer(size, SteadyClock::now());
}

void DownloadWindow::finish_store_transfer(const Transfer& transfer, uint64_t received_bytes) {
  MutexLock lock(mutex_);
  estimator_.finish_store_transfer(transfer, received_bytes, SteadyClock::now());
}

uint64_t DownloadWindow::get_poll_size() {
  MutexLock lock(mutex_);
  return divide_window(std::max(fetch_count_.load(), kMaxTransferCount));
}

void DownloadWindow::record_polled_bytes(uint64_t byte_count) {
  MutexLock lock(mutex_);
  estimator_.record_received_bytes(byte_count, SteadyClock::now());
}

void DownloadWindow::record_latency(SteadyClock::duration latency) {
  MutexLock lock(mutex_);
  estimator_.record_latency(latency, SteadyClock::now());
}

uint64_t DownloadWindow::get_peak_rate() {
  MutexLock lock(mutex_);
  return estimator_.get_peak_rate();
}

Duration DownloadWindow::get_response_timeout() {
  MutexLock lock(mutex_);
  const auto latency = estimator_.get_max_latency(SteadyClock::now());
  if (!latency) return timeouts_.initial_response;
  return std::clamp(std::chrono::ceil<Duration>(kTimeoutFactor * *latency), timeouts_.min_response,
                    timeouts_.max_response);
}

uint64_t DownloadWindow::divide_window(uint64_t part_count) const {
  const uint64_t size = estimator_.get_window_size() / part_count / format::kBlockSize * format::kBlockSize;
  return std::clamp<uint64_t>(size, format::kBlockSize, format::kMaxChunkSize);
}

void DownloadWindow::notify_first_waiter() {
  if (!waiters_.empty()) waiters_.begin()->second->notify_one();
}

}  // namespace sparsefs::cache
