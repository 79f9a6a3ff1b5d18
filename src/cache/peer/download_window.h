#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/call_context.h"
#include "base/mutex.h"
#include "cache/peer/download_estimator.h"
#include "cache/peer/peer_options.h"
#include "format/chunk.h"

namespace sparsefs::cache {

// Limits the bytes that this host has requested, so that a block spends little time in the queues of each link. It
// admits the oldest fetch first, except for those that a host with far fewer fetches waits for: the link of that host
// would be idle meanwhile. Thread-safe.
class DownloadWindow {
 public:
  using Transfer = DownloadEstimator::Transfer;

  // Registers the fetch of one range for as long as it exists. For one thread.
  class Fetch {
   public:
    Fetch(DownloadWindow& window, const format::ChunkRef& chunk, Priority priority);
    Fetch(const Fetch&) = delete;
    ~Fetch();

    // Moves the fetch ahead of those that started after `time`.
    void advance_start_time(Deadline time);
    // The fewest running fetches of any host that waits for this one, directly or not, or of this host.
    uint32_t get_min_fetch_count();

   private:
    friend class DownloadWindow;

    bool is_urgent(size_t fetch_count) const;

    DownloadWindow& window_;
    std::multimap<format::ChunkRef, Fetch*>::iterator position_;
    const Priority priority_;
    // These are guarded by the window's mutex.
    Deadline start_time_ = SteadyClock::now();
    uint32_t waiter_fetch_count_ = UINT32_MAX;
  };

  enum class Source { kPeer, kStore };

  explicit DownloadWindow(PeerTimeouts timeouts) : timeouts_(timeouts), estimator_(timeouts) {}

  // Waits for a turn to request up to `max_size` bytes, and returns nothing if `context` expires first. Gets from the
  // store fill the queue of the link, and are whole, unless other hosts are asking this one for blocks.
  std::optional<Transfer> start_transfer(const Fetch& fetch, Source source, uint64_t max_size,
                                         const CallContext& context) EXCLUDES(mutex_);
  // Takes no turn.
  Transfer start_store_sample(uint64_t size) EXCLUDES(mutex_);
  // The arguments are those of DownloadEstimator.
  DownloadEstimator::Verdict finish_peer_transfer(const Transfer& transfer, uint64_t received_bytes,
                                                  const std::string& source, uint64_t backlog_bytes,
                                                  uint64_t source_rate) EXCLUDES(mutex_);
  void finish_store_transfer(const Transfer& transfer, uint64_t received_bytes) EXCLUDES(mutex_);

  // A request for blocks that the peer may not have yet takes no turn. Returns how many bytes it may ask for, which is
  // 0 while the link is full: the response then only says what the peer has.
  uint64_t start_poll() EXCLUDES(mutex_);
  void finish_poll(uint64_t size, uint64_t received_bytes) EXCLUDES(mutex_);

  void record_latency(SteadyClock::duration latency) EXCLUDES(mutex_);
  // Another host has asked for blocks of `chunk`. `fetch_count` is its Fetch::get_min_fetch_count().
  void record_block_request(const format::ChunkRef& chunk, uint32_t fetch_count) EXCLUDES(mutex_);

  // Returns the highest rate of this host, or 0 while it has no fetch.
  uint64_t get_receive_rate() EXCLUDES(mutex_);
  // For a request that the peer answers at once.
  Duration get_response_timeout() EXCLUDES(mutex_);

 private:
  struct Waiter {
    const Fetch& fetch;
    Source source;
    uint64_t max_size = 0;
    std::optional<Transfer> transfer;
    ConditionVariable admitted;
  };

  void admit_waiters() REQUIRES(mutex_);
  bool try_admit(Waiter& waiter, uint64_t urgent_count, Deadline now) REQUIRES(mutex_);
  Transfer start_get(uint64_t size, Deadline now) REQUIRES(mutex_);
  void end_turn(const Transfer& transfer) REQUIRES(mutex_);
  // Returns whole blocks.
  uint64_t divide_window(uint64_t part_count) const REQUIRES(mutex_);

  const PeerTimeouts timeouts_;
  Mutex mutex_;
  DownloadEstimator estimator_ GUARDED_BY(mutex_);
  std::multimap<format::ChunkRef, Fetch*> fetches_ GUARDED_BY(mutex_);
  std::vector<Waiter*> waiters_ GUARDED_BY(mutex_);
  std::multimap<Deadline, uint64_t> turns_ GUARDED_BY(mutex_);  // The sizes of transfers by their start time.
  uint64_t requested_bytes_ GUARDED_BY(mutex_) = 0;             // Their sum.
  uint64_t polled_bytes_ GUARDED_BY(mutex_) = 0;
  std::multiset<Deadline> get_start_times_ GUARDED_BY(mutex_);  // Of the running gets from the store.
  Deadline relay_end_time_ GUARDED_BY(mutex_);
  Deadline first_get_time_ GUARDED_BY(mutex_);  // Of the whole gets since the last pause.
  Deadline last_get_time_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::cache
