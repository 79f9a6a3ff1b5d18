#include "cache/peer/download_window.h"

#include "format/chunk.h"
#include "cache/peer/knob.h"

namespace sparsefs::cache {
namespace {

// A fetch has one request at a time, so this many fill the window.
constexpr uint64_t kMinTransferCount = 2;
const uint64_t kMaxTransferCount = knob("kMaxTransferCount", 4);
constexpr int kTimeoutFactor = 4;
// A transfer stops counting at this age, so that a stalled source does not hold up the others.
constexpr Duration kMaxTurnAge{250};
constexpr Duration kRelayTime{1000};  // After the last request for blocks.

}  // namespace

std::optional<DownloadWindow::Transfer> DownloadWindow::start_transfer(uint64_t max_size, Order order,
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
    const Deadline now = SteadyClock::now();
    expire_turns(now);
    const uint64_t size =
        std::min(max_size, divide_window(std::clamp(fetch_count_.load(), kMinTransferCount, kMaxTransferCount)));
    if (waiter != waiters_.begin()) {
      is_first.wait_until(mutex_, context.deadline);
    } else if (requested_bytes_ + size > estimator_.get_window_size()) {
      estimator_.record_full_window();
      is_first.wait_until(mutex_, std::min(context.deadline, turns_.begin()->first + kMaxTurnAge));
    } else {
      requested_bytes_ += size;
      turns_.emplace(now, size);
      transfer = estimator_.start_transfer(size, now);
    }
  }
  waiters_.erase(waiter);
  notify_first_waiter();
  return transfer;
}

void DownloadWindow::end_turn(const Transfer& transfer) {
  const auto turn = std::ranges::find(turns_, std::pair<const Deadline, uint64_t>(transfer.start_time, transfer.size));
  if (turn == turns_.end()) return;
  requested_bytes_ -= turn->second;
  turns_.erase(turn);
  notify_first_waiter();
}

void DownloadWindow::expire_turns(Deadline now) {
  for (; !turns_.empty() && turns_.begin()->first + kMaxTurnAge <= now; turns_.erase(turns_.begin())) {
    requested_bytes_ -= turns_.begin()->second;
  }
}

DownloadEstimator::Verdict DownloadWindow::finish_peer_transfer(const Transfer& transfer, uint64_t received_bytes,
                                                                const std::string& source, uint64_t backlog_bytes,
                                                                uint64_t source_rate) {
  MutexLock lock(mutex_);
  end_turn(transfer);
  return estimator_.finish_peer_transfer(transfer, received_bytes, source, backlog_bytes, source_rate,
                                         SteadyClock::now());
}

std::optional<DownloadWindow::Transfer> DownloadWindow::start_store_transfer(uint64_t max_size, Order order,
                                                                             const CallContext& context) {
  if (SteadyClock::now() >= relay_end_time_.load()) return start_whole_store_transfer(max_size);
  const std::optional<Transfer> transfer = start_transfer(max_size, order, context);
  MutexLock lock(mutex_);
  if (transfer) estimator_.record_store_start();
  return transfer;
}

DownloadWindow::Transfer DownloadWindow::start_whole_store_transfer(uint64_t size) {
  MutexLock lock(mutex_);
  estimator_.record_store_start();
  return estimator_.start_transfer(size, SteadyClock::now());
}

void DownloadWindow::record_block_request() { relay_end_time_ = make_deadline(kRelayTime); }

void DownloadWindow::finish_store_transfer(const Transfer& transfer, uint64_t received_bytes) {
  MutexLock lock(mutex_);
  end_turn(transfer);
  estimator_.finish_store_transfer(transfer, received_bytes, SteadyClock::now());
}

uint64_t DownloadWindow::start_poll() {
  MutexLock lock(mutex_);
  const uint64_t size = divide_window(std::max(fetch_count_.load(), kMaxTransferCount));
  if (!waiters_.empty() || requested_bytes_ + polled_bytes_ + size > estimator_.get_window_size()) return 0;
  polled_bytes_ += size;
  return size;
}

void DownloadWindow::finish_poll(uint64_t size, uint64_t received_bytes) {
  MutexLock lock(mutex_);
  polled_bytes_ -= size;
  estimator_.record_received_bytes(received_bytes, SteadyClock::now());
}

void DownloadWindow::record_latency(SteadyClock::duration latency) {
  MutexLock lock(mutex_);
  estimator_.record_latency(latency, SteadyClock::now());
}

uint64_t DownloadWindow::get_receive_rate() {
  MutexLock lock(mutex_);
  return fetch_count_ > 0 ? estimator_.get_peak_rate() : 0;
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
