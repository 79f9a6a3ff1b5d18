#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <optional>

#include "base/clock.h"
#include "base/mutex.h"
#include "net/send_limit_policy.h"
#include "net/socket.h"

namespace sparsefs::net {

// One congestion window over all the uploads of a process. TCP limits each connection alone, so dozens of them overflow
// the queue of the link that they share, and the last upload of a flush then waits for retransmission timeouts.
//
// An upload writes its request in grants, and gets the next one when TCP has acknowledged the last. Thread-safe.
class SendWindow {
  struct Sender {
    uint64_t ungranted_bytes = 0;
    std::function<void(uint64_t)> on_grant;
    const std::atomic<bool>* has_slow_server = nullptr;
    bool is_waiting = false;
    int descriptor = -1;
    uint64_t socket_retransmitted_bytes = 0;  // When the socket was last read.
    uint64_t retransmitted_bytes = 0;
    SteadyClock::time_point grant_time;
    uint64_t counted_bytes = 0;     // Its part of `bytes_in_flight_`.
    bool has_queued_bytes = false;  // The last grant is written, and not known to be acknowledged.

    bool is_exempt() const { return has_slow_server != nullptr && *has_slow_server; }
  };
  using Senders = std::multimap<SteadyClock::time_point, Sender>;

 public:
  using SenderId = Senders::iterator;
  using SocketReader = std::function<SendQueueState(int descriptor)>;

  // After a call of `request_poll`, the owner calls poll_sockets() until it returns nothing. `request_poll` and each
  // `on_grant` run under this object's lock, so they may only post a task.
  SendWindow(const Clock& clock, SocketReader read_socket, std::function<void()> request_poll)
      : clock_(clock), read_socket_(std::move(read_socket)), request_poll_(std::move(request_poll)) {}

  // Adds an upload of `size` bytes. Grants go to the earliest `order` first. While `*has_slow_server` is set, the
  // upload's bottleneck is not the shared link, so neither its bytes nor its losses count. It must outlive the sender.
  SenderId add_sender(SteadyClock::time_point order, uint64_t size, std::function<void(uint64_t size)> on_grant,
                      const std::atomic<bool>* has_slow_server = nullptr) EXCLUDES(mutex_);
  // Call it before the first write. `descriptor` must stay open until remove_sender().
  void attach_socket(SenderId id, int descriptor) EXCLUDES(mutex_);
  // Declares that the earlier grants are written. Returns the size of the next one, or 0 if `on_grant` will report it
  // or no bytes remain.
  uint64_t request_grant(SenderId id) EXCLUDES(mutex_);
  // Returns an estimate of the upload's retransmitted bytes.
  uint64_t remove_sender(SenderId id) EXCLUDES(mutex_);

  // Reads the acknowledgements, for which the kernel has no event. Returns the delay until the next call, or nothing if
  // no upload waits.
  std::optional<Duration> poll_sockets() EXCLUDES(mutex_);
  uint64_t get_limit() const EXCLUDES(mutex_);

 private:
  uint64_t try_grant(Sender& sender) REQUIRES(mutex_);
  void grant_to_waiters() REQUIRES(mutex_);
  void record_retransmissions(Sender& sender, const SendQueueState& queue) REQUIRES(mutex_);
  void release_bytes(Sender& sender, uint64_t size, bool was_limiting) REQUIRES(mutex_);

  const Clock& clock_;
  const SocketReader read_socket_;
  const std::function<void()> request_poll_;
  mutable Mutex mutex_;
  SendLimitPolicy policy_ GUARDED_BY(mutex_);
  Senders senders_ GUARDED_BY(mutex_);
  uint64_t bytes_in_flight_ GUARDED_BY(mutex_) = 0;
  size_t waiter_count_ GUARDED_BY(mutex_) = 0;
  bool is_polling_ GUARDED_BY(mutex_) = false;
};

}  // namespace sparsefs::net
