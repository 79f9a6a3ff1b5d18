#pragma once

#include <array>
#include <deque>
#include <filesystem>
#include <memory>
#include <stop_token>
#include <vector>

#include "overlay/staging_segment.h"

namespace sparsefs::overlay {

// Bytes in the staging area. They never change, and their segment is reused only after the last reference is gone.
struct StagedBytes {
  std::shared_ptr<StagingSegment> segment;
  uint32_t offset = 0;

  // Returns the bytes that were staged, or fails with kIo.
  Status read(MutableByteSpan output) const { return segment->read(offset, output); }
  bool operator==(const StagedBytes&) const = default;
};

// Local space for writes that are not uploaded yet: segments striped over unlinked sparse files, because writes to one
// file serialize on its inode lock, and because a crash then leaves nothing to mistake for data. A write always goes
// to unused space, so one that fails cannot damage an acknowledged one. Thread-safe; must outlive its StagedBytes.
class StagingArea {
 public:
  static constexpr uint32_t kSegmentSize = StagingSegment::kCapacity;

  static Result<std::unique_ptr<StagingArea>> create(const std::filesystem::path& directory, uint64_t size);

  // Stores 1 to kSegmentSize bytes. Fails at once with kNoSpace if the area or its disk is full.
  Result<StagedBytes> try_write(ByteSpan bytes) EXCLUDES(mutex_);
  // Waits for space. Fails with kNoSpace if no segment is in use, and with kUnavailable if none is released for
  // `io_timeout`.
  Result<StagedBytes> write_when_free(ByteSpan bytes, Duration io_timeout, const std::stop_token& stop_token)
      EXCLUDES(mutex_);

  // True if write_when_free() has found no space within the last `period`.
  bool has_waited_within(Duration period) EXCLUDES(mutex_);
  uint64_t get_used_bytes() EXCLUDES(mutex_);
  // Gives the disk space and page cache back if the area has been empty for `idle_time`.
  void trim_if_idle(Duration idle_time) EXCLUDES(mutex_);

 private:
  // A segment that has room for more small writes, and that no thread is appending to.
  struct PartialSegment {
    std::weak_ptr<StagingSegment> segment;
    uint32_t free_bytes = 0;
  };

  static constexpr size_t kStripeCount = 64;
  static constexpr uint32_t kMaxSharedWriteSize = kSegmentSize / 2;

  explicit StagingArea(uint32_t segment_count);
  // Returns a segment with room for `length` bytes that only the caller appends to, or null.
  std::shared_ptr<StagingSegment> take_segment(size_t length) EXCLUDES(mutex_);
  void release_segment(uint32_t index, bool is_used) EXCLUDES(mutex_);
  bool is_empty() const REQUIRES(mutex_) { return free_segments_.size() == segment_count_; }

  const uint32_t segment_count_;
  std::array<File, kStripeCount> stripes_;
  Mutex mutex_;
  ConditionVariable segment_released_;
  // Allocation takes the back, the most recently used segment, whose pages are still in the page cache.
  std::deque<uint32_t> free_segments_ GUARDED_BY(mutex_);
  // At most one for each concurrent writer. The back is taken first, so consecutive writes of one thread are adjacent.
  std::vector<PartialSegment> partial_segments_ GUARDED_BY(mutex_);
  uint64_t release_count_ GUARDED_BY(mutex_) = 0;  // Of segments that were used.
  uint64_t release_count_at_trim_ GUARDED_BY(mutex_) = 0;
  SteadyClock::time_point last_release_time_ GUARDED_BY(mutex_);
  SteadyClock::time_point last_wait_time_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::overlay
