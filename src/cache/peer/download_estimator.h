#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/units.h"
#include "cache/peer/peer_options.h"

namespace sparsefs::cache {

// Measures how fast this host can receive, from the store and from peers, and finds the peers that are far slower.
// Rates are in bytes a second. No I/O, clock or lock.
class DownloadEstimator {
 public:
  explicit DownloadEstimator(const PeerTimeouts& timeouts = {}) : evaluation_time_(timeouts.evaluation) {}

  // A request for bytes that its source has already.
  struct Transfer {
    Deadline start_time;
    uint64_t size = 0;
    uint64_t total_bytes = 0;  // What the host had received at its start.
  };
  struct Verdict {
    // If positive, the source has been far slower than this rate.
    uint64_t missed_rate = 0;
    // The host should leave the source even if that sends at its full rate, to others.
    bool is_source_overloaded = false;
    // The source has a backlog, and this host does not know how the store compares. It should get some blocks there.
    bool needs_store_sample = false;
    // This host has never received half as fast as the source does, although the store had its turn.
    bool is_download_slow = false;
  };

  Transfer start_transfer(uint64_t size, Deadline now);
  // The last transfer is from the store.
  void record_store_start() { ++store_transfer_count_; }
  // A transfer has to wait for the window.
  void record_full_window() { ++full_window_count_; }
  // `received_bytes` is 0 after a failure.
  void finish_store_transfer(const Transfer& transfer, uint64_t received_bytes, Deadline now);
  // `backlog_bytes` is how much more the source has, and `source_rate` how fast it receives, or 0 if it is idle.
  Verdict finish_peer_transfer(const Transfer& transfer, uint64_t received_bytes, const std::string& source,
                               uint64_t backlog_bytes, uint64_t source_rate, Deadline now);
  // For bytes that arrived outside a transfer, because the source had to wait for them.
  void record_received_bytes(uint64_t byte_count, Deadline now);
  // `latency` is the time of a request, without what the peer spent waiting for blocks.
  void record_latency(SteadyClock::duration latency, Deadline now);

  uint64_t get_peak_rate() const { return peak_rate_; }
  // How many bytes may be requested from peers at once. More would only lengthen the queues of the links.
  uint64_t get_window_size() const;
  // The highest recent latency, or nothing without a recent one.
  std::optional<SteadyClock::duration> get_max_latency(Deadline now) const;

 private:
  // Bytes that were requested after `time` and have arrived give a lower bound on the rate.
  struct Interval {
    Deadline start_time;
    uint64_t excluded_bytes = 0;
  };
  // Of the time in which a source has had blocks to send.
  struct SourceStatistics {
    Deadline last_time;
    SteadyClock::duration busy_time{};
    uint64_t received_bytes = 0;  // From all sources.
    uint64_t last_total_bytes = 0;
  };

  void adjust_window(Deadline now);
  void raise_peak(uint64_t byte_count, SteadyClock::duration duration, Deadline now);
  Verdict evaluate_source(const SourceStatistics& statistics, uint64_t backlog_bytes, uint64_t source_rate,
                          Deadline now);

  uint64_t outstanding_bytes_ = 0;
  uint64_t received_bytes_ = 0;
  size_t store_transfer_count_ = 0;
  Interval busy_interval_;  // Since no transfer was running.
  Interval long_interval_;
  Interval window_interval_;      // Since the last adjustment of the window.
  size_t full_window_count_ = 0;  // In that interval.
  double window_factor_ = 1;
  uint64_t peak_rate_ = 0;
  Deadline peak_time_;
  std::optional<Deadline> store_sample_time_;  // When one was received or requested.
  int slow_download_count_ = 0;                // Of consecutive evaluations.
  SteadyClock::duration max_latency_{};
  std::optional<Deadline> last_latency_time_;
  std::map<std::string, SourceStatistics> sources_;
  Duration evaluation_time_;
};

}  // namespace sparsefs::cache
