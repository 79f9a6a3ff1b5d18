#pragma once

#include "base/units.h"

namespace sparsefs::net {

// How many unacknowledged bytes the uploads of one process may have in the network. The limit falls only if there is
// both loss and queueing delay, so neither a lossy path nor a queue of other traffic starves the process
// (journal/send-window.md). No I/O, clock or lock.
class SendLimitPolicy {
 public:
  // At least two TCP segments on any link, so the receiver does not delay its acknowledgement.
  static constexpr uint64_t kMinGrantSize = 64 * kKiB;
  // The limit is spread over this many connections, so that no server gets a burst.
  static constexpr size_t kConnectionCount = 12;
  // One grant, with a margin before growth allows a second: hundreds of hosts may share an overloaded store.
  static constexpr uint64_t kMinLimit = kMinGrantSize / 4 * 3;
  static constexpr uint64_t kInitialLimit = kConnectionCount * kMinGrantSize;
  static constexpr uint64_t kMaxLimit = kGiB;

  uint64_t get_limit() const { return limit_; }
  // The bytes that one of `sender_count` uploads may write before it waits for their acknowledgement.
  uint64_t get_grant_size(size_t sender_count) const;
  // A grant stops counting at this age, so that a lost packet or a frozen server does not hold up other uploads. It is
  // longer under overload, where replacing each stalled grant would add to the loss.
  Duration get_max_grant_age() const { return Duration(limit_ <= 4 * kMinGrantSize ? 300 : 100); }

  // `delay` is the time from a grant until its last byte was acknowledged.
  void record_delay(SteadyClock::duration delay);
  // The limit grows only if `was_limiting`.
  void record_delivery(uint64_t size, bool was_limiting);
  // Without `is_loss`, the limit does not fall below kInitialLimit, since a late acknowledgement also causes a probe.
  void record_retransmission(uint64_t size, uint64_t bytes_in_flight, bool is_loss);

 private:
  bool has_queue() const;

  uint64_t limit_ = kInitialLimit;
  uint64_t slow_growth_bytes_ = 0;  // To be delivered before the last retransmission is forgotten.
  SteadyClock::duration mean_delay_{};
};

}  // namespace sparsefs::net
