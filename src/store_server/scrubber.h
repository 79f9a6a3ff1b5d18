#pragma once

#include <array>
#include <atomic>
#include <stop_token>

#include "store_server/fragment_disk.h"
#include "store_server/rate_limiter.h"

namespace sparsefs::store_server {

// Reads every fragment about once per interval. The disk marks the damaged ones, and the next repair pass replaces
// them. A file in the data directory keeps the progress, so that a restart continues from there.
class Scrubber {
 public:
  Scrubber(FragmentDisk& disk, const std::filesystem::path& directory, Duration interval);

  // For one thread.
  void run_until_stopped(const std::stop_token& stop_token);
  // Returns a time within which every fragment has been written or read. If no progress was stored, it counts from the
  // construction. Thread-safe.
  Duration get_age() const;
  // Whether the age exceeds twice the interval. Thread-safe.
  bool is_overdue() const;

 private:
  static constexpr size_t kSegmentCount = 16;
  static constexpr uint32_t kGroupsPerSegment = store::kGroupCount / kSegmentCount;

  // Returns false after a stop request.
  bool scrub_group(const std::stop_token& stop_token);
  void advance_group();
  void update_oldest_time();
  void save_progress();

  FragmentDisk& disk_;
  const std::filesystem::path path_;
  const Duration interval_;
  RateLimiter rate_limiter_;
  uint32_t next_group_ = 0;
  // Times are seconds since the epoch. A segment is a range of placement groups.
  int64_t segment_start_time_ = 0;                   // When the scrub entered the segment of `next_group_`.
  std::array<int64_t, kSegmentCount> read_times_{};  // When the last complete read of each segment began.
  std::atomic<int64_t> oldest_read_time_ = 0;
  Deadline next_save_time_;
};

}  // namespace sparsefs::store_server
