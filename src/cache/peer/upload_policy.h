#pragma once

#include <deque>

#include "base/clock.h"
#include "base/mutex.h"
#include "cache/peer/peer_protocol.h"

namespace sparsefs::cache {

// Decides how much of its uplink a host gives to other hosts. Its own puts come first: while it has any, it serves
// nothing. A host that is slower than its readers serves only a share of the chunks. Does no I/O. Thread-safe.
class UploadPolicy {
 public:
  // A `max_bytes_per_second` of 0 is unlimited.
  UploadPolicy(const Clock& clock, std::function<bool()> has_puts, uint64_t max_bytes_per_second)
      : clock_(clock), has_puts_(std::move(has_puts)), max_bytes_per_second_(max_bytes_per_second) {}

  uint8_t get_share() EXCLUDES(mutex_);
  // Returns the time at which a response of `byte_count` bytes may start, or nothing if that is after `deadline`.
  std::optional<Deadline> reserve_upload(uint64_t byte_count, Deadline deadline) EXCLUDES(mutex_);
  // A reader that can receive `expected_rate` got far less. Lowers the share unless other readers took the rest.
  void record_missed_rate(uint64_t expected_rate) EXCLUDES(mutex_);
  // This host cannot keep up with its source, so it would hold back the hosts that it serves.
  void record_slow_download() EXCLUDES(mutex_);

 private:
  struct Upload {
    Deadline time;
    uint64_t byte_count = 0;
  };

  void reduce_share(uint8_t share, Deadline now) REQUIRES(mutex_);
  void forget_old_uploads(Deadline now) REQUIRES(mutex_);

  const Clock& clock_;
  const std::function<bool()> has_puts_;
  const uint64_t max_bytes_per_second_;
  Mutex mutex_;
  std::deque<Upload> recent_uploads_ GUARDED_BY(mutex_);  // At most one for each millisecond.
  uint8_t reduced_share_ GUARDED_BY(mutex_) = kFullShare;
  Duration reduction_time_ GUARDED_BY(mutex_){0};
  Deadline reduction_end_time_ GUARDED_BY(mutex_);
  Deadline next_start_time_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::cache
