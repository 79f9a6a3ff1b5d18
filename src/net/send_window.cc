#include "net/send_window.h"

#include <utility>

#include "base/metrics.h"

namespace sparsefs::net {
namespace {

// The interval grows with the number of sockets, which bounds the CPU time of polling.
constexpr size_t kSocketReadsPerMillisecond = 32;
constexpr Duration kMaxPollInterval{8};

}  // namespace

SendWindow::SenderId SendWindow::add_sender(SteadyClock::time_point order, uint64_t size,
                                            std::function<void(uint64_t)> on_grant,
                                            const std::atomic<bool>* has_slow_server) {
  const MutexLock lock(mutex_);
  return senders_.emplace(order, Sender{size, std::move(on_grant), has_slow_server});
}

void SendWindow::attach_socket(SenderId id, int descriptor) {
  const SendQueueState queue = read_socket_(descriptor);
  const MutexLock lock(mutex_);
  id->second.descriptor = descriptor;
  id->second.socket_retransmitted_bytes = queue.retransmitted_bytes;
}

uint64_t SendWindow::request_grant(SenderId id) {
  const MutexLock lock(mutex_);
  Sender& sender = id->second;
  sender.has_queued_bytes = sender.descriptor >= 0;
  if (sender.ungranted_bytes == 0) return 0;
  // No waiter is overtaken: whatever frees a part of the window offers it to the waiters first.
  if (const uint64_t size = try_grant(sender)) return size;
  sender.is_waiting = true;
  ++waiter_count_;
  if (!std::exchange(is_polling_, true)) request_poll_();
  return 0;
}

uint64_t SendWindow::remove_sender(SenderId id) {
  Sender& sender = id->second;
  const auto queue = sender.descriptor >= 0 ? std::optional(read_socket_(sender.descriptor)) : std::nullopt;
  const MutexLock lock(mutex_);
  if (queue) record_retransmissions(sender, *queue);
  waiter_count_ -= sender.is_waiting;
  release_bytes(sender, sender.counted_bytes, waiter_count_ > 0 && bytes_in_flight_ >= policy_.get_limit());
  const uint64_t retransmitted_bytes = sender.retransmitted_bytes;
  senders_.erase(id);
  grant_to_waiters();
  return retransmitted_bytes;
}

std::optional<Duration> SendWindow::poll_sockets() {
  static auto& limit_gauge = get_gauge("send_window_bytes", "Adaptive limit on the unacknowledged bytes of uploads");
  const MutexLock lock(mutex_);
  const SteadyClock::time_point now = clock_.now();
  const bool was_limiting = waiter_count_ > 0 && 2 * bytes_in_flight_ >= policy_.get_limit();
  const Duration max_age = policy_.get_max_grant_age();
  size_t read_count = 0;
  for (auto& [order, sender] : senders_) {
    uint64_t network_bytes = sender.counted_bytes;
    if (sender.has_queued_bytes && (sender.is_waiting || sender.counted_bytes > 0)) {
      const SendQueueState queue = read_socket_(sender.descriptor);
      ++read_count;
      record_retransmissions(sender, queue);
      sender.has_queued_bytes = queue.queued_bytes > 0;
      network_bytes = queue.is_receiver_full ? 0 : std::min(network_bytes, queue.queued_bytes);
    }
    if (sender.is_exempt()) bytes_in_flight_ -= std::exchange(sender.counted_bytes, 0);
    if (sender.counted_bytes == 0) continue;
    const auto age = std::min<SteadyClock::duration>(now - sender.grant_time, max_age);
    if (age == max_age) network_bytes = 0;
    if (network_bytes == 0) policy_.record_delay(age);
    release_bytes(sender, sender.counted_bytes - network_bytes, was_limiting);
  }
  grant_to_waiters();
  limit_gauge.Set(policy_.get_limit());
  is_polling_ = waiter_count_ > 0;
  if (!is_polling_) return std::nullopt;
  return std::min(Duration(1 + read_count / kSocketReadsPerMillisecond), kMaxPollInterval);
}

uint64_t SendWindow::get_limit() const {
  const MutexLock lock(mutex_);
  return policy_.get_limit();
}

uint64_t SendWindow::try_grant(Sender& sender) {
  if (sender.has_queued_bytes || bytes_in_flight_ >= policy_.get_limit()) return 0;
  uint64_t size = policy_.get_grant_size(senders_.size());
  if (sender.ungranted_bytes < size + size / 4) size = sender.ungranted_bytes;  // Saves a round trip for a trailer.
  sender.ungranted_bytes -= size;
  sender.counted_bytes = size;
  sender.grant_time = clock_.now();
  bytes_in_flight_ += size;
  return size;
}

void SendWindow::grant_to_waiters() {
  for (auto& [order, sender] : senders_) {
    if (waiter_count_ == 0 || bytes_in_flight_ >= policy_.get_limit()) return;
    const uint64_t size = sender.is_waiting ? try_grant(sender) : 0;
    if (size == 0) continue;
    sender.is_waiting = false;
    --waiter_count_;
    sender.on_grant(size);
  }
}

void SendWindow::record_retransmissions(Sender& sender, const SendQueueState& queue) {
  static auto& counter = get_counter("retransmitted_bytes", "Bytes of uploads that TCP sent again");
  if (queue.retransmitted_bytes <= sender.socket_retransmitted_bytes) return;
  const uint64_t size = queue.retransmitted_bytes - sender.socket_retransmitted_bytes;
  sender.socket_retransmitted_bytes += size;
  sender.retransmitted_bytes += size;
  counter.Increment(size);
  if (!sender.is_exempt()) policy_.record_retransmission(size, bytes_in_flight_, queue.is_recovering);
}

void SendWindow::release_bytes(Sender& sender, uint64_t size, bool was_limiting) {
  sender.counted_bytes -= size;
  bytes_in_flight_ -= size;
  policy_.record_delivery(size, was_limiting);
}

}  // namespace sparsefs::net
