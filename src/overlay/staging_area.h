#pragma once

#include <array>
#include <deque>
#include <filesystem>
#include <memory>
#include <vector>

#include "base/file.h"
#include "base/mutex.h"

namespace sparsefs::overlay {

class StagingSegment;

// Bytes in the staging area. They never change, and their segment is reused only after the last reference is gone.
struct StagedBytes {
  std::shared_ptr<StagingSegment> segment;
  uint32_t offset = 0;

  Status read(MutableByteSpan output) const;
  bool operator==(const StagedBytes&) const = default;
};

// Local space for writes that are not uploaded yet: segments striped over unlinked sparse files, because writes to one
// file serialize on its inode lock, and because a crash then leaves nothing to mistake for data. A write always goes
// to unused space, so one that fails cannot damage an acknowledged one. Thread-safe; must outlive its StagedBytes.
class StagingArea {
 public:
  static constexpr uint32_t kSegmentSize = kMiB;

  static Result<std::unique_ptr<StagingArea>> create(const std::filesystem::path& directory, uint64_t size);

  // Stores 1 to kSegmentSize bytes. Fails at once with kNoSpace if the area or its disk is full.
  Result<StagedBytes> try_write(ByteSpan bytes) EXCLUDES(mutex_);

  // Counts the segments that have been released after use.
  uint64_t get_release_count() EXCLUDES(mutex_);
  // Returns false if the release count still equals `release_count` at `deadline`.
  bool wait_for_release(uint64_t release_count, Deadline deadline) EXCLUDES(mutex_);
  uint64_t get_used_bytes() EXCLUDES(mutex_);

  // Gives the disk space and page cache back if the area has been empty for `idle_time`.
  void trim_if_idle(Duration idle_time) EXCLUDES(mutex_);

 private:
  friend class StagingSegment;
  friend struct StagedBytes;

  struct Stripe {
    File file;
    Mutex mutex;
    uint64_t writeback_error_count GUARDED_BY(mutex) = 0;

    uint64_t poll_writeback_errors() EXCLUDES(mutex);
  };

  // A segment that small writes share. Concurrent writers use different lanes.
  struct Lane {
    std::weak_ptr<StagingSegment> segment;
    uint32_t used_bytes = 0;
    bool is_busy = false;
  };

  static constexpr size_t kStripeCount = 64;
  static constexpr size_t kLaneCount = 16;

  explicit StagingArea(uint32_t segment_count);
  std::shared_ptr<StagingSegment> allocate_segment() REQUIRES(mutex_);
  void release_segment(uint32_t index, bool is_used) EXCLUDES(mutex_);

  const uint32_t segment_count_;
  std::array<Stripe, kStripeCount> stripes_;
  Mutex mutex_;
  ConditionVariable segment_released_;
  // Allocation takes the back, the most recently used segment, whose pages are still in the page cache.
  std::deque<uint32_t> free_segments_ GUARDED_BY(mutex_);
  std::array<Lane, kLaneCount> lanes_ GUARDED_BY(mutex_);
  size_t next_shared_lane_ GUARDED_BY(mutex_) = 0;
  uint64_t release_count_ GUARDED_BY(mutex_) = 0;
  uint64_t release_count_at_trim_ GUARDED_BY(mutex_) = 0;
  SteadyClock::time_point last_release_time_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::overlay
