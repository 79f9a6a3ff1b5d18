#pragma once

#include <map>

#include "base/call_context.h"
#include "base/mutex.h"
#include "cache/peer/download_estimator.h"
#include "cache/peer/peer_options.h"

namespace sparsefs::cache {

// Limits the bytes that this host has requested from peers, and admits the oldest fetch first. A block then spends
// little time in the queues of each link, and fetches finish in order. Thread-safe.
class DownloadWindow {
 public:
  using Transfer = DownloadEstimator::Transfer;
  using Order = std::pair<Priority, Deadline>;

  // Counts one fetch for as long as it exists.
  class Fetch {
   public:
    explicit Fetch(DownloadWindow& window) : window_(window) { ++window_.fetch_count_; }
    Fetch(const Fetch&) = delete;
    ~Fetch() { --window_.fetch_count_; }

   private:
    DownloadWindow& window_;
  };

  explicit DownloadWindow(PeerTimeouts timeouts) : timeouts_(timeouts) {}

  // Waits for a turn to request up to `max_size` bytes, and returns nothing if `context` expires first.
  std::optional<Transfer> start_transfer(uint64_t max_size, Order order, const CallContext& context)
      EXCLUDES(mutex_);
  // The arguments are those of DownloadEstimator.
  DownloadEstimator::Verdict finish_peer_transfer(const Transfer& transfer, uint64_t received_bytes,
                                                  const std::string& source, uint64_t backlog_bytes,
                                                  uint64_t source_rate) EXCLUDES(mutex_);
  // The store client has a window of its own, which fills the queue of the link. So a transfer takes a turn, and may be
  // shorter than `max_size`, only while other hosts ask this one for blocks.
  std::optional<Transfer> start_store_transfer(uint64_t max_size, Order order, const CallContext& context)
      EXCLUDES(mutex_);
  // Takes no turn.
  Transfer start_whole_store_transfer(uint64_t size) EXCLUDES(mutex_);
  void finish_store_transfer(const Transfer& transfer, uint64_t received_bytes) EXCLUDES(mutex_);

  // A request for blocks that the peer may not have yet takes no turn. Returns how many bytes it may ask for, which is
  // 0 while the link is full: the response then only says what the peer has.
  uint64_t start_poll() EXCLUDES(mutex_);
  void finish_poll(uint64_t size, uint64_t received_bytes) EXCLUDES(mutex_);
  void record_latency(SteadyClock::duration latency) EXCLUDES(mutex_);

  void record_block_request();

  // Returns the highest rate of this host, or 0 while it has no fetch.
  uint64_t get_receive_rate() EXCLUDES(mutex_);
  // For a request that the peer answers at once.
  Duration get_response_timeout() EXCLUDES(mutex_);

 private:
  void end_turn(const Transfer& transfer) REQUIRES(mutex_);
  void expire_turns(Deadline now) REQUIRES(mutex_);
  // Returns whole blocks.
  uint64_t divide_window(uint64_t part_count) const REQUIRES(mutex_);
  void notify_first_waiter() REQUIRES(mutex_);

  const PeerTimeouts timeouts_;
  std::atomic<uint64_t> fetch_count_ = 0;
  std::atomic<Deadline> relay_end_time_;
  Mutex mutex_;
  DownloadEstimator estimator_ GUARDED_BY(mutex_);
  std::multimap<Order, ConditionVariable*> waiters_ GUARDED_BY(mutex_);
  std::multimap<Deadline, uint64_t> turns_ GUARDED_BY(mutex_);  // The sizes of transfers by their start time.
  uint64_t requested_bytes_ GUARDED_BY(mutex_) = 0;  // Their sum.
  uint64_t polled_bytes_ GUARDED_BY(mutex_) = 0;
};

}  // namespace sparsefs::cache
