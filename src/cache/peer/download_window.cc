#include "cache/peer/download_window.h"

#include <algorithm>
#include <bit>
#include <climits>

#include "store/policy/window_policy.h"

namespace sparsefs::cache {
namespace {

// A fetch has one request at a time, so this many fill the window.
constexpr uint64_t kMinTransferCount = 2;
constexpr uint64_t kMaxTransferCount = 4;
// A transfer stops counting at this age, so that a stalled source does not hold up the others.
constexpr Duration kMaxTurnAge{250};
constexpr Duration kRelayTime{1000};  // After the last request for blocks.
// Further whole gets would only wait in the store client, where their order can no longer change.
constexpr uint64_t kMinGetCount = 2 * store::WindowPolicy::kMinGetCount;
constexpr uint64_t kGetWindowFactor = 12;
// An older get may be of an unreadable chunk, and no longer holds back a read that a caller waits for.
constexpr Duration kMaxGetAge{3000};
// Other hosts may be about to ask for the first chunks of a read, and would wait for all of its whole gets.
constexpr uint64_t kInitialGetCount = 2;
constexpr Duration kInitialGetTime{150};
constexpr uint64_t kUrgentFetchCountRatio = 2;
constexpr int kTimeoutFactor = 4;

}  // namespace

DownloadWindow::Fetch::Fetch(DownloadWindow& window, const format::ChunkRef& chunk, Priority priority)
    : window_(window), priority_(priority) {
  MutexLock lock(window_.mutex_);
  position_ = window_.fetches_.emplace(chunk, this);
}

DownloadWindow::Fetch::~Fetch() {
  MutexLock lock(window_.mutex_);
  window_.fetches_.erase(position_);
}

void DownloadWindow::Fetch::advance_start_time(Deadline time) {
  MutexLock lock(window_.mutex_);
  start_time_ = std::min(start_time_, time);
}

uint32_t DownloadWindow::Fetch::get_min_fetch_count() {
  MutexLock lock(window_.mutex_);
  return std::min<uint32_t>(waiter_fetch_count_, window_.fetches_.size());
}

std::optional<DownloadWindow::Transfer> DownloadWindow::start_transfer(const Fetch& fetch, Source source,
                                                                       uint64_t max_size, const CallContext& context) {
  Waiter waiter{fetch, source, max_size};
  const std::stop_callback on_stop(context.stop_token, [&] {
    MutexLock lock(mutex_);
    waiter.admitted.notify_one();
  });
  MutexLock lock(mutex_);
  waiters_.push_back(&waiter);
  admit_waiters();
  while (!waiter.transfer && !context.is_expired()) {
    if (!waiter.admitted.wait_until(mutex_, context.with_timeout(kMaxTurnAge).deadline)) admit_waiters();
  }
  std::erase(waiters_, &waiter);
  return waiter.transfer;
}

void DownloadWindow::admit_waiters() {
  const Deadline now = SteadyClock::now();
  for (; !turns_.empty() && turns_.begin()->first + kMaxTurnAge <= now; turns_.erase(turns_.begin())) {
    requested_bytes_ -= turns_.begin()->second;
  }
  if (waiters_.empty()) return;
  std::ranges::sort(waiters_, {}, [fetch_count = fetches_.size()](const Waiter* waiter) {
    const Fetch& fetch = waiter->fetch;
    return std::tuple(fetch.is_urgent(fetch_count) ? std::bit_width(fetch.waiter_fetch_count_) : INT_MAX,
                      fetch.priority_, fetch.start_time_);
  });
  uint64_t urgent_count = 0;
  for (const auto& [chunk, fetch] : fetches_) urgent_count += fetch->is_urgent(fetches_.size());
  for (Waiter* waiter : std::exchange(waiters_, {})) {
    if (!try_admit(*waiter, urgent_count, now)) waiters_.push_back(waiter);
  }
}

bool DownloadWindow::Fetch::is_urgent(size_t fetch_count) const {
  return kUrgentFetchCountRatio * waiter_fetch_count_ <= fetch_count;
}

bool DownloadWindow::try_admit(Waiter& waiter, uint64_t urgent_count, Deadline now) {
  uint64_t size = waiter.max_size;
  if (waiter.source == Source::kStore && now >= relay_end_time_) {
    if (get_start_times_.empty() && now > last_get_time_ + kRelayTime) first_get_time_ = now;
    last_get_time_ = now;
    const uint64_t min_count = now < first_get_time_ + kInitialGetTime ? kInitialGetCount : kMinGetCount;
    const uint64_t max_count = std::max(min_count, kGetWindowFactor * estimator_.get_window_size() / size);
    const auto first_counted = waiter.fetch.priority_ < Priority::kReadAhead
                                   ? get_start_times_.upper_bound(now - kMaxGetAge)
                                   : get_start_times_.begin();
    const uint64_t get_count = std::distance(first_counted, get_start_times_.end());
    if (get_count >= max_count && !store::WindowPolicy::is_exempt(size)) return false;
  } else {
    // An urgent fetch has no request between its turns, so the others must leave it room.
    const bool is_urgent = waiter.fetch.is_urgent(fetches_.size());
    const uint64_t turn_size = divide_window(
        std::clamp<uint64_t>(is_urgent ? urgent_count : fetches_.size(), kMinTransferCount, kMaxTransferCount));
    const uint64_t limit = estimator_.get_window_size() / (urgent_count > 0 && !is_urgent ? 2 : 1);
    if (requested_bytes_ + turn_size > limit) {
      estimator_.record_full_window();
      return false;
    }
    size = std::min(size, turn_size);
    requested_bytes_ += size;
    turns_.emplace(now, size);
  }
  waiter.transfer = waiter.source == Source::kStore ? start_get(size, now) : estimator_.start_transfer(size, now);
  waiter.admitted.notify_one();
  return true;
}

DownloadWindow::Transfer DownloadWindow::start_store_sample(uint64_t size) {
  MutexLock lock(mutex_);
  return start_get(size, SteadyClock::now());
}

DownloadWindow::Transfer DownloadWindow::start_get(uint64_t size, Deadline now) {
  get_start_times_.insert(now);
  estimator_.record_store_start();
  return estimator_.start_transfer(size, now);
}

DownloadEstimator::Verdict DownloadWindow::finish_peer_transfer(const Transfer& transfer, uint64_t received_bytes,
                                                                const std::string& source, uint64_t backlog_bytes,
                                                                uint64_t source_rate) {
  MutexLock lock(mutex_);
  const DownloadEstimator::Verdict verdict =
      estimator_.finish_peer_transfer(transfer, received_bytes, source, backlog_bytes, source_rate, SteadyClock::now());
  end_turn(transfer);
  return verdict;
}

void DownloadWindow::finish_store_transfer(const Transfer& transfer, uint64_t received_bytes) {
  MutexLock lock(mutex_);
  get_start_times_.extract(transfer.start_time);
  estimator_.finish_store_transfer(transfer, received_bytes, SteadyClock::now());
  end_turn(transfer);
}

void DownloadWindow::end_turn(const Transfer& transfer) {
  const auto turn = std::ranges::find(turns_, std::pair<const Deadline, uint64_t>(transfer.start_time, transfer.size));
  if (turn != turns_.end()) {
    requested_bytes_ -= turn->second;
    turns_.erase(turn);
  }
  admit_waiters();
}

uint64_t DownloadWindow::start_poll() {
  MutexLock lock(mutex_);
  const uint64_t size = divide_window(std::max<uint64_t>(fetches_.size(), kMaxTransferCount));
  if (requested_bytes_ + polled_bytes_ + size > estimator_.get_window_size()) return 0;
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

void DownloadWindow::record_block_request(const format::ChunkRef& chunk, uint32_t fetch_count) {
  MutexLock lock(mutex_);
  relay_end_time_ = make_deadline(kRelayTime);
  for (auto [entry, end] = fetches_.equal_range(chunk); entry != end; ++entry) {
    entry->second->waiter_fetch_count_ = std::min(entry->second->waiter_fetch_count_, fetch_count);
  }
}

uint64_t DownloadWindow::get_receive_rate() {
  MutexLock lock(mutex_);
  return fetches_.empty() ? 0 : estimator_.get_peak_rate();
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

}  // namespace sparsefs::cache
