#pragma once

#include "base/units.h"

namespace sparsefs::store {

// How many bytes one client may have in flight in one direction. The limit follows latency: past the target, more
// concurrency only lengthens a queue, in the client's own link or in the nodes. No I/O, clock or lock.
class WindowPolicy {
 public:
  struct Outcome {
    uint64_t size = 0;
    SteadyClock::duration latency{};  // Zero for a transfer that failed.
    SteadyClock::duration target_latency{};
    bool has_waiters = false;  // Without them the limit was not what held the client back, so it does not grow.
  };

  // With fewer, the wait for one straggler leaves the link of a host idle while the store has capacity to spare.
  static constexpr size_t kMinPutCount = 8;
  static constexpr size_t kMinGetCount = 4;
  static constexpr size_t kMaxTransferCount = 128;

  // `min_count` transfers may run whatever the limit is, and up to twice as many if no more bytes than theirs are
  // outstanding. A get of many fragments often waits for one retransmission, which would leave the link idle.
  explicit WindowPolicy(size_t min_count) : min_count_(min_count) {}

  // `round_trip_time` is that of the farthest node of the transfer: a smaller window does not shorten it.
  static SteadyClock::duration compute_target_latency(SteadyClock::duration round_trip_time);
  // A tree node or a single block is bound by latency and adds little load, so it bypasses the window.
  static bool is_exempt(uint64_t size) { return size <= 256 * kKiB; }

  // Returns false if the transfer must wait until another finishes.
  bool try_start_transfer(uint64_t size);
  // `byte_count` more bytes of the running transfers have arrived. Subtract a transfer's bytes before it finishes.
  void add_received_bytes(int64_t byte_count) { received_bytes_ += byte_count; }
  void finish_transfer(const Outcome& outcome);
  uint64_t limit_bytes() const { return limit_bytes_; }

 private:
  size_t min_count_;
  uint64_t limit_bytes_ = min_count_ * 6 * kMiB;  // A whole chunk with the parity of 4+2.
  uint64_t running_bytes_ = 0;
  uint64_t received_bytes_ = 0;
  size_t running_count_ = 0;
};

}  // namespace sparsefs::store
